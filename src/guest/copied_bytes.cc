#include "guest/copied_bytes.h"

#include <algorithm>
#include <bit>

namespace tine::guest {
namespace {

Range UnitsOf(Range bytes) { return {bytes.begin / kMinAlignment, RoundUp(bytes.end, kMinAlignment) / kMinAlignment}; }

// Calls `visit(word, bits, first_unit)` for each word that has some of `units`. Those are within the chunk.
void ForEachWord(auto& chunk, Range units, auto visit) {
  for (std::uint64_t first = RoundDown(units.begin, 64); first < units.end; first += 64) {
    const std::uint64_t low = std::max(units.begin, first) - first, high = std::min(units.end - first, 64UL);
    visit(chunk[first / 64 % chunk.size()], ~0ULL >> (64 - high) & ~0ULL << low, first);
  }
}

}  // namespace

void CopiedBytes::Add(Range bytes) {
  for (Range units = UnitsOf(bytes); !units.empty();) {
    const std::uint64_t number = units.begin / kUnitsInChunk, end = std::min(units.end, (number + 1) * kUnitsInChunk);
    ForEachWord(chunks_[number], {units.begin, end},
                [](std::uint64_t& word, std::uint64_t bits, auto) { word |= bits; });
    units.begin = end;
  }
}

PrivateVector<Range> CopiedBytes::Take(Range block) {
  PrivateVector<Range> runs;
  const auto take = [&](std::uint64_t& word, std::uint64_t bits, std::uint64_t first) {
    for (std::uint64_t rest = word & bits; rest != 0; rest &= rest + (rest & -rest)) {
      const int low = std::countr_zero(rest);
      const Address begin = (first + low) * kMinAlignment;
      if (runs.empty() || runs.back().end != begin) runs.push_back({begin, begin});
      runs.back().end = std::min(begin + std::countr_one(rest >> low) * kMinAlignment, block.end);
    }
    word &= ~bits;
  };
  const Range units = UnitsOf(block);
  for (auto chunk = chunks_.lower_bound(units.begin / kUnitsInChunk); chunk != chunks_.end(); ++chunk) {
    const std::uint64_t first = chunk->first * kUnitsInChunk;
    if (first >= units.end) break;
    ForEachWord(chunk->second, {std::max(units.begin, first), std::min(units.end, first + kUnitsInChunk)}, take);
  }
  return runs;
}

}  // namespace tine::guest
