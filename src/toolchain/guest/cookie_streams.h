// A FILE from fopencookie or fmemopen has no descriptor, so its moves are noted here. See file_moves.h.
#pragma once

#include <cstdio>

#include "toolchain/guest/moment.h"

namespace tine::guest {

// Moment{} unless it is such a stream, made by this task or an ancestor.
Moment CookieStreamOpened(const std::FILE* file);
void LoseCookiePosition(Moment opened);

}  // namespace tine::guest
