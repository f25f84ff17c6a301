// Children compute a table from the root's data, and many rounds then retire that data. At the end other children print
// the table, and are joined only once the gate opens.
#include <cstdint>
#include <cstdio>
#include <vector>

#include "gate.h"

namespace {

constexpr std::size_t kChildren = 12;
constexpr std::size_t kPartWords = 1 << 17;

void Compute() {
  for (volatile int spin = 0; spin < 100'000'000; spin = spin + 1) continue;
}

}  // namespace

int main() {
  std::puts("begun");
  std::fflush(stdout);
  std::vector<std::uint64_t> data(kChildren * kPartWords);
  std::vector<std::uint64_t> table(data.size());
  for (std::size_t i = 0; i < data.size(); ++i) data[i] = i;
  tine::parallel_for(kChildren, [&](std::size_t child) {
    Compute();
    for (std::size_t i = child * kPartWords; i < (child + 1) * kPartWords; ++i) table[i] = data[i] * 3;
  });
  for (std::size_t round = 0; round < 300; ++round) {
    for (std::size_t i = 0; i < data.size(); i += 512) data[i] = round % 2;
    tine::fork([] {}).join();
  }
  auto printers = tine::fork_each(kChildren, [&](std::size_t child) {
    Compute();
    for (std::size_t i = child * kPartWords; i < (child + 1) * kPartWords; i += 64) std::printf("%lu\n", table[i]);
  });
  std::puts("forked");
  std::fflush(stdout);
  WaitAtGate(1);
  printers.join_all();
}
