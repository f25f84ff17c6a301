// A free writes its block, since another task's store to bytes that were copied out of it would be lost.
//
// flags: -O0
// each: fixed loop widened swapped rehashed
// conflict: task=0.1

#include "moved_by_hand.h"
