// Functional coverage: every operation, crossed with the corner cases of both operands.
#pragma once

#include <cstdio>
#include <string>
#include <vector>

#include "reference.h"

inline constexpr std::array<Word, 6> kCorners = {0, 1, 0xffffffff, 0x7fffffff, 0x80000000, 0x55555555};
inline constexpr std::size_t kOperandKinds = kCorners.size() + 1;  // The last is any other value.

// How often each bin was hit.
using Coverage = std::array<std::uint64_t, kHalt * kOperandKinds * kOperandKinds>;

// An example of what falls in a bin.
struct Bin {
  Op op;
  Word a, b;
};

inline std::size_t KindOf(Word operand) {
  std::size_t kind = kCorners.size();
  for (std::size_t i = 0; i < kCorners.size(); ++i) kind = operand == kCorners[i] ? i : kind;
  return kind;
}

inline void Sample(Coverage& coverage, const Executed& executed) {
  ++coverage[(executed.op * kOperandKinds + KindOf(executed.a)) * kOperandKinds + KindOf(executed.b)];
}

inline Bin BinAt(std::size_t index) {
  const auto operand = [](std::size_t kind) { return kind < kCorners.size() ? kCorners[kind] : 0x12345678; };
  return {Op(index / kOperandKinds / kOperandKinds), operand(index / kOperandKinds % kOperandKinds),
          operand(index % kOperandKinds)};
}

inline std::vector<Bin> Holes(const Coverage& coverage) {
  std::vector<Bin> holes;
  for (std::size_t i = 0; i < coverage.size(); ++i) {
    if (coverage[i] == 0) holes.push_back(BinAt(i));
  }
  return holes;
}

inline std::string Report(const Coverage& coverage) {
  std::string report = "op,a_like,b_like,hits\n";
  for (std::size_t i = 0; i < coverage.size(); ++i) {
    const auto [op, a, b] = BinAt(i);
    char line[64];
    std::snprintf(line, sizeof line, "%s,%08x,%08x,%lu\n", kOpNames[op], a, b, coverage[i]);
    report += line;
  }
  return report;
}
