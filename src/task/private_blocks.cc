#include "task/private_blocks.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "task/writable_blocks.h"

namespace tine {
namespace {

constexpr std::uint32_t kGroupBlocks = PrivateBlocks::kGroupBlocks;
constexpr std::uint64_t kFixedBytesPerBlock = 512;  // Its page tables, and its share of a Group.

// Nothing tells the node when a page is copied. So beyond a point the sandbox is measured by a timer, which the kernel
// looks at every 10 ms at worst; and a page takes over half a microsecond.
constexpr std::chrono::milliseconds kMeasuringPeriod{2};
constexpr std::uint64_t kMostGrowthBytes = 80 << 20;

// Mapping a group again costs about as much as this many looks at it.
constexpr std::uint32_t kMostIdleLooks = 32;

BlockIndex GroupOf(BlockIndex block) { return block - std::to_underlying(block) % kGroupBlocks; }
std::uint32_t PlaceOf(BlockIndex block) { return std::to_underlying(block) % kGroupBlocks; }
abi::Range MarksOf(abi::Range range) { return {range.begin + abi::kMarksOffset, range.end + abi::kMarksOffset}; }
bool IsZeros(const Frame& frame) { return frame.blob.bytes().empty(); }

bool SharesMapping(const Frame& below, const Frame& above) {
  return IsZeros(below) ? IsZeros(above) : !IsZeros(above) && above.arena_offset == below.arena_offset + kBlockBytes;
}

}  // namespace

std::uint64_t PrivateBlocks::MostMappedBytes(const MemoryBudget& budget) { return 2 * budget.limit_bytes(); }

PrivateBlocks::PrivateBlocks(Sandbox& sandbox, MemoryBudget& budget, std::uint64_t own_bytes)
    : sandbox_(sandbox), budget_(budget), own_bytes_(own_bytes) {}

bool PrivateBlocks::Contains(BlockIndex block) const {
  const auto found = groups_.find(GroupOf(block));
  return found != groups_.end() && (found->second.mapped >> PlaceOf(block) & 1) != 0;
}

std::uint64_t PrivateBlocks::bytes() const {
  if (empty()) return 0;
  const std::uint64_t copies = std::min(2 * kBlockBytes * blocks_, resident_bytes_ + kMostGrowthBytes);
  return copies + kFixedBytesPerBlock * blocks_ + sizeof(monitor::Tray);
}

bool PrivateBlocks::may_grow() const {
  using enum MemoryBudget::Pressure;
  return sandbox_.private_pages() != nullptr && 2 * kBlockBytes * (blocks_ + 1) <= MostMappedBytes(budget_) &&
         budget_.pressure() <= (is_beyond_own() ? kNone : kCrowded) && budget_.MayPinMore();
}

void PrivateBlocks::Add(BlockIndex block, Frame baseline) {
  Group& group = groups_[GroupOf(block)];
  const std::uint32_t place = PlaceOf(block);
  !IsZeros(baseline) ? sandbox_.MapPrivateArena(RangeOf(block), baseline.arena_offset)
                     : sandbox_.MapPrivateZeros(RangeOf(block));
  sandbox_.MapPrivateZeros(MarksOf(RangeOf(block)));
  group.baselines[place] = std::move(baseline);

  const bool follows = place > 0 && (group.mapped >> (place - 1) & 1) != 0;
  AddMappings(group, !follows ? 2 : SharesMapping(group.baselines[place - 1], group.baselines[place]) ? 0 : 1);
  group.mapped |= 1U << place;
  ++blocks_;
  Recharge();
}

Result<bool> PrivateBlocks::Measure() {
  using enum MemoryBudget::Pressure;
  if (empty()) return true;
  resident_bytes_ = TRY(sandbox_.private_pages()->ResidentBytes());
  Recharge();
  return budget_.pressure() <= (is_beyond_own() ? kCrowded : kFull);
}

Result<> PrivateBlocks::LookAndUndo(const Visitor& visit) {
  if (empty()) return {};
  for (auto& [first, group] : groups_) ++group.idle_looks;
  TRY(Scan({0, abi::kMemoryLimit}, /*undo=*/true, visit));
  std::vector<BlockIndex> idle;
  for (const auto& [first, group] : groups_) {
    if (group.idle_looks >= kMostIdleLooks) idle.push_back(first);
  }
  for (const BlockIndex first : idle) Remove({StartOf(first), StartOf(first + kGroupBlocks)});
  return {};
}

Result<std::vector<Address>> PrivateBlocks::FindCopies(Range range) const {
  std::vector<Address> pages;
  auto group = groups_.lower_bound(GroupOf(range.first_block()));
  while (group != groups_.end() && group->first < range.end_block()) {
    const BlockIndex first = group->first;
    BlockIndex end = first;
    for (; group != groups_.end() && group->first == end; ++group) end = end + kGroupBlocks;
    if (pages.empty()) TRY(sandbox_.Flush());
    TRY(sandbox_.private_pages()->Find(range.Intersect({StartOf(first), StartOf(end)}), pages));
  }
  return pages;
}

Result<> PrivateBlocks::Scan(Range range, bool undo, const Visitor& visit) {
  std::vector<Address> pages = TRY(FindCopies(range));
  std::erase_if(pages, [&](Address page) { return !Contains(BlockOf(page)); });
  monitor::Tray& tray = sandbox_.tray();
  std::vector<WrittenLine> lines;
  std::vector<Address> unwritten;
  auto group = groups_.begin();
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const std::uint64_t in_tray = i % monitor::Tray::kPages * kPageBytes;
    if (in_tray == 0) {
      for (std::size_t k = 0; k < std::min(monitor::Tray::kPages, pages.size() - i); ++k) {
        sandbox_.CopyToTray({pages[i + k], pages[i + k] + kPageBytes}, k * kPageBytes);
      }
      TRY(sandbox_.Flush());
    }
    const BlockIndex block = BlockOf(pages[i]);
    while (group->first != GroupOf(block)) ++group;
    const Block& baseline = ContentsOf(group->second.baselines[PlaceOf(block)]);
    const std::uint32_t offset = pages[i] % kBlockBytes;
    const std::size_t lines_before = lines.size();
    FindWrittenLines(offset, &tray.contents[in_tray], &tray.marks[in_tray], &baseline[offset], lines);
    if (undo && lines.size() == lines_before) {
      unwritten.push_back(pages[i]);
    } else if (undo) {
      const std::uint32_t begin = lines[lines_before].offset;
      const std::uint32_t end = lines.back().offset + WrittenLine::kBytes;
      std::memcpy(&tray.contents[in_tray + begin - offset], &baseline[begin], end - begin);
      sandbox_.RestoreFromTray({StartOf(block) + begin, StartOf(block) + end}, in_tray + begin - offset);
    }
    if (!lines.empty() && (i + 1 == pages.size() || BlockOf(pages[i + 1]) != block)) {
      group->second.idle_looks = 0;
      TRY(visit(block, baseline, lines));
      lines.clear();
    }
  }
  for (const Address page : unwritten) {
    sandbox_.DropCopies({page, page + kPageBytes});
    sandbox_.DropCopies(MarksOf({page, page + kPageBytes}));
  }
  return undo && !pages.empty() ? sandbox_.Flush() : Result<>();
}

void PrivateBlocks::Remove(Range range) {
  if (empty()) return;
  auto at = groups_.lower_bound(GroupOf(range.first_block()));
  while (at != groups_.end() && at->first < range.end_block()) {
    auto& [first, group] = *at;
    const Range part = range.Intersect({StartOf(first), StartOf(first + kGroupBlocks)});
    const std::uint32_t mapped_before = group.mapped;
    for (BlockIndex block = part.first_block(); block < part.end_block(); ++block) {
      if ((group.mapped >> PlaceOf(block) & 1) == 0) continue;
      sandbox_.Unmap(RangeOf(block));
      sandbox_.Unmap(MarksOf(RangeOf(block)));
      group.baselines[PlaceOf(block)] = {};
      group.mapped &= ~(1U << PlaceOf(block));
      --blocks_;
    }
    if (group.mapped == 0) {
      mappings_ -= group.mappings;
      at = groups_.erase(at);
      continue;
    }
    if (group.mapped != mapped_before) AddMappings(group, 2);  // The hole may have split two.
    ++at;
  }
  if (empty()) resident_bytes_ = 0;
  Recharge();
}

void PrivateBlocks::AddMappings(Group& group, std::int32_t count) {
  count = std::min<std::int32_t>(count, 2 * kGroupBlocks - group.mappings);
  group.mappings += count;
  mappings_ += count;
}

void PrivateBlocks::Recharge() {
  charge_.Resize(bytes());
  const bool needs_timer = 2 * kBlockBytes * blocks_ > kMostGrowthBytes;
  if (std::exchange(timer_runs_, needs_timer) == needs_timer) return;
  sandbox_.SetTimer(needs_timer ? kMeasuringPeriod : std::chrono::milliseconds(0));
}

}  // namespace tine
