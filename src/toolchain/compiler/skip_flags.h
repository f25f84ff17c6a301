// tine-c++'s options for skipping idle logic, and what they become for the pass.
#pragma once

#include <optional>

#include "base/error.h"
#include "toolchain/compiler/toolchain.h"

namespace tine {

class SkipFlags {
 public:
  // Whether the argument is one of these, and so not for clang. kBadInput if its value is wrong.
  Result<bool> Take(std::string_view argument);

  // A model with coverage, or of an unknown Verilator, gets the ordinary build. The other arguments tell of both.
  Arguments ForClang(const Arguments& others) const;

 private:
  bool is_on_ = true;
  bool is_asked_for_ = false;  // If not, a small model gets the ordinary build.
  std::optional<unsigned> audit_period_;
};

}  // namespace tine
