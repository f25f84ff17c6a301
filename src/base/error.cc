#include "base/error.h"

#include <cerrno>
#include <system_error>

namespace tine {

std::unexpected<Error> FailWithErrno(std::string_view what, ErrorKind kind) {
  return Fail(kind, "{}: {}", what, std::generic_category().message(errno));
}

}  // namespace tine
