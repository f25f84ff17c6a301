// A free writes the bytes that its task has copied out of the block, since another task's store to them would be lost.
//
// flags: -fno-tine-marks
// each: fixed loop tail rehashed
// conflict: task=0.1

#include "moved_by_hand.h"
