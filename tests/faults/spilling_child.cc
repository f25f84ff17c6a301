// A child that never forks writes 200 MiB, waits at the gate, and reads it all back.
#include <cstdint>
#include <cstdio>
#include <numeric>
#include <vector>

#include "gate.h"

int main() {
  const std::uint64_t sum = tine::fork([] {
                              std::vector<std::uint64_t> words(200 << 17);
                              std::iota(words.begin(), words.end(), 0);
                              WaitAtGate(1);
                              return std::reduce(words.begin(), words.end());
                            }).join();
  std::printf("%lu\n", sum);
}
