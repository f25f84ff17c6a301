// A free writes its block, since another task's store to bytes that were copied out of it would be lost.
//
// each: fixed loop widened tail huge parent text bounded to_its_end swapped rehashed
// conflict: task=0.1

#include "moved_by_hand.h"
