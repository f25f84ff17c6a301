#include "execute/task/private_blocks.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "execute/task/writable_blocks.h"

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
constexpr std::uint32_t kTasksBeforeKeeping = 2;
constexpr std::uint64_t kMostKeptShares = 4;
constexpr std::size_t kFewestKeptSpans = 256;
constexpr std::uint32_t kMostTasksWithSpans = 64;
constexpr std::uint64_t kLeastCountedGrowthBytes = 32 << 20;

BlockIndex GroupOf(BlockIndex block) { return block - std::to_underlying(block) % kGroupBlocks; }
std::uint32_t PlaceOf(BlockIndex block) { return std::to_underlying(block) % kGroupBlocks; }
Range RangeOfGroup(BlockIndex first) { return {StartOf(first), StartOf(first + kGroupBlocks)}; }
abi::Range MarksOf(abi::Range range) { return {range.begin + abi::kMarksOffset, range.end + abi::kMarksOffset}; }
bool IsZeros(const Frame& frame) { return frame.blob.bytes().empty(); }

// Those of a group that have a bit in `blocks`.
void AddBlocks(BlockIndex first, std::uint32_t blocks, Intervals& ranges) {
  for (; blocks != 0; blocks &= blocks + (blocks & -blocks)) {
    const BlockIndex begin = first + std::countr_zero(blocks);
    const BlockIndex end = begin + std::countr_one(blocks >> std::countr_zero(blocks));
    ranges.add(ranges.end(), IntervalOf({StartOf(begin), StartOf(end)}));
  }
}

void PrefetchPage(const std::uint8_t* page) {
  for (std::uint32_t at = 0; at < kPageBytes; at += WrittenLine::kBytes) __builtin_prefetch(page + at, 0, 2);
}

bool SharesMapping(const Frame& below, const Frame& above) {
  return IsZeros(below) ? IsZeros(above) : !IsZeros(above) && above.arena_offset == below.arena_offset + kBlockBytes;
}

}  // namespace

std::uint64_t PrivateBlocks::MostMappedBytes(const MemoryBudget& budget) { return 2 * budget.limit_bytes(); }

PrivateBlocks::PrivateBlocks(Sandbox& sandbox, MemoryBudget& budget, std::uint64_t own_bytes)
    : sandbox_(sandbox), budget_(budget), own_bytes_(own_bytes) {}

bool PrivateBlocks::Contains(BlockIndex block) const {
  const auto found = groups_.find(GroupOf(block));
  return (found != groups_.end() && (found->second.mapped >> PlaceOf(block) & 1) != 0) ||
         boost::icl::contains(spans_, StartOf(block));
}

std::uint64_t PrivateBlocks::bytes() const {
  if (empty()) return 0;
  const std::uint64_t copies = spans_.empty() ? std::min(2 * kBlockBytes * blocks_, resident_bytes_ + kMostGrowthBytes)
                                              : resident_bytes_ + page_table_bytes_ + kMostGrowthBytes;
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

bool PrivateBlocks::MayAddSpan() {
  return budget_.limit_bytes() >= 8 * kMostGrowthBytes && !budget_.IsMuchPinned() && sandbox_.AllowAnyPrivateBytes();
}

void PrivateBlocks::AddSpan(Range blocks) {
  sandbox_.MapPrivateZeros(blocks);
  sandbox_.MapPrivateZeros(MarksOf(blocks));
  const std::size_t apart = spans_.iterative_size() + 1;
  spans_.add(IntervalOf(blocks));
  joined_spans_ += apart - spans_.iterative_size();
  Recharge();
}

void PrivateBlocks::Narrow(Gap& gap) const {
  gap.AvoidBlocks(groups_, kGroupBlocks);
  gap.Avoid(spans_);
}

Result<bool> PrivateBlocks::Measure() {
  using enum MemoryBudget::Pressure;
  if (empty()) return true;
  const PrivatePages::Usage usage = TRY(sandbox_.private_pages()->Measure());
  resident_bytes_ = usage.copy_bytes;
  page_table_bytes_ = spans_.empty() ? 0 : usage.page_table_bytes;
  Recharge();
  return budget_.pressure() <= (is_beyond_own() ? kCrowded : kFull);
}

bool PrivateBlocks::HasGrownSinceCount() const {
  return resident_bytes_ >= counted_bytes_ + counted_bytes_ / 4 + kLeastCountedGrowthBytes;
}

bool PrivateBlocks::MayBeDense() const { return resident_bytes_ >= std::max(kSlabBytes, 32 * page_table_bytes_); }

Result<std::map<BlockIndex, std::uint32_t>> PrivateBlocks::CountCopies(Range range) {
  std::map<BlockIndex, std::uint32_t> counts;
  for (const Copy& copy : TRY(FindCopies(MappedIn(range)))) ++counts[GroupOf(BlockOf(copy.page))];
  return counts;
}

Result<> PrivateBlocks::CountAgainLater() {
  TRY(Measure());
  counted_bytes_ = resident_bytes_;
  return {};
}

Result<> PrivateBlocks::Look(Range range, const Visitor& visit, EvictedMarks* kept) {
  return Scan(MappedIn(range), /*undo=*/false, visit, kept);
}

Result<> PrivateBlocks::LookAndUndo(const Visitor& visit, const std::function<bool(Range)>& is_dropped) {
  if (empty()) return {};
  Intervals wanted;
  for (const auto& span : spans_) {
    if (!is_dropped(RangeOf(span))) wanted.add(span);
  }
  const bool are_spans_dropped = wanted.empty();
  const bool may_keep = MayKeepDroppedCopies();
  std::vector<BlockIndex> dropped;
  std::vector<BlockIndex> kept;
  for (auto& [first, group] : groups_) {
    ++group.idle_looks;
    if (is_dropped(RangeOfGroup(first))) {
      (may_keep && (group.watched != 0 || group.idle_looks >= kTasksBeforeKeeping) ? kept : dropped).push_back(first);
    } else {
      wanted.add(wanted.end(), IntervalOf(RangeOfGroup(first)));
    }
  }
  TRY(Scan(wanted, /*undo=*/true, visit));
  DropCopies(dropped);
  TRY(PutBackWritten(kept));
  UndoSpans(are_spans_dropped);
  std::vector<BlockIndex> idle;
  for (const auto& [first, group] : groups_) {
    if (group.idle_looks >= kMostIdleLooks) idle.push_back(first);
  }
  for (const BlockIndex first : idle) Remove(RangeOfGroup(first));
  TRY(sandbox_.Flush());
  if (timer_runs_) TRY(CountAgainLater());
  Recharge();
  return {};
}

bool PrivateBlocks::MayKeepDroppedCopies() {
  kept_too_many_ |= spans_.empty() && resident_bytes_ > kMostKeptShares * own_bytes_;
  return sandbox_.private_pages()->can_watch() && !kept_too_many_ && !budget_.IsMuchPinned();
}

void PrivateBlocks::DropCopies(std::span<const BlockIndex> groups) {
  Intervals ranges;
  for (const BlockIndex first : groups) {
    AddBlocks(first, groups_.at(first).mapped, ranges);
    groups_.at(first).watched = 0;
  }
  for (const auto& range : ranges) {
    sandbox_.DropCopies(RangeOf(range));
    sandbox_.DropCopies(MarksOf(RangeOf(range)));
  }
}

Result<> PrivateBlocks::PutBackWritten(std::span<const BlockIndex> groups) {
  const PrivatePages& kernel = *sandbox_.private_pages();
  std::vector<BlockIndex> new_groups;
  Intervals watched;
  Intervals unwatched;
  for (const BlockIndex first : groups) {
    const Group& group = groups_.at(first);
    if (group.watched != group.mapped) new_groups.push_back(first);
    AddBlocks(first, group.mapped, group.watched == group.mapped ? watched : unwatched);
  }
  DropCopies(new_groups);
  TRY(sandbox_.Flush());

  std::vector<Address> pages;
  std::vector<Address> marks;
  for (const auto& range : watched) {
    TRY(kernel.FindWritten(RangeOf(range), pages));
    TRY(kernel.FindWritten(MarksOf(RangeOf(range)), marks));
  }
  for (const Address page : pages) {
    Group& group = groups_.at(GroupOf(BlockOf(page)));
    const Frame& baseline = group.baselines[PlaceOf(BlockOf(page))];
    group.idle_looks = 0;
    IsZeros(baseline) ? sandbox_.Clear({page, page + kPageBytes})
                      : sandbox_.CopyFromArena({page, page + kPageBytes}, baseline.arena_offset + page % kBlockBytes);
  }
  for (const Address page : marks) sandbox_.Clear({page, page + kPageBytes});
  TRY(sandbox_.Flush());

  const bool are_watched = std::ranges::all_of(unwatched, [&](const auto& range) {
    return kernel.Watch(RangeOf(range)) && kernel.Watch(MarksOf(RangeOf(range)));
  });
  if (are_watched) {
    for (const BlockIndex first : new_groups) groups_.at(first).watched = groups_.at(first).mapped;
    watched += unwatched;
  }
  for (const auto& range : watched) {
    TRY(kernel.ForgetWrites(RangeOf(range)));
    TRY(kernel.ForgetWrites(MarksOf(RangeOf(range))));
  }
  return {};
}

const Frame& PrivateBlocks::Copy::baseline() const {
  static const Frame kZeros;
  return group != nullptr ? group->baselines[PlaceOf(BlockOf(page))] : kZeros;
}

Intervals PrivateBlocks::MappedIn(Range range) const {
  Intervals mapped = spans_ & IntervalOf(range);
  auto at = groups_.lower_bound(GroupOf(range.first_block()));
  for (; at != groups_.end() && at->first < range.end_block(); ++at) {
    mapped.add(IntervalOf(range.Intersect(RangeOfGroup(at->first))));
  }
  return mapped;
}

Result<std::vector<PrivateBlocks::Copy>> PrivateBlocks::FindCopies(const Intervals& ranges) {
  std::vector<abi::Range> listed;
  for (const auto& range : ranges) listed.push_back(RangeOf(range));
  const std::vector<Address> pages = TRY(sandbox_.FindCopies(listed));
  std::vector<Copy> copies;
  copies.reserve(pages.size());
  auto group = groups_.end();
  for (const Address page : pages) {
    const BlockIndex block = BlockOf(page);
    if (group == groups_.end() || group->first != GroupOf(block)) group = groups_.find(GroupOf(block));
    if (group != groups_.end() && (group->second.mapped >> PlaceOf(block) & 1) != 0) {
      copies.push_back({page, &group->second});
    } else if (boost::icl::contains(spans_, page)) {
      copies.push_back({page});
    }
  }
  return copies;
}

Result<> PrivateBlocks::CopyToTray(std::span<const Copy> copies) {
  for (std::size_t place = 0; place < std::min(monitor::Tray::kPages, copies.size()); ++place) {
    sandbox_.CopyToTray(copies[place].page, place * kPageBytes, /*skips_zeros=*/IsZeros(copies[place].baseline()));
  }
  return sandbox_.Flush();
}

bool PrivateBlocks::Compare(const Copy& copy, std::size_t place, bool undo, std::vector<WrittenLine>& lines) {
  monitor::Tray& tray = sandbox_.tray();
  const Block& baseline = ContentsOf(copy.baseline());
  const std::uint32_t offset = copy.page % kBlockBytes;
  const std::uint64_t in_tray = place * kPageBytes;
  const std::uint64_t copied = tray.lines[place];
  const std::size_t lines_before = lines.size();
  FindWrittenLines({offset, &tray.contents[in_tray], &tray.marks[in_tray], &baseline[offset],
                    IsZeros(copy.baseline()) ? copied : ~0ULL, copied},
                   lines);
  if (lines.size() == lines_before) return false;
  if (undo && copy.group != nullptr) {
    const std::uint32_t begin = lines[lines_before].offset - offset;
    const std::uint32_t end = lines.back().offset + WrittenLine::kBytes - offset;
    std::memcpy(&tray.contents[in_tray + begin], &baseline[offset + begin], end - begin);
    sandbox_.RestoreFromTray({copy.page + begin, copy.page + end}, in_tray + begin);
  }
  return true;
}

void PrivateBlocks::KeepWildStores(Address page, std::size_t place, EvictedMarks& kept) const {
  const monitor::Tray& tray = sandbox_.tray();
  for (std::uint64_t lines = tray.lines[place]; lines != 0; lines &= lines - 1) {
    const std::uint64_t at = std::countr_zero(lines) * std::uint64_t{WrittenLine::kBytes};
    kept.KeepWildStores(page + at, {&tray.marks[place * kPageBytes + at], WrittenLine::kBytes});
  }
}

Result<> PrivateBlocks::Scan(const Intervals& ranges, bool undo, const Visitor& visit, EvictedMarks* kept) {
  const std::vector<Copy> copies = TRY(FindCopies(ranges));
  std::vector<WrittenLine> lines;
  std::vector<Address> unwritten;
  for (std::size_t i = 0; i < copies.size(); ++i) {
    const std::size_t place = i % monitor::Tray::kPages;
    if (place == 0) TRY(CopyToTray(std::span(copies).subspan(i)));
    if (i + 1 < copies.size() && !IsZeros(copies[i + 1].baseline())) {
      PrefetchPage(&ContentsOf(copies[i + 1].baseline())[copies[i + 1].page % kBlockBytes]);
    }
    if (kept != nullptr) KeepWildStores(copies[i].page, place, *kept);
    if (!Compare(copies[i], place, undo, lines) && copies[i].group != nullptr) unwritten.push_back(copies[i].page);
    const BlockIndex block = BlockOf(copies[i].page);
    if (lines.empty() || (i + 1 < copies.size() && BlockOf(copies[i + 1].page) == block)) continue;
    if (copies[i].group != nullptr) copies[i].group->idle_looks = 0;
    TRY(visit(block, ContentsOf(copies[i].baseline()), lines));
    lines.clear();
  }
  if (!undo) return {};
  for (const Address page : unwritten) {
    sandbox_.DropCopies({page, page + kPageBytes});
    sandbox_.DropCopies(MarksOf({page, page + kPageBytes}));
  }
  return {};
}

// A few are soon mapped again. Many lie between what the parent wrote, and each would cost the next task a fault.
void PrivateBlocks::UndoSpans(bool are_dropped) {
  if (!are_dropped || spans_.iterative_size() < kFewestKeptSpans || ++tasks_with_spans_ % kMostTasksWithSpans == 0 ||
      page_table_bytes_ > kMostKeptShares * own_bytes_) {
    return RemoveSpans({0, abi::kMemoryLimit});
  }
  for (const auto& span : spans_) {
    sandbox_.DropCopies(RangeOf(span));
    sandbox_.DropCopies(MarksOf(RangeOf(span)));
  }
}

void PrivateBlocks::RemoveSpans(Range range) {
  for (const auto& span : spans_& IntervalOf(range)) {
    sandbox_.Unmap(RangeOf(span));
    sandbox_.Unmap(MarksOf(RangeOf(span)));
  }
  spans_.subtract(IntervalOf(range));
  if (spans_.empty()) joined_spans_ = 0;
}

void PrivateBlocks::Zero(Range range) {
  Intervals rest(IntervalOf(range));
  for (const auto& span : spans_& IntervalOf(range)) {
    // Unlike DropCopies, this frees page tables of every level.
    sandbox_.MapPrivateZeros(RangeOf(span));
    sandbox_.MapPrivateZeros(MarksOf(RangeOf(span)));
    rest.subtract(span);
  }
  for (const auto& part : rest) Remove(RangeOf(part));
}

void PrivateBlocks::Remove(Range range) {
  if (empty()) return;
  const std::uint64_t bytes_before = bytes();
  RemoveSpans(range);
  auto at = groups_.lower_bound(GroupOf(range.first_block()));
  while (at != groups_.end() && at->first < range.end_block()) {
    auto& [first, group] = *at;
    const Range part = range.Intersect(RangeOfGroup(first));
    const std::uint32_t mapped_before = group.mapped;
    for (BlockIndex block = part.first_block(); block < part.end_block(); ++block) {
      if ((group.mapped >> PlaceOf(block) & 1) == 0) continue;
      sandbox_.Unmap(RangeOf(block));
      sandbox_.Unmap(MarksOf(RangeOf(block)));
      group.baselines[PlaceOf(block)] = {};
      group.mapped &= ~(1U << PlaceOf(block));
      group.watched &= group.mapped;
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
  // Others may take the memory as soon as it is no longer charged. An error will come again.
  if (bytes() < bytes_before) std::ignore = sandbox_.Flush();
  Recharge();
}

void PrivateBlocks::AddMappings(Group& group, std::int32_t count) {
  count = std::min<std::int32_t>(count, 2 * kGroupBlocks - group.mappings);
  group.mappings += count;
  mappings_ += count;
}

void PrivateBlocks::Recharge() {
  if (empty()) {
    resident_bytes_ = page_table_bytes_ = counted_bytes_ = 0;
    kept_too_many_ = false;
  }
  charge_.Resize(bytes());
  const bool needs_timer = !spans_.empty() || 2 * kBlockBytes * blocks_ > kMostGrowthBytes;
  if (std::exchange(timer_runs_, needs_timer) == needs_timer) return;
  sandbox_.SetTimer(needs_timer ? kMeasuringPeriod : std::chrono::milliseconds(0));
}

}  // namespace tine
