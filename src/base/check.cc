#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace tine {

void CheckFailed(const char* condition, std::source_location where) {
  fmt::print(stderr, "tine: internal error at {}:{}: {}\n", where.file_name(), where.line(), condition);
  std::abort();
}

}  // namespace tine
