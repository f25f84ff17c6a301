// Programs that do little but write, each in one way. Each prints one checksum.   writes NAME
#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

using u64 = std::uint64_t;
using std::size_t;

static u64 Mix(u64 x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

static u64 Checksum(const auto& values, size_t stride) {
  u64 sum = 0;
  for (size_t i = 0; i < values.size(); i += stride) sum = Mix(sum + u64(values[i]));
  return sum;
}

// Fills 4 GB of fresh memory.
static u64 Fill() {
  constexpr size_t kParts = 512, kEach = 1 << 20;
  std::vector<u64> values(kParts * kEach);
  tine::parallel_for(kParts, [&](size_t part) {
    u64* out = &values[part * kEach];
    for (size_t i = 0; i < kEach; ++i) out[i] = Mix(part * kEach + i);
  });
  return Checksum(values, 1'000'003);
}

// Forty rounds of one addition for each word of 512 MB.
static u64 Update() {
  constexpr size_t kParts = 128, kEach = 1 << 19;
  std::vector<u64> values(kParts * kEach);
  for (size_t round = 0; round < 40; ++round) {
    tine::parallel_for(kParts, [&](size_t part) {
      u64* out = &values[part * kEach];
      for (size_t i = 0; i < kEach; ++i) out[i] += Mix(part * kEach + i + round);
    });
  }
  return Checksum(values, 100'003);
}

// A matrix product, whose inner loop stores to one row again and again.
static u64 Product() {
  constexpr size_t kSide = 4096, kRows = 16, kTile = 512;
  std::vector<double> a(kSide * kSide), b(a.size()), c(a.size());
  for (size_t i = 0; i < a.size(); ++i) a[i] = double(Mix(i) % 8), b[i] = double(Mix(~i) % 8);
  tine::parallel_for(kSide / kRows, [&](size_t band) {
    for (size_t tile = 0; tile < kSide; tile += kTile)
      for (size_t k = 0; k < kSide; ++k)
        for (size_t i = band * kRows; i < (band + 1) * kRows; ++i) {
          const double factor = a[i * kSide + k];
          for (size_t j = tile; j < tile + kTile; ++j) c[i * kSide + j] += factor * b[k * kSide + j];
        }
  });
  return Checksum(c, 1009);
}

// Each child has a hash table of 64 MB to itself, as a model checker's visited states, and throws it away.
static u64 Visit() {
  std::vector<u64> results(256);
  tine::parallel_for(results.size(), [&](size_t child) {
    std::vector<u64> seen(8 << 20);
    u64 fresh = 0;
    for (u64 i = 0; i < 2'000'000; ++i) {
      const u64 state = Mix(Mix(i + child) % 3'000'000 + 1);
      u64& place = seen[state % seen.size()];
      if (place != state) place = state, ++fresh;
    }
    results[child] = fresh;
  });
  return Checksum(results, 1);
}

// The root alone counts at random in 2 GB.
static u64 Count() {
  std::vector<std::uint32_t> counts(500'000'000);
  for (u64 i = 0; i < 100'000'000; ++i) ++counts[Mix(i) % counts.size()];
  return Checksum(counts, 1009);
}

// The root alone prepares 1 GB in three passes, as before a first fork.
static u64 Prepare() {
  std::vector<u64> values(128 << 20);
  for (size_t i = 0; i < values.size(); ++i) values[i] = Mix(i);
  for (size_t i = 1; i < values.size(); ++i) values[i] += Mix(values[i - 1]);
  return Checksum(values, 1);
}

int main(int argc, char** argv) {
  const std::map<std::string, u64 (*)()> kinds = {{"fill", Fill},   {"update", Update}, {"product", Product},
                                                  {"visit", Visit}, {"count", Count},   {"prepare", Prepare}};
  if (argc < 2 || !kinds.contains(argv[1])) return std::fputs("usage: writes NAME\n", stderr), 2;
  std::printf("%016lx\n", kinds.at(argv[1])());
}
