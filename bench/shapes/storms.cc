// Storms in the shapes that ordinary programs give them. Each prints a checksum of all that its children wrote.
#include <tine/tine.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>

namespace {

std::uint64_t Next(std::uint64_t& state) {
  std::uint64_t x = state += 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

std::uint64_t Fold(std::uint64_t sum, std::uint64_t word) { return (sum ^ word) * 0x100000001b3; }

// Each child fills its slice of one vector, and the root reads it all.
std::uint64_t Slices() {
  constexpr std::size_t kChildren = 500, kWords = 250'001;
  std::vector<std::uint64_t> all(kChildren * kWords);
  tine::parallel_for(kChildren, [&](std::size_t i) {
    std::uint64_t state = i << 40;
    for (std::size_t k = 0; k < kWords; ++k) all[i * kWords + k] = Next(state);
  });
  std::uint64_t sum = 0;
  for (const std::uint64_t word : all) sum = Fold(sum, word);
  return sum;
}

struct Retired {
  std::uint64_t cycle;
  std::uint32_t pc, value;
  std::uint16_t opcode;
  std::uint8_t destination;  // Padding follows, which nobody writes.
};

// Each child grows a trace of its own, and a second round checks each trace.
std::uint64_t Records() {
  std::vector<std::vector<Retired>> traces(400);
  tine::parallel_for(traces.size(), [&](std::size_t i) {
    std::uint64_t state = i << 40;
    for (std::uint64_t cycle = 0, count = 60'000 + Next(state) % 90'000; cycle < count; ++cycle) {
      const std::uint64_t bits = Next(state);
      traces[i].emplace_back(cycle, bits >> 32, bits, bits >> 20, bits >> 8);
    }
  });
  std::vector<std::uint64_t> sums(traces.size());
  const auto check = [&](std::size_t i) {
    std::uint64_t sum = 0;
    for (const Retired& each : traces[i]) sum = Fold(sum, each.cycle + each.pc + each.value + each.destination);
    sums[i] = sum;
  };
  tine::parallel_for(traces.size(), check);
  return std::accumulate(sums.begin(), sums.end(), std::uint64_t{0}, Fold);
}

// Each child builds packets in a buffer and copies them to its slice. The readers take the slices in a scattered order.
std::uint64_t Copies() {
  constexpr std::size_t kChildren = 331, kPackets = 2000, kWords = 187;
  std::vector<std::uint64_t> all(kChildren * kPackets * kWords);
  tine::parallel_for(kChildren, [&](std::size_t i) {
    std::uint64_t state = i << 40;
    std::vector<std::uint64_t> packet(kWords);
    for (std::size_t k = 0; k < kPackets; ++k) {
      for (std::uint64_t& word : packet) word = Next(state);
      std::ranges::copy(packet, &all[(i * kPackets + k) * kWords]);
    }
  });
  std::vector<std::uint64_t> sums(kChildren);
  const auto check = [&](std::size_t i) {
    std::uint64_t sum = 0;
    for (std::size_t k = 0; k < kPackets * kWords; ++k)
      sum = Fold(sum, all[i * 97 % kChildren * kPackets * kWords + k]);
    sums[i] = sum;
  };
  tine::parallel_for(kChildren, check);
  return std::accumulate(sums.begin(), sums.end(), std::uint64_t{0}, Fold);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string name = argv[1];
  std::printf("%016lx\n", name == "slices" ? Slices() : name == "records" ? Records() : Copies());
}
