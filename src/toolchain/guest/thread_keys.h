// The keys of pthread_key_create. A child may keep one, so it must be nobody else's, and the library's table has only
// 1,024. So a child takes one that its name picks, in a sparse table of two thousand million: siblings lie side by
// side, from a place that their parent's name picks. The table is merged, so two tasks that do keep the same key
// conflict.
#pragma once

#include <cstdint>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// In a child that is ending: those with a destructor that it, or one that it joined, has made and not deleted.
PrivateVector<std::uint64_t> KeptThreadKeys();
void AdoptThreadKey(std::uint64_t key);

// In the root, as it calls pthread_exit. Has the library run those destructors with its own.
void DestroyChildrensKeysAtThreadExit();

}  // namespace tine::guest
