#include "task/private_blocks.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "task/writable_blocks.h"

namespace tine {
namespace {

constexpr std::uint32_t kBlocksPerSection = PrivateBlocks::kBlocksPerSection;
constexpr std::uint64_t kFixedBytesPerBlock = 512;  // Its page tables, and its share of a Section.

// Nothing tells the node when a page is copied. So beyond a point the sandbox is measured by a timer, which the kernel
// looks at every 10 ms at worst; and a page takes over half a microsecond.
constexpr std::chrono::milliseconds kMeasuringPeriod{2};
constexpr std::uint64_t kMostGrowthBytes = 80 << 20;

// Mapping a section again costs about as much as this many looks at it.
constexpr std::uint32_t kMostIdleLooks = 32;

BlockIndex SectionOf(BlockIndex block) { return block - std::to_underlying(block) % kBlocksPerSection; }
std::uint32_t PlaceOf(BlockIndex block) { return std::to_underlying(block) % kBlocksPerSection; }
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
  const auto found = sections_.find(SectionOf(block));
  return found != sections_.end() && (found->second.mapped >> PlaceOf(block) & 1) != 0;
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
  Section& section = sections_[SectionOf(block)];
  const std::uint32_t place = PlaceOf(block);
  !IsZeros(baseline) ? sandbox_.MapPrivateArena(RangeOf(block), baseline.arena_offset)
                     : sandbox_.MapPrivateZeros(RangeOf(block));
  sandbox_.MapPrivateZeros(MarksOf(RangeOf(block)));
  section.baselines[place] = std::move(baseline);

  const bool follows = place > 0 && (section.mapped >> (place - 1) & 1) != 0;
  AddMappings(section, !follows ? 2 : SharesMapping(section.baselines[place - 1], section.baselines[place]) ? 0 : 1);
  section.mapped |= 1U << place;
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
  for (auto& [first, section] : sections_) ++section.idle_looks;
  TRY(Scan({0, abi::kMemoryLimit}, /*undo=*/true, visit));
  std::vector<BlockIndex> idle;
  for (const auto& [first, section] : sections_) {
    if (section.idle_looks >= kMostIdleLooks) idle.push_back(first);
  }
  for (const BlockIndex first : idle) Remove({StartOf(first), StartOf(first + kBlocksPerSection)});
  return {};
}

Result<std::vector<Address>> PrivateBlocks::FindCopies(Range range) const {
  std::vector<Address> pages;
  auto section = sections_.lower_bound(SectionOf(range.first_block()));
  while (section != sections_.end() && section->first < range.end_block()) {
    const BlockIndex first = section->first;
    BlockIndex end = first;
    for (; section != sections_.end() && section->first == end; ++section) end = end + kBlocksPerSection;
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
  auto section = sections_.begin();
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const std::uint64_t in_tray = i % monitor::Tray::kPages * kPageBytes;
    if (in_tray == 0) {
      for (std::size_t k = 0; k < std::min(monitor::Tray::kPages, pages.size() - i); ++k) {
        sandbox_.CopyToTray({pages[i + k], pages[i + k] + kPageBytes}, k * kPageBytes);
      }
      TRY(sandbox_.Flush());
    }
    const BlockIndex block = BlockOf(pages[i]);
    while (section->first != SectionOf(block)) ++section;
    const Block& baseline = ContentsOf(section->second.baselines[PlaceOf(block)]);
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
      section->second.idle_looks = 0;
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
  auto at = sections_.lower_bound(SectionOf(range.first_block()));
  while (at != sections_.end() && at->first < range.end_block()) {
    auto& [first, section] = *at;
    const Range part = range.Intersect({StartOf(first), StartOf(first + kBlocksPerSection)});
    const std::uint32_t mapped_before = section.mapped;
    for (BlockIndex block = part.first_block(); block < part.end_block(); ++block) {
      if ((section.mapped >> PlaceOf(block) & 1) == 0) continue;
      sandbox_.Unmap(RangeOf(block));
      sandbox_.Unmap(MarksOf(RangeOf(block)));
      section.baselines[PlaceOf(block)] = {};
      section.mapped &= ~(1U << PlaceOf(block));
      --blocks_;
    }
    if (section.mapped == 0) {
      mappings_ -= section.mappings;
      at = sections_.erase(at);
      continue;
    }
    if (section.mapped != mapped_before) AddMappings(section, 2);  // The hole may have split two.
    ++at;
  }
  if (empty()) resident_bytes_ = 0;
  Recharge();
}

void PrivateBlocks::AddMappings(Section& section, std::int32_t count) {
  count = std::min<std::int32_t>(count, 2 * kBlocksPerSection - section.mappings);
  section.mappings += count;
  mappings_ += count;
}

void PrivateBlocks::Recharge() {
  charge_.Resize(bytes());
  const bool needs_timer = 2 * kBlockBytes * blocks_ > kMostGrowthBytes;
  if (std::exchange(timer_runs_, needs_timer) == needs_timer) return;
  sandbox_.SetTimer(needs_timer ? kMeasuringPeriod : std::chrono::milliseconds(0));
}

}  // namespace tine
