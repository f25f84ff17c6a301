// Four rounds of tasks that each compute for a while and read every row of the round before, so that none can be made
// again without all the earlier rounds. One task of the third round reads the clock, so two runs part there.

#include <tine/tine.h>

#include <cstdint>
#include <string>

constexpr std::size_t kChildren = 64;
constexpr std::size_t kRowWords = 4000;

std::uint64_t state[kChildren][kRowWords];

std::uint64_t Churn(std::uint64_t x, int turns) {
  while (turns-- > 0) x = (x ^ x >> 31) * 0x9e3779b97f4a7c15 + 1;
  return x;
}

int main() {
  for (int round = 1; round <= 4; ++round) {
    tine::parallel_for(kChildren, [&](std::size_t i) {
      std::uint64_t x = i + round;
      for (const auto& row : state) x += row[i];
      x = Churn(x, 20'000'000);
      for (std::uint64_t& word : state[i]) word = x = Churn(x, 1);
      if (round == 3 && i == 5) state[i][0] += tine::io::now().time_since_epoch().count();
    });
    tine::output("round" + std::to_string(round), std::as_bytes(std::span(state)));
  }
}
