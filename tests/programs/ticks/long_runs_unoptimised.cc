// No loop, recursion or library function runs for long past max_ticks, in unoptimised code.
//
// flags: -O0

#include "long_runs.h"

int main() { RunEveryBug(); }
