// A test that keeps changing so many KiB, and logging, and fails after so many seconds. As in a simulator, most of its
// words are small, and one seldom changes.
#include <tine/tine.h>

#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

std::uint64_t cycle = 0;
std::uint64_t seldom_changed = 0;

namespace {

constexpr std::size_t kWordsPerCycle = 16 << 10;

[[gnu::noinline]] void Evaluate(std::vector<std::uint32_t>& signals, std::uint64_t& noise) {
  const std::size_t first = cycle * kWordsPerCycle % signals.size();
  for (std::size_t i = first; i < first + kWordsPerCycle; ++i) {
    noise = (noise ^ noise >> 29) * 0x9e3779b97f4a7c15;
    signals[i] ^= (noise >> 60) == 0 ? 1 : 0;
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::vector<std::uint32_t> signals(std::strtoul(argv[1], nullptr, 10) * 1024 / sizeof(std::uint32_t));
  const auto end = tine::io::now() + std::chrono::seconds(std::strtol(argv[2], nullptr, 10));
  std::uint64_t noise = 1;
  while (true) {
    tine::set_time(++cycle);
    Evaluate(signals, noise);
    if (cycle % 1024 != 0) continue;
    std::printf("%lu: %0100lx\n", cycle, noise);
    const auto left = end - tine::io::now();
    if (left < std::chrono::seconds(5) && seldom_changed == 0) seldom_changed = cycle;
    if (left.count() < 0) std::abort();
  }
}
