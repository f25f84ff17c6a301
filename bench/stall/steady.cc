// Prints a line after each of many short rounds. Each round reads what the last one's children allocated.

#include <tine/tine.h>

#include <algorithm>
#include <cstdio>
#include <numeric>
#include <random>
#include <vector>

int main() {
  std::vector<std::vector<std::uint64_t>> rows(32, {tine::io::random()});
  for (int round = 0; round < 60; ++round) {
    tine::parallel_for(rows.size(), [&](std::size_t i) {
      const std::vector<std::uint64_t>& other = rows[(i + 1) % rows.size()];
      std::mt19937_64 random(std::accumulate(other.begin(), other.end(), i));
      random.discard(10'000'000);
      rows[i] = std::vector<std::uint64_t>(1000);
      std::ranges::generate(rows[i], std::ref(random));
    });
    std::printf("round %d\n", round);
    std::fflush(stdout);
  }
}
