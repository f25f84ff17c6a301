#include "execute/task/readable_blocks.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace tine {
namespace {

using Members = ReadableBlocks::Members;

constexpr Members kAllMembers = ~Members{0};
constexpr std::uint32_t kMostPassingBlocks = 256;
// One block that was meant to stay goes for this many that pass, so that what is no longer read makes way in the end.
constexpr std::uint32_t kPassingPerAged = 8;
// Small tasks touch a few blocks here and there, and would pay for each neighbour at every new snapshot.
constexpr std::size_t kFewestGroupsOfLargeWindow = 64;
constexpr int kFewestPinnedAround = 8;
// Tasks that read at random return to a group long before they return to a block. Reads in order count against that.
constexpr int kScatterPerReturn = 4;
constexpr int kScatterOfRandomReads = 16 * kScatterPerReturn;
// A few blocks, such as those of the globals, come back even among data that is read once.
constexpr int kSampledPerReturnOfTable = 8;
constexpr int kMostSampled = 64;
// What the kernel keeps.
constexpr std::uint64_t kPageTableBytes = 4096;
constexpr std::uint64_t kMappingBytes = 256;

std::uint32_t MemberOf(BlockIndex block) { return std::to_underlying(block) % ReadableBlocks::kGroupBlocks; }
Members BitOf(BlockIndex block) { return Members{1} << MemberOf(block); }
bool IsZeros(const Frame& frame) { return frame.blob.bytes().empty(); }

void ForEach(Members members, auto visit) {
  for (; members != 0; members &= members - 1) visit(static_cast<std::uint32_t>(std::countr_zero(members)));
}

std::uint32_t CountMappings(const RunCache::Slab& frames, Members members) {
  std::uint32_t count = std::popcount(members);
  ForEach(members & members << 1, [&](std::uint32_t member) {
    const Frame& below = frames[member - 1];
    const Frame& frame = frames[member];
    count -=
        IsZeros(below) ? IsZeros(frame) : !IsZeros(frame) && below.arena_offset + kFrameBytes == frame.arena_offset;
  });
  return count;
}

}  // namespace

ReadableBlocks::ReadableBlocks(Sandbox& sandbox, RunCache& cache, Limits limits)
    : sandbox_(sandbox),
      cache_(cache),
      budget_(cache.account().budget()),
      most_passing_(std::clamp<std::uint64_t>(limits.own_bytes / kBlockBytes / 8, kFewestBlocks, kMostPassingBlocks)),
      own_blocks_(std::max<std::uint64_t>(limits.own_bytes / kBlockBytes, most_passing_) - most_passing_),
      most_mappings_(limits.mappings) {}

bool ReadableBlocks::Contains(BlockIndex block) const {
  const auto group = groups_.find(GroupOf(block));
  return group != groups_.end() && (group->second.members & BitOf(block)) != 0;
}

const Block* ReadableBlocks::Find(BlockIndex block) const {
  if (!Contains(block)) return nullptr;
  const Frame& frame = groups_.at(GroupOf(block)).frames[MemberOf(block)];
  return IsZeros(frame) ? &ZeroBlock() : reinterpret_cast<const Block*>(frame.blob.bytes().data());
}

std::vector<BlockIndex> ReadableBlocks::ListSpans(std::uint32_t span_blocks, Range range) const {
  std::vector<BlockIndex> firsts;
  auto at = groups_.lower_bound(GroupOf(range.first_block()));
  while (at != groups_.end() && at->first < range.end_block()) {
    firsts.push_back(at->first - std::to_underlying(at->first) % span_blocks);
    at = groups_.lower_bound(firsts.back() + span_blocks);
  }
  return firsts;
}

std::vector<BlockIndex> ReadableBlocks::List() const {
  std::vector<BlockIndex> blocks;
  for (const auto& [first, group] : groups_) {
    ForEach(group.members, [&](std::uint32_t member) { blocks.push_back(first + member); });
  }
  return blocks;
}

bool ReadableBlocks::HasRoom() const {
  if (budget_.pressure() > MemoryBudget::Pressure::kCrowded) return false;
  return blocks_ < own_blocks_ + passing_.size() || (came_back_ && budget_.MayPinMore());
}

bool ReadableBlocks::IsStreaming() const { return sampled_ > (returned_ + 1) * kSampledPerReturnOfTable; }

std::uint32_t ReadableBlocks::MakeRoom() {
  LimitMappings();
  if (!loan_ && is_beyond_own()) {
    loan_.emplace(budget_, [this] {
      is_recalled_ = true;
      sandbox_.Interrupt();
    });
  }
  const bool keeps_little = IsStreaming() && cache_.has_spilled();
  if (keeps_little && blocks_ > 2 * most_passing_) {
    while (blocks_ > most_passing_ / 2) {
      const auto group = TurnHand();
      Evict(group, group->second.members);
    }
  }
  adds_pass_ = keeps_little || !HasRoom();
  if (!adds_pass_) return kGroupBlocks;
  const std::uint32_t most = budget_.pressure() > MemoryBudget::Pressure::kCrowded ? kFewestBlocks : most_passing_;
  const std::uint32_t at_once = std::min(most / 4, kGroupBlocks);
  if (passing_.size() + at_once > most) EvictPassing(/*kept=*/most / 2);
  return at_once;
}

void ReadableBlocks::Add(BlockIndex block, Frame frame) {
  CHECK(!Contains(block));
  const auto [group, is_new] = groups_.try_emplace(GroupOf(block));
  if (Contains(block - 1) || Contains(block + 1)) {
    scatter_ = std::max(scatter_ - 1, 0);
  } else if (!is_new && groups_.size() >= kFewestGroupsOfLargeWindow) {
    scatter_ = std::min(scatter_ + kScatterPerReturn, kScatterOfRandomReads);
  }
  came_back_ |= evicted_groups_.contains(block) || scatter_ == kScatterOfRandomReads;
  if (MemberOf(block) == 0) {
    returned_ += evicted_groups_.contains(block) ? 1 : 0;
    if (++sampled_ == kMostSampled) std::tie(sampled_, returned_) = std::pair(sampled_ / 2, returned_ / 2);
  }
  Map(group, MemberOf(block), std::move(frame));
  SetMembers(group, group->second.members | BitOf(block));
  if (adds_pass_) passing_.push_back(block);
}

ReadableBlocks::Appetite ReadableBlocks::AppetiteAt(BlockIndex block) const {
  using enum Appetite;
  const Members members = groups_.at(GroupOf(block)).members;
  const bool is_large = groups_.size() >= kFewestGroupsOfLargeWindow;
  const bool mostly_whole = is_large && 2 * blocks_ > groups_.size() * kGroupBlocks;
  if (adds_pass_) return came_back_ && budget_.MayMapMore() ? kPinned : kNothing;
  if (std::popcount(members) < (mostly_whole ? 1 : 2)) return is_large && came_back_ ? kZerosToo : kNothing;
  if (came_back_ && (is_large || ran_out_of_mappings_)) return kAll;
  return is_large ? kZerosToo : kInMemory;
}

Result<> ReadableBlocks::AddAround(BlockIndex first, RunCache::Slab frames, Members members) {
  if (adds_pass_ && std::popcount(members) < kFewestPinnedAround) return {};
  const auto group = groups_.find(first);
  const Members present = group->second.members;
  CHECK((members & present) == 0);
  if ((members | present) == kAllMembers) {
    ForEach(present, [&](std::uint32_t member) { frames[member] = group->second.frames[member]; });
    const bool may_gather = ran_out_of_mappings_ && came_back_ && !adds_pass_;
    const std::uint32_t mappings = CountMappings(frames, kAllMembers);
    const bool gathers = may_gather && mappings > 2;
    if (gathers) frames = TRY(cache_.Gather(frames));
    // One that is mapped anew in one piece loses its table of small pages, and can be one huge page.
    if (gathers || mappings == 1) members = kAllMembers;
  }
  if (adds_pass_) std::erase_if(passing_, [&](BlockIndex block) { return GroupOf(block) == first; });
  ForEach(members, [&](std::uint32_t member) { Map(group, member, std::move(frames[member])); });
  SetMembers(group, present | members);
  return {};
}

Result<> ReadableBlocks::Revalidate(BlockIndex first, const std::optional<Hash>& stamp, const LeafFinder& leaf_of) {
  const auto group = groups_.find(first);
  if (group == groups_.end() || (stamp && group->second.stamp == stamp)) return {};
  Members stale = 0;
  for (BlockIndex block = first; block < first + kGroupBlocks; ++block) {
    if ((group->second.members & BitOf(block)) == 0) continue;
    const std::optional<Leaf> leaf = TRY(leaf_of(block));
    if (!leaf || KeyOf(*leaf) != group->second.frames[MemberOf(block)].key) stale |= BitOf(block);
  }
  group->second.stamp = stamp;
  Unmap(group, stale);
  LimitMappings();
  return {};
}

void ReadableBlocks::Remove(Range range) {
  auto next = groups_.lower_bound(GroupOf(range.first_block()));
  while (next != groups_.end() && next->first < range.end_block()) {
    const auto group = next++;
    Members members = 0;
    const BlockIndex end = std::min(range.end_block(), group->first + kGroupBlocks);
    for (BlockIndex block = std::max(range.first_block(), group->first); block < end; ++block) members |= BitOf(block);
    Unmap(group, members & group->second.members);
  }
  LimitMappings();
}

void ReadableBlocks::Forget(BlockIndex block) {
  const auto group = groups_.find(GroupOf(block));
  if (group != groups_.end()) SetMembers(group, group->second.members & ~BitOf(block));
  LimitMappings();
}

void ReadableBlocks::Clear() {
  Remove({0, abi::kMemoryLimit});
  passing_.clear();
  loan_.reset();
  is_recalled_ = false;
  scatter_ = 0;
  came_back_ = ran_out_of_mappings_ = false;
}

void ReadableBlocks::SetMostMappings(std::uint32_t count) {
  most_mappings_ = count;
  LimitMappings();
}

void ReadableBlocks::Park() {
  if (is_beyond_own() && budget_.IsMuchPinned()) Clear();
  loan_.reset();
}

void ReadableBlocks::Map(Groups::iterator group, std::uint32_t member, Frame frame) {
  const Range range = RangeOf(group->first + member);
  IsZeros(frame) ? sandbox_.MapZeros(range) : sandbox_.MapArena(range, frame.arena_offset);
  group->second.frames[member] = std::move(frame);
  group->second.stamp.reset();
}

void ReadableBlocks::Unmap(Groups::iterator group, Members members) {
  if (members == 0) return;
  ForEach(members, [&](std::uint32_t member) { sandbox_.Unmap(RangeOf(group->first + member)); });
  SetMembers(group, group->second.members & ~members);
}

void ReadableBlocks::SetMembers(Groups::iterator at, Members members) {
  Group& group = at->second;
  ForEach(group.members & ~members, [&](std::uint32_t member) { group.frames[member] = {}; });
  blocks_ += std::popcount(members) - std::popcount(std::exchange(group.members, members));
  mappings_ -= std::exchange(group.mappings, CountMappings(group.frames, members));
  mappings_ += group.mappings;
  if (members == 0) groups_.erase(at);
  page_tables_.Resize(groups_.size() * kPageTableBytes + mappings_ * kMappingBytes);
}

void ReadableBlocks::Evict(Groups::iterator group, Members members) {
  if (evicted_groups_.size() > budget_.limit_bytes() / kSlabBytes) evicted_groups_.clear();
  if ((members & 1) != 0) evicted_groups_.insert(group->first);
  Unmap(group, members);
}

void ReadableBlocks::EvictPassing(std::size_t kept) {
  std::vector<BlockIndex> victims(passing_.begin(), passing_.end() - static_cast<std::ptrdiff_t>(kept));
  passing_.erase(passing_.begin(), passing_.begin() + std::ssize(victims));
  std::ranges::sort(victims);
  for (const BlockIndex block : victims) {
    if (Contains(block)) Evict(groups_.find(GroupOf(block)), BitOf(block));
  }
  passed_since_ageing_ += victims.size();
  if (passed_since_ageing_ < kPassingPerAged * kGroupBlocks || groups_.empty()) return;
  passed_since_ageing_ = 0;
  const auto aged = TurnHand();
  Evict(aged, aged->second.members);
}

// Those go that show fewer blocks with a mapping than the others do.
void ReadableBlocks::LimitMappings() {
  if (mappings_ <= most_mappings_) return;
  ran_out_of_mappings_ = true;
  while (mappings_ > most_mappings_ / 16 * 15) {
    const auto at = TurnHand();
    const Group& group = at->second;
    if (std::uint64_t{group.mappings} * blocks_ >= std::uint64_t{mappings_} * std::popcount(group.members)) {
      Evict(at, group.members);
    }
  }
}

ReadableBlocks::Groups::iterator ReadableBlocks::TurnHand() {
  auto at = groups_.lower_bound(hand_);
  if (at == groups_.end()) at = groups_.begin();
  hand_ = at->first + 1;
  return at;
}

}  // namespace tine
