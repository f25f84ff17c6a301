// A child prints more than is worth copying to another node, and the root then waits at the gate.
#include <cstdio>

#include "gate.h"

int main() {
  tine::fork([] {
    for (int i = 0; i < 500'000; ++i) std::printf("%d\n", i);
  }).join();
  std::fputs("joined\n", stderr);
  WaitAtGate(1);
}
