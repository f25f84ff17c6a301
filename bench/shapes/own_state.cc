// Children that each write too much for slots. Each kind prints one checksum.   own_state NAME
#include <tine/tine.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>

namespace {

using std::size_t;
using u64 = std::uint64_t;

u64 Mix(u64 x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

u64 Checksum(const std::vector<u64>& words) {
  return std::accumulate(words.begin(), words.end(), u64{0}, [](u64 sum, u64 x) { return Mix(sum + x); });
}

// Each child writes one corner's delays on every arc: 128 bytes in each row of 8 KiB, so in half of all pages.
u64 Corners() {
  constexpr size_t kCorners = 64, kWords = 16, kArcs = 30'000;
  std::vector<u64> delays(kArcs * kCorners * kWords), worst(512);
  tine::parallel_for(kCorners, [&](size_t corner) {
    for (size_t arc = 0; arc < kArcs; ++arc) {
      for (size_t word = 0; word < kWords; ++word) {
        u64 x = arc ^ corner << 32 ^ word << 48;
        for (int turn = 0; turn < 40; ++turn) x = Mix(x + 1);
        delays[(arc * kCorners + corner) * kWords + word] = x;
      }
    }
  });
  tine::parallel_for(worst.size(), [&](size_t part) {
    const auto at = [&](size_t k) { return &delays[0] + k * delays.size() / worst.size(); };
    worst[part] = *std::max_element(at(part), at(part + 1));
  });
  return Checksum(worst);
}

// Each test fills a memory of 80 to 112 MiB, uses it a little, and frees it.
u64 Memories() {
  std::vector<u64> results(160);
  tine::parallel_for(results.size(), [&](size_t test) {
    constexpr u64 kFactor = 6364136223846793005;
    std::vector<u64> memory((10 + test % 5) << 20);
    u64 x = test;
    for (u64& word : memory) word = x = x * kFactor + 1;
    for (int k = 0; k < 200'000; ++k) x = x * kFactor + memory[(x >> 20) % memory.size()]++;
    results[test] = x;
  });
  return Checksum(results);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::printf("%016lx\n", std::string(argv[1]) == "corners" ? Corners() : Memories());
}
