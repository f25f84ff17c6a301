// ROUNDS WIDTH ROW_KIB [clock]. In each round, each task reads the rows that two others wrote in the last.
// With `clock`, each reads the time too, which has to be logged. The answer does not depend on it.

#include <tine/tine.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <vector>

std::uint64_t Mix(std::uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 + 1;
  return x ^ x >> 27;
}

int main(int argc, char** argv) {
  const std::size_t rounds = std::atol(argv[1]), width = std::atol(argv[2]), words = std::atol(argv[3]) * 128;
  const std::string_view mode = argc > 4 ? argv[4] : "";
  std::vector<std::uint64_t> before(width * words), after(width * words), sums(width);
  for (std::size_t round = 0; round < rounds; ++round) {
    tine::parallel_for(width, [&](std::size_t i) {
      if (mode == "clock") std::chrono::system_clock::now();
      std::uint64_t sum = i;
      for (int spin = 0; spin < 500'000; ++spin) sum = Mix(sum);
      const std::uint64_t *one = &before[(i + 1) % width * words], *other = &before[(i + round + 2) % width * words];
      for (std::size_t k = 0; k < words; ++k) sum += after[i * words + k] = Mix(one[k] + 3 * other[k] + sum);
      sums[i] = sum;
    });
    before.swap(after);
    std::uint64_t all = 0;
    for (const std::uint64_t sum : sums) all = Mix(all ^ sum);
    std::printf("round %zu %016lx\n", round, all);
    std::fflush(stdout);
  }
}
