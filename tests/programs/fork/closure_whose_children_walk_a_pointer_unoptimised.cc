// A captured pointer owns nothing, so any number of children may change it.
//
// flags: -O0 -g

#include "walkers.h"
