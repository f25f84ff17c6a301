#pragma once

#include <string>
#include <utility>

#include "base/error.h"

namespace tine {

// The gdb on the PATH.
struct InstalledGdb {
  // It starts it, to ask. The error says why `tine debug` cannot use it, and what to install.
  static Result<InstalledGdb> Find();

  bool can_connect_to_socket() const { return version >= std::pair(8, 3); }

  std::string path;
  std::pair<int, int> version;
};

}  // namespace tine
