// A free writes its block, since another task's store to bytes that were copied out of it would be lost.
//
// flags: -fno-tine-marks
// each: fixed loop tail rehashed
// conflict: task=0.1

#include "moved_by_hand.h"
