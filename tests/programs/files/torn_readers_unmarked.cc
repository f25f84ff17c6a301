// A torn reader fails, even if it filled its buffer in two reads, or its place in it ends as it began.
//
// flags: -fno-tine-marks
// each: short same_place to_the_end
// failure: a child moved on in /tmp/text, so

#include "torn_readers.h"
