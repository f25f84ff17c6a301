// An only(...) that keeps a reader's buffer, or a pointer to that or to its FILE, has named part of the reader. So a
// move of its file passes that fork too. See file_moves.h.
#pragma once

#include "abi/layout.h"
#include "toolchain/guest/moment.h"

namespace tine::guest {

// `buffer` is where the bytes were put. It is empty after a seek, or a move within a FILE's own buffer.
void NoteMoveByReader(Moment opened, abi::Range buffer = {});

}  // namespace tine::guest
