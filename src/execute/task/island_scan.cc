#include "execute/task/island_scan.h"

namespace tine {
namespace {

using Blocks = IslandScan::Blocks;

constexpr std::uint32_t kVisitsThatShowAScan = 3;

Result<std::optional<Blocks>> IslandAround(BlockIndex block, IslandScan::Memory& memory) {
  // Most misses are in large arrays. These two share a node of the snapshot with the block, so they cost no fetch.
  const BlockIndex first = block - std::to_underlying(block) % IslandScan::kMostBlocks;
  if (TRY(memory.IsInUse(first)) && TRY(memory.IsInUse(first + (IslandScan::kMostBlocks - 1)))) return std::nullopt;
  Blocks island{block, block + 1};
  while (island.size() <= IslandScan::kMostBlocks && TRY(memory.IsInUse(island.end))) ++island.end;
  while (island.size() <= IslandScan::kMostBlocks && TRY(memory.IsInUse(island.begin - 1))) {
    island.begin = island.begin - 1;
  }
  return island.size() <= IslandScan::kMostBlocks ? std::optional(island) : std::nullopt;
}

}  // namespace

Result<std::vector<Blocks>> IslandScan::OnFault(BlockIndex block, bool is_miss, Memory& memory) {
  std::vector<Blocks> wanted;
  if (asked_.Contains(block)) {
    const std::uint32_t visited = visited_;
    for (; !ahead_.empty() && ahead_.front().begin <= block; ahead_.pop_front(), ++visited_) {
      blocks_ahead_ -= ahead_.front().size();
    }
    if (visited_ > visited) TRY(LookAhead(memory, wanted));
    return wanted;
  }
  const std::optional<Blocks> island = is_miss ? TRY(IslandAround(block, memory)) : std::nullopt;
  if (!island) return wanted;
  if (island->size() > kMostBlocksAtFirstMiss && std::exchange(missed_once_, *island) != *island) return wanted;
  if (visited_ == 0 || TRY(memory.NextInUse(asked_.end)) != island->begin) {
    Forget();
    asked_.begin = island->begin;
  }
  asked_.end = island->end;
  visited_ += ahead_.size() + 1;
  ahead_.clear();
  blocks_ahead_ = 0;
  wanted.push_back(*island);
  TRY(LookAhead(memory, wanted));
  return wanted;
}

Result<> IslandScan::LookAhead(Memory& memory, std::vector<Blocks>& wanted) {
  // It is topped up in batches, whose requests share their messages.
  const bool is_low = 4 * ahead_.size() <= 3 * visited_ && 4 * blocks_ahead_ <= 3 * most_blocks_ahead_;
  if (visited_ < kVisitsThatShowAScan || !is_low) return {};
  while (ahead_.size() < visited_ && blocks_ahead_ < most_blocks_ahead_) {
    const std::optional<BlockIndex> next = TRY(memory.NextInUse(asked_.end));
    const std::optional<Blocks> island = next ? TRY(IslandAround(*next, memory)) : std::nullopt;
    if (!island) break;
    asked_.end = island->end;
    blocks_ahead_ += island->size();
    ahead_.push_back(wanted.emplace_back(*island));
  }
  return {};
}

}  // namespace tine
