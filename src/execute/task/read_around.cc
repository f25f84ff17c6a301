#include "execute/task/read_around.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tine {
namespace {

// Fewer may be just the beginnings of a task's own pieces of several arrays.
constexpr std::uint32_t kFewestGroups = 16;
// A task with few siblings may stop at any time. It goes on missing until that has cost about as much as the table.
constexpr std::uint32_t kFewestSiblings = 8;
// So many reads at random touch 39% of the blocks, and the task has not finished. Groups pay from about 25%.
constexpr std::uint64_t kBlocksPerRead = 2;
// So at worst four times as much is fetched as by groups.
constexpr int kGroupsThatShowARegion = 8;

std::uint32_t RegionOf(BlockIndex block) { return std::to_underlying(block) / ReadAround::kRegionBlocks; }

std::uint32_t BitOfGroup(BlockIndex block) {
  return 1U << (std::to_underlying(block) % ReadAround::kRegionBlocks / ReadAround::kGroupBlocks);
}

}  // namespace

void ReadAround::BeginTask(std::uint32_t siblings_here) {
  siblings_here_ = std::max(siblings_here, kFewestSiblings);
  missed_.clear();
  misses_ = missed_groups_ = 0;
}

void ReadAround::OnLoneMiss(BlockIndex block) {
  std::uint32_t& groups = missed_[RegionOf(block)];
  const std::uint32_t group = BitOfGroup(block);
  ++misses_;
  missed_groups_ += (groups & group) == 0 ? 1 : 0;
  groups |= group;
  if (std::popcount(groups) > 1 && IsReadingTable()) table_regions_.try_emplace(RegionOf(block));
}

bool ReadAround::IsReadingTable() const {
  // Until regions have been missed twice, they do not show how large the table is.
  if (missed_groups_ < std::max<std::size_t>(kFewestGroups, 2 * missed_.size())) return false;
  return missed_.size() <= most_regions_ && misses_ * siblings_here_ * kBlocksPerRead >= missed_.size() * kRegionBlocks;
}

bool ReadAround::IsInTable(BlockIndex block) const {
  return table_regions_.size() <= most_regions_ && table_regions_.contains(RegionOf(block));
}

ReadAhead::Blocks ReadAround::OnMissInTable(BlockIndex block) {
  std::uint32_t& asked = table_regions_.at(RegionOf(block));
  const bool is_new = (std::exchange(asked, asked | BitOfGroup(block)) & BitOfGroup(block)) == 0;
  const std::uint32_t size = is_new && std::popcount(asked) == kGroupsThatShowARegion ? kRegionBlocks : kGroupBlocks;
  const BlockIndex first = block - std::to_underlying(block) % size;
  return {first, first + size};
}

void ReadAround::Forget() { table_regions_.clear(); }

}  // namespace tine
