// Programs with uneven traffic, on which nothing is tuned. Each prints one checksum.   uneven NAME [SCALE]
#include <tine/tine.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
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

u64 Churn(u64 x, int turns) {
  for (int k = 0; k < turns; ++k) x = Mix(x + 1);
  return x;
}

u64 Checksum(const std::vector<u64>& words) {
  return std::accumulate(words.begin(), words.end(), u64{0}, [](u64 sum, u64 x) { return Mix(sum + x); });
}

// Below `count`. Each doubling of the ranks gets an equal share.
size_t SkewedRank(u64 x, size_t count) {
  const size_t limit = std::max<size_t>(count >> (x % 20), 1);
  return (x >> 8) % limit;
}

// Tests look up cells in a library of 800 MB, in which a few are far busier than the rest and lie anywhere.
u64 Library(double scale) {
  constexpr size_t kWordsPerCell = 500, kCellsPerPart = 1000;
  const size_t cells = size_t(scale * 200) * kCellsPerPart;
  std::vector<u64> library(cells * kWordsPerCell), results(1200);
  tine::parallel_for(cells / kCellsPerPart, [&](size_t part) {
    constexpr size_t kWords = kCellsPerPart * kWordsPerCell;
    for (size_t k = part * kWords; k < (part + 1) * kWords; ++k) library[k] = Churn(k, 4);
  });
  tine::parallel_for(results.size(), [&](size_t test) {
    u64 x = test;
    for (int k = 0; k < 4000; ++k) {
      const u64* cell = &library[Mix(SkewedRank(x, cells)) % cells * kWordsPerCell];
      x = Churn(x + cell[x % kWordsPerCell], 600);
    }
    results[test] = x;
  });
  return Checksum(results);
}

// Runs of very different lengths each dump a waveform. Each checker then reads a stretch from the ends of three of
// them.
u64 Dumps(double scale) {
  std::vector<std::vector<u64>> dumps(size_t(scale * 300));
  tine::parallel_for(dumps.size(), [&](size_t run) {
    std::vector<u64> dump(100'000 + SkewedRank(Mix(run), 6'000'000));
    u64 x = run;
    for (u64& sample : dump) sample = x = Churn(x, 16);
    dumps[run] = std::move(dump);
  });
  std::vector<u64> results(2 * dumps.size());
  tine::parallel_for(results.size(), [&](size_t checker) {
    u64 x = checker;
    for (int k = 0; k < 3; ++k) {
      const std::vector<u64>& dump = dumps[Mix(3 * checker + k) % dumps.size()];
      for (size_t at = dump.size(); at > dump.size() - 100'000; --at) x = Churn(x + dump[at - 1], 8);
    }
    results[checker] = x;
  });
  return Checksum(results);
}

// Children each write a row of tiles. Others then read the columns, so every byte changes hands.
u64 Mosaic(double scale) {
  constexpr size_t kSide = 96;
  const auto tile_words = size_t(scale * 14'001);
  std::vector<u64> tiles(kSide * kSide * tile_words), results(kSide);
  tine::parallel_for(kSide, [&](size_t row) {
    u64 x = row;
    for (size_t k = 0; k < kSide * tile_words; ++k) tiles[row * kSide * tile_words + k] = x = Churn(x, 12);
  });
  tine::parallel_for(kSide, [&](size_t column) {
    u64 x = column;
    for (size_t row = 0; row < kSide; ++row) {
      for (size_t k = 0; k < tile_words; ++k) x = Churn(x + tiles[(row * kSide + column) * tile_words + k], 12);
    }
    results[column] = x;
  });
  return Checksum(results);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, u64 (*)(double)> kinds = {{"library", Library}, {"dumps", Dumps}, {"mosaic", Mosaic}};
  if (argc < 2 || !kinds.contains(argv[1])) return std::fputs("usage: uneven NAME [SCALE]\n", stderr), 2;
  std::printf("%016lx\n", kinds.at(argv[1])(argc > 2 ? std::atof(argv[2]) : 1));
}
