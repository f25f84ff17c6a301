// Ways to read a large table that others wrote. Each prints one checksum.   readers NAME [SCALE]
#include <tine/tine.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <span>
#include <string>
#include <vector>

using u64 = std::uint64_t;
using std::size_t;
using Table = std::span<u64>;

static u64 Mix(u64 x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Nobody clears it first, so that threads lose no time on one core.
static Table Allocate(double words) { return {static_cast<u64*>(std::calloc(size_t(words), 8)), size_t(words)}; }

// Each of 256 children fills every 256th piece.
static Table Fill(Table table, size_t piece_words, u64 (*value_at)(u64)) {
  tine::parallel_for(256, [=](size_t child) {
    for (size_t begin = child * piece_words; begin < table.size(); begin += 256 * piece_words)
      for (size_t i = begin; i < std::min(begin + piece_words, table.size()); ++i) table[i] = value_at(i);
  });
  return table;
}

static Table Dense(double words) { return Fill(Allocate(words), size_t(words) / 256 + 1, Mix); }

static u64 LookUp(Table table, size_t tests, int reads) {
  std::vector<u64> results(tests);
  tine::parallel_for(tests, [&](size_t test) {
    u64 x = test;
    for (int k = 0; k < reads; ++k) {
      x += table[x % table.size()];
      for (int turn = 0; turn < 100; ++turn) x = Mix(x + 1);
    }
    results[test] = x;
  });
  u64 sum = 0;
  for (u64 result : results) sum = Mix(sum + result);
  return sum;
}

static u64 Sum(Table table) {
  u64 sum = 0;
  for (u64 word : table) sum += word;
  return sum;
}

// Random reads of 4 GB: that are all alike, that were written in small pieces, and that are mostly zeros.
static u64 Alike(double scale) {
  return LookUp(Fill(Allocate(scale * 500e6), 1 << 20, [](u64) { return ~u64{0}; }), 2000, 20'000);
}

static u64 Pieces(double scale) { return LookUp(Fill(Allocate(scale * 500e6), 10'000, Mix), 2000, 20'000); }

static u64 Sparse(double scale) {
  const Table table = Allocate(scale * 500e6);
  tine::parallel_for(256, [=](size_t child) {
    for (size_t i = child * table.size() / 256; i < (child + 1) * table.size() / 256; i += 1 + Mix(i) % 40'000)
      table[i] = Mix(i);
  });
  return LookUp(table, 2000, 20'000);
}

// The root reads all of 4 GB five times, and then each of 16 children does.
static u64 Scans(double scale) {
  const Table table = Dense(scale * 500e6);
  std::vector<u64> sums(16);
  for (size_t pass = 0; pass < 5; ++pass) sums[pass] = Sum(table.subspan(pass));
  tine::parallel_for(sums.size(), [&](size_t child) { sums[child] += Sum(table.subspan(child)); });
  return Sum(sums);
}

// A thousand short rounds over 4 GB, of which the root changes a word between them.
static u64 Rounds(double scale) {
  const Table table = Dense(scale * 500e6);
  u64 x = 0;
  for (u64 round = 0; round < 1000; ++round) {
    x += LookUp(table.subspan(round), 64, 600);
    table[Mix(x) % table.size()] = x;
  }
  return x;
}

int main(int argc, char** argv) {
  const std::map<std::string, u64 (*)(double)> readers = {
      {"alike", Alike}, {"pieces", Pieces}, {"sparse", Sparse}, {"scans", Scans}, {"rounds", Rounds}};
  if (argc < 2 || !readers.contains(argv[1])) return std::fputs("usage: readers NAME [SCALE]\n", stderr), 2;
  std::printf("%016lx\n", readers.at(argv[1])(argc > 2 ? std::atof(argv[2]) : 1));
}
