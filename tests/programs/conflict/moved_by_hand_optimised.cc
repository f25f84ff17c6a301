// A free writes the bytes that its task has copied out of the block, since another task's store to them would be lost.
//
// each: fixed loop widened tail huge parent text bounded to_its_end swapped rehashed
// conflict: task=0.1

#include "moved_by_hand.h"
