// A captured pointer owns nothing, so any number of children may change it.

#include "walkers.h"
