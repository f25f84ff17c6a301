#include "toolchain/guest/copied_bytes.h"

#include <algorithm>
#include <bit>

namespace tine::guest {
namespace {

// Calls `visit(word, bits, first_byte)` for each word that has some of `bytes`. Those are within the chunk.
void ForEachWord(auto& chunk, Range bytes, auto visit) {
  for (Address first = RoundDown(bytes.begin, 64); first < bytes.end; first += 64) {
    const std::uint64_t low = std::max(bytes.begin, first) - first, high = std::min(bytes.end - first, 64UL);
    visit(chunk[first / 64 % chunk.size()], ~0ULL >> (64 - high) & ~0ULL << low, first);
  }
}

}  // namespace

void CopiedBytes::Add(Range bytes) {
  if (bytes.size() >= kChunkBytes) return void(long_runs_.Add(bytes));
  while (!bytes.empty()) {
    const std::uint64_t number = bytes.begin / kChunkBytes, end = std::min(bytes.end, (number + 1) * kChunkBytes);
    ForEachWord(chunks_[number], {bytes.begin, end},
                [](std::uint64_t& word, std::uint64_t bits, auto) { word |= bits; });
    bytes.begin = end;
  }
}

void CopiedBytes::Take(Range block, const std::function<void(Range)>& visit) {
  for (const Range run : long_runs_.Within(block)) visit(run);
  long_runs_.Remove(block);
  Range run;
  const auto take = [&](std::uint64_t& word, std::uint64_t bits, Address first) {
    for (std::uint64_t rest = word & bits; rest != 0; rest &= rest + (rest & -rest)) {
      const int low = std::countr_zero(rest);
      if (run.end != first + low) {
        if (!run.empty()) visit(run);
        run.begin = first + low;
      }
      run.end = first + low + std::countr_one(rest >> low);
    }
    word &= ~bits;
  };
  for (auto chunk = chunks_.lower_bound(block.begin / kChunkBytes); chunk != chunks_.end(); ++chunk) {
    const Address first = chunk->first * kChunkBytes;
    if (first >= block.end) break;
    ForEachWord(chunk->second, {std::max(block.begin, first), std::min(block.end, first + kChunkBytes)}, take);
  }
  if (!run.empty()) visit(run);
}

void CopiedBytes::Clear() {
  long_runs_.Remove(kProgramHeap);
  chunks_.clear();
}

}  // namespace tine::guest
