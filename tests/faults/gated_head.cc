// Reads the clock, waits at the gate, and saves the start of the input "data". It never touches the rest.

#include <cstdio>

#include "gate.h"

int main() {
  std::printf("%ld\n", tine::io::now().time_since_epoch().count());
  tine::fork([] {}).join();  // So that the reading is on the replicas of the input log.
  WaitAtGate(1);
  tine::output("head", tine::input("data").first(1000));
}
