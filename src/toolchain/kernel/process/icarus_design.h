// What a design that `iverilog` has compiled, which is text, tells of the plusargs that it can read.
#pragma once

#include <string_view>

#include "toolchain/kernel/files/contents.h"

namespace tine::kernel {

// False only if it has no way to: it loads no module of the user's, and each plusarg that it asks for is a literal that
// does not begin this one.
bool MayReadPlusarg(const Contents& design, std::string_view plusarg);

}  // namespace tine::kernel
