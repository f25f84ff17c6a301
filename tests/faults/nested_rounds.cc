// Ten rounds of eight tasks, each of which forks three more. So every node that works on it also owns forks.
#include <tine/tine.h>

#include <array>
#include <cstdint>
#include <cstdio>

namespace {

std::uint64_t Churn(std::uint64_t x) {
  for (int k = 0; k < 300'000; ++k) x = (x ^ (x >> 29)) * 0xbf58476d1ce4e5b9 + 1;
  return x;
}

}  // namespace

int main() {
  std::uint64_t state = 1;
  for (int round = 0; round < 10; ++round) {
    std::array<std::uint64_t, 8> sums{};
    tine::parallel_for(sums.size(), [&](std::size_t i) {
      const std::uint64_t seed = Churn(state + i);
      tine::parallel_for(3, [&](std::size_t k) { sums[i] += Churn(seed + k); }, {.reduce = {tine::sum(sums[i])}});
    });
    for (const std::uint64_t sum : sums) state = state * 31 + sum;
    std::printf("%016lx\n", state);
    std::fflush(stdout);
  }
}
