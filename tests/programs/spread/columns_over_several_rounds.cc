// Children write a little in each of many blocks: columns, tiles and scattered words. They are joined together, one by
// one and through other children, round upon round, and both the parent and later children read the result.

#include <tine/tine.h>

#include <cassert>
#include <cstdint>
#include <vector>

#include "dawdle.h"

constexpr size_t kRows = 700, kColumns = 600, kChildren = 40;

using Matrix = std::vector<uint64_t>;

void Write(Matrix& matrix, size_t round, size_t child) {
  const size_t width = kColumns / kChildren;
  const auto change = [&](size_t at) { matrix[at] = matrix[at] * 31 + at + round; };
  for (size_t row = 0; row < kRows; ++row) {
    const size_t start = row * kColumns;
    if (round % 4 == 0) {
      for (size_t k = 0; k < width; ++k) change(start + child * width + k);
    } else if (round % 4 == 1) {
      for (size_t k = child; k < kColumns - 1; k += kChildren) change(start + k);
    } else if (round % 4 == 2) {
      if (row % 9 == round % 9) change(start + (row * row + child * 7) % kColumns);
    } else if (row * 2 / kRows == child % 2) {
      for (size_t k = round; k < width; ++k) change(start + child * width + k);
    }
  }
}

uint64_t Sum(const Matrix& matrix, size_t part) {
  uint64_t sum = 0;
  for (size_t at = part * matrix.size() / 8; at < (part + 1) * matrix.size() / 8; ++at) sum = sum * 3 + matrix[at];
  return sum;
}

void Round(Matrix& matrix, size_t round) {
  const auto child = [&](size_t i) {
    if (i % 20 == 0) Dawdle();
    Write(matrix, round, i);
  };
  if (round % 3 == 0) return tine::parallel_for(kChildren, child);
  if (round % 3 == 1) {
    return tine::parallel_for(
        4, [&](size_t i) { tine::parallel_for(kChildren / 4, [&](size_t k) { child(i * kChildren / 4 + k); }); });
  }
  tine::Group group = tine::fork_each(kChildren, child);
  Matrix so_far = matrix;
  for (size_t i = 0; i < kChildren; ++i) {
    group.join_next();
    Write(so_far, round, i);
    assert(i % 16 != 0 || matrix == so_far);
  }
}

int main() {
  Matrix matrix(kRows * kColumns), plain(kRows * kColumns);
  for (size_t round = 0; round < 9; ++round) {
    Round(matrix, round);
    for (size_t i = 0; i < kChildren; ++i) Write(plain, round, i);
    if (round % 2 == 0) tine::parallel_for(8, [&](size_t part) { assert(Sum(matrix, part) == Sum(plain, part)); });
    matrix[round * 40'000] = plain[round * 40'000] = round;
  }
  assert(matrix == plain);
}
