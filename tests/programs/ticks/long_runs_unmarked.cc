// No loop, recursion or library function runs for long past max_ticks, in code without marks.
//
// flags: -O3 -fno-tine-marks

#include "long_runs.h"

int main() { RunEveryBug(); }
