// A hierarchical build has a model for each block, and an object of that for each instance.
#pragma once

#include "execute/rtl/design.h"

namespace tine {

// Gives each model that is no block the `held` variables of all the blocks within it, named by their instances. Their
// offsets are as in abi/block_offset.h, and number its `placed`.
void PlaceBlocks(RtlDesign& design);

}  // namespace tine
