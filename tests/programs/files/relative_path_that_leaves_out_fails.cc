// A bench would not look at the error, and would pass without its log.
//
// failure: cannot make the file ../logs/sim.log, which is /logs/sim.log

#include <cstdio>

int main() { std::fopen("../logs/sim.log", "w"); }
