// Programs whose children each write a little of many blocks. Each prints one checksum.   shuffles NAME
#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

using u64 = std::uint64_t;
using std::size_t;

static u64 Churn(u64 x, int turns) {
  for (int k = 0; k < turns; ++k) {
    x = (x + 1) * 0xbf58476d1ce4e5b9;
    x ^= x >> 31;
  }
  return x;
}

static u64 Checksum(const std::vector<u64>& values) {
  u64 sum = 0;
  for (const u64 value : values) sum = sum * 3 + value;
  return sum;
}

// 64 children deal the elements of 256 MB among them like cards, three times.
static u64 Cyclic() {
  constexpr size_t kChildren = 64;
  std::vector<u64> words(32 << 20);
  for (int round = 0; round < 3; ++round) {
    tine::parallel_for(kChildren, [&](size_t child) {
      for (size_t i = child; i < words.size(); i += kChildren) words[i] = Churn(words[i] + i, 100);
    });
  }
  return Checksum(words);
}

// The trailing updates of a blocked factorisation, row-major: each round rewrites a smaller square of tiles.
static u64 Tiles() {
  constexpr size_t kSide = 3072, kTile = 96, kTiles = kSide / kTile;
  std::vector<u64> matrix(kSide * kSide);
  for (size_t done = 1; done < kTiles; ++done) {
    const size_t left = kTiles - done;
    const size_t pivot = (done - 1) * kTile;
    tine::parallel_for(left * left, [&](size_t tile) {
      const size_t top = (done + tile / left) * kTile, side = (done + tile % left) * kTile;
      for (size_t row = top; row < top + kTile; ++row) {
        for (size_t column = side; column < side + kTile; ++column) {
          u64& cell = matrix[row * kSide + column];
          cell = Churn(cell + column + matrix[row * kSide + pivot] + matrix[pivot * kSide + column], 100);
        }
      }
    });
  }
  return Checksum(matrix);
}

// 128 children move 128 MB to places that a hash picks.
static u64 Permute() {
  constexpr size_t kChildren = 128, kWords = 1 << 24, kShare = kWords / kChildren;
  std::vector<u64> words(kWords);
  tine::parallel_for(kChildren, [&](size_t child) {
    for (size_t i = child * kShare; i < (child + 1) * kShare; ++i) {
      size_t place = i;
      for (int k = 0; k < 3; ++k) place = (place ^ place >> 11) * 0x9e3779b1 % kWords;
      words[place] = Churn(i, 500);
    }
  });
  return Checksum(words);
}

// 100 rounds of a search: in each, 64 children read and update 200 of their own entries in a table of 64 MB.
static u64 Frontier() {
  constexpr size_t kChildren = 64, kRows = 1 << 17;
  std::vector<u64> table(kRows * kChildren);
  for (u64 round = 0; round < 100; ++round) {
    tine::parallel_for(kChildren, [&](size_t child) {
      u64 x = round * kChildren + child;
      for (int k = 0; k < 200; ++k) {
        u64& entry = table[(x >> 20) % kRows * kChildren + child];
        entry = x = Churn(x + entry, 8000);
      }
    });
  }
  return Checksum(table);
}

static void WriteColumns(std::vector<u64>& matrix, size_t columns, size_t begin, size_t end) {
  if (end - begin > 1) {
    const size_t half = (end - begin) / 2;
    return tine::parallel_for(
        2, [&](size_t i) { WriteColumns(matrix, columns, begin + i * half, end - half + i * half); });
  }
  for (size_t at = begin * 8; at < matrix.size(); at += at % 8 == 7 ? columns * 8 - 7 : 1) matrix[at] = Churn(at, 300);
}

// The columns of 256 MB, shared out by halving.
static u64 Halves() {
  constexpr size_t kColumns = 128;
  std::vector<u64> matrix(32 << 20);
  WriteColumns(matrix, kColumns, 0, kColumns);
  return Checksum(matrix);
}

int main(int argc, char** argv) {
  const std::map<std::string, u64 (*)()> kinds = {
      {"cyclic", Cyclic}, {"tiles", Tiles}, {"permute", Permute}, {"frontier", Frontier}, {"halves", Halves}};
  if (argc < 2 || !kinds.contains(argv[1])) return std::fputs("usage: shuffles NAME\n", stderr), 2;
  std::printf("%016lx\n", kinds.at(argv[1])());
}
