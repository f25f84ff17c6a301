// The numbers of ios_base::xalloc. A child may keep one, so it must be nobody else's, and an index sizes an array, so
// they must be small. So a child asks its parent for them, as it does for more heap, and never touches the counter.
#pragma once

#include <cstdint>

#include "abi/layout.h"
#include "abi/stream_indices.h"

namespace tine::guest {

// That many in a row, which no task that can be merged with this one has.
abi::Range TakeStreamIndices(std::uint64_t count);

}  // namespace tine::guest
