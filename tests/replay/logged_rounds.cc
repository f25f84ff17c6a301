// Three rounds in which every child reads the clock, a random number, the live file, the input and another child's row
// of the round before. The last child of round R waits until the live file's first character is at least R.

#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <cstring>

constexpr std::size_t kChildren = 48;
constexpr std::size_t kRowWords = 1000;

std::uint64_t state[kChildren][kRowWords];

std::uint64_t Churn(std::uint64_t x, int turns) {
  while (turns-- > 0) x = (x ^ x >> 31) * 0x9e3779b97f4a7c15 + 1;
  return x;
}

int ReadLive(std::size_t offset) { return static_cast<int>(tine::io::read("live", offset, 1).at(0)); }

int main() {
  const auto data = tine::input("data");
  for (int round = 1; round <= 3; ++round) {
    tine::Group children = tine::fork_each(kChildren, [&](std::size_t i) {
      std::uint64_t x = tine::io::now().time_since_epoch().count() + tine::io::random() + ReadLive(1 + i);
      while (i == kChildren - 1 && ReadLive(0) < '0' + round) x = Churn(x, 20'000'000);
      x = Churn(x + static_cast<std::uint64_t>(data[x % data.size()]), 5'000'000);
      for (std::size_t at = 0; at < kRowWords; ++at) state[i][at] = Churn(x + state[(i + 7) % kChildren][at], 1);
    });
    for (std::size_t i = 0; i < kChildren / 4; ++i) children.join_next();
    std::printf("round %d\n", round);
    std::fflush(stdout);
    if (!children.join_all().empty()) return 1;
  }
  std::puts("done");
  tine::output("state", std::as_bytes(std::span(state)));
}
