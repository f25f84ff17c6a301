// No loop, recursion or library function runs for long past max_ticks, in optimised code.

#include "long_runs.h"

int main() { RunEveryBug(); }
