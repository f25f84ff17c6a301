// The buffer of a FILE is each task's own, but the cookie behind one from fopencookie is memory, which is merged. If
// that is where the reader keeps its place, then the parent of a child that moved it would skip what the child read.
// Its next refill fails instead. So it does if the place can only be in other memory. See journal/bugs/NNR3.
#pragma once

#include "abi/layout.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// In a child that is ending: the readers whose place its join may move. And then each in its parent.
PrivateVector<abi::Address> MovedReaders();
void AdoptMovedReader(abi::Address reader);

}  // namespace tine::guest
