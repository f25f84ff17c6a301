#pragma once

#include <string>
#include <string_view>

namespace tine {

// What the name of a point in one of Verilator's coverage files says. It refers to that name.
struct CoveragePoint {
  static CoveragePoint Of(std::string_view name);

  // "fifo.sv:12 in top.fifo: branch else".
  std::string Describe() const;

  std::string_view kind = "other";  // Such as "line", "branch", "toggle" or "user".
  std::string_view module;
  std::string_view file;
  std::string_view line;
  std::string_view instance;
  std::string_view comment;
};

}  // namespace tine
