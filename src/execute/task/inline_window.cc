#include "execute/task/inline_window.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>

#include "abi/unused_heap.h"

namespace tine {
namespace {

constexpr std::uint32_t kLineBytes = WrittenLine::kBytes;
constexpr std::size_t kMostMirrors = 128;        // Each can take 32 mappings.
constexpr std::size_t kMostInheritedSlots = 32;  // More are closed, and opened as they are needed.
// To close a page and open it again costs about as much as this many looks at it.
constexpr std::uint16_t kLooksAtWrittenPage = 96;
constexpr std::uint16_t kLooksAtUnwrittenPage = 24;
constexpr std::uint32_t kOpeningsOfFill = 3;

bool IsProgramsHeap(BlockIndex block) {
  return abi::kHeap.begin <= StartOf(block) && StartOf(block) < abi::kUnusedHeapEnd;
}

// A bit for each line of a page that may have marks, or differ from its twin.
std::uint64_t FindSuspectLines(const std::uint8_t* contents, const std::uint8_t* twin, const std::uint8_t* marks) {
  constexpr std::uint32_t kLinesAtOnce = 4;
  const auto load = [](const std::uint8_t* bytes) {
    return _mm256_load_si256(reinterpret_cast<const __m256i*>(bytes));
  };
  std::uint64_t lines = 0;
  for (std::uint32_t first = 0; first < kPageBytes; first += kLinesAtOnce * kLineBytes) {
    __m256i any = _mm256_setzero_si256();
    for (std::uint32_t at = first; at < first + (kLinesAtOnce * kLineBytes); at += sizeof any) {
      any |= (load(contents + at) ^ load(twin + at)) | load(marks + at);
    }
    if (_mm256_testz_si256(any, any) == 0) lines |= ((1ULL << kLinesAtOnce) - 1) << (first / kLineBytes);
  }
  return lines;
}

void ForEachRunOf(BlockIndex block, Pages pages, auto visit) {
  ForEachRun(pages, [&](std::uint64_t offset, std::uint64_t size_bytes) {
    visit(Range{StartOf(block) + offset, StartOf(block) + offset + size_bytes});
  });
}

void ClearPages(Pages pages, Block& block) {
  ForEachRun(pages,
             [&](std::uint64_t offset, std::uint64_t size_bytes) { std::memset(&block[offset], 0, size_bytes); });
}

Pages PagesTouched(const RangeSet& ranges, BlockIndex block) {
  Pages pages = 0;
  for (const Range& range : ranges.Overlapping(RangeOf(block))) {
    const auto [begin, end] = range.OffsetsIn(block);
    if (begin < end) pages |= PagesOf(begin, end);
  }
  return pages;
}

}  // namespace

std::uint64_t InlineWindow::Mirror::SuspectLinesOf(int page) const {
  const std::uint32_t at = page * kPageBytes;
  const std::uint8_t* twin = (blank_ >> page & 1) != 0 ? ZeroBlock().data() : &twin_[at];
  return FindSuspectLines(&contents()[at], twin, &slot_.marks()[at]);
}

void InlineWindow::Mirror::FillInTwin(Pages pages) {
  ClearPages(pages & blank_, twin_);
  blank_ &= ~pages;
}

void InlineWindow::Mirror::Put(std::uint32_t offset, const std::uint8_t* bytes) {
  const Pages page = PagesOf(offset, offset + 1);
  touched_ |= page;
  std::memcpy(&slot_.contents()[offset], bytes, kLineBytes);
  if ((open() & page) == 0) return;
  FillInTwin(page);
  std::memcpy(&twin_[offset], bytes, kLineBytes);
}

std::optional<InlineWindow::Reach> InlineWindow::ReachOf(const Pager& pager, std::size_t depth) {
  Reach reach{.depth = depth};
  for (const auto& [pages, access] : pager.protections().In({0, abi::kMemoryLimit})) {
    if (access != abi::Access::kNone || !abi::IsUnitsOfUnusedHeap(pages)) return std::nullopt;
    reach.closed.ranges.emplace_back(pages);
  }
  return reach;
}

Result<> InlineWindow::Begin() {
  // What lies there is then always a mirror, which can be hidden.
  for (const Range& closed : first_.closed.ranges) TRY(pager_.Protect({closed, abi::Access::kAll}));
  WritableBlocks& slots = pager_.slots();
  const bool are_few = slots.entries().size() <= kMostInheritedSlots;
  for (auto& [block, slot] : slots.entries()) {
    if (!are_few) slots.SetOpen(block, 0);
    if (slot.open_pages().all() != 0) Add(block, slot);
  }
  return {};
}

bool InlineWindow::Reaches(const Reach& reach, BlockIndex block) const {
  return map_.KindOf(block, reach.depth) == AddressMap::Kind::kWorkspace && !reach.closed.Touches(block);
}

void InlineWindow::SetReach(const Reach& reach) {
  reach_ = &reach;
  for (const auto& mirror : mirrors_) {
    if (!mirror->is_foreign_ || mirror->is_hidden_ != Reaches(reach, mirror->block_)) continue;
    // Its closed pages wait until they are read, so a stack takes one change of mapping each way.
    mirror->is_hidden_ ? Show(*mirror, mirror->open()) : Hide(*mirror);
  }
}

void InlineWindow::Hide(Mirror& mirror) {
  mirror.is_hidden_ = true;
  ForEachRunOf(mirror.block_, std::exchange(mirror.shown_, 0), [&](Range range) { sandbox_.Close(range); });
}

void InlineWindow::Show(Mirror& mirror, Pages pages) {
  mirror.is_hidden_ = false;
  pages &= ~mirror.shown_;
  mirror.shown_ |= pages;
  ForEachRunOf(mirror.block_, pages & mirror.open(), [&](Range range) { sandbox_.Unprotect(range); });
  ForEachRunOf(mirror.block_, pages & ~mirror.open(), [&](Range range) { sandbox_.Protect(range); });
}

InlineWindow::Mirror* InlineWindow::Find(BlockIndex block) {
  const auto found = std::ranges::find(blocks_, block);
  return found == blocks_.end() ? nullptr : mirrors_[found - blocks_.begin()].get();
}

InlineWindow::Mirror& InlineWindow::Add(BlockIndex block, WritableBlock& slot) {
  blocks_.push_back(block);
  Mirror& mirror = *mirrors_.emplace_back(std::make_unique<Mirror>(block, slot));
  mirror.is_foreign_ = !Reaches(first_, block);
  mirror.looks_left_.fill(kLooksAtUnwrittenPage);
  if (&slot.baseline() == &ZeroBlock()) mirror.blank_ = mirror.open();
  CopyPages(mirror.open() & ~mirror.blank_, slot.contents(), mirror.twin_);
  if (mirror.is_foreign_ && !Reaches(*reach_, block)) Hide(mirror);
  return mirror;
}

Result<InlineWindow::Mirror*> InlineWindow::MirrorOf(BlockIndex block, Pager::Need need) {
  if (Mirror* mirror = Find(block)) return mirror;
  const bool is_new = pager_.slots().Find(block) == nullptr;
  // Its slot can then move straight to the new block.
  if (is_new && IsProgramsHeap(block)) RemoveOneSpare();
  if (mirrors_.size() >= kMostMirrors || (is_new && !TRY(pager_.MapWithoutEvicting(block, need)))) {
    return nullptr;
  }
  Mirror& mirror = Add(block, *pager_.slots().Find(block));
  mirror.is_fresh_heap_ = is_new && IsProgramsHeap(block);
  return &mirror;
}

void InlineWindow::RemoveOneSpare() {
  // With no lines in the log, it is as it was when it was loaded, unless the task has written it since the last look.
  const auto spare = std::ranges::find_if(mirrors_, [](const auto& mirror) {
    if (!mirror->is_fresh_heap_ || mirror->logged != 0 || mirror->touched_ == 0) return false;
    if (mirror->is_hidden_) return true;
    bool is_clean = true;
    for (Pages rest = mirror->open(); rest != 0 && is_clean; rest &= rest - 1) {
      is_clean = mirror->SuspectLinesOf(std::countr_zero(rest)) == 0;
    }
    return is_clean;
  });
  if (spare == mirrors_.end()) return;
  pager_.slots().Remove((*spare)->block_);
  blocks_.erase(blocks_.begin() + (spare - mirrors_.begin()));
  mirrors_.erase(spare);
}

void InlineWindow::Open(Mirror& mirror, Pages pages) {
  if ((pages & ~mirror.open()) == 0) return;
  if (++mirror.openings_ >= kOpeningsOfFill) pages = kAllPages;
  pages &= ~mirror.open();
  CopyPages(pages, mirror.contents(), mirror.twin_);
  mirror.blank_ &= ~pages;
  for (Pages rest = pages; rest != 0; rest &= rest - 1) {
    mirror.looks_left_[std::countr_zero(rest)] = kLooksAtUnwrittenPage;
  }
  pager_.slots().SetOpen(mirror.block_, mirror.open() | pages);
  mirror.shown_ |= pages;
}

Result<bool> InlineWindow::Fault(Address address, bool write) {
  const bool is_mark = address >= abi::kMemoryLimit;
  if (is_mark && address - abi::kMarksOffset >= abi::kMemoryLimit) return false;
  if (is_mark) address -= abi::kMarksOffset;
  const Mirror* mirror = Find(BlockOf(address));
  const Pages page = PagesOf(address % kBlockBytes, (address % kBlockBytes) + 1);
  // It must not fault for ever on what it should have had.
  const bool had_it = mirror != nullptr ? ((write || is_mark ? mirror->open() : mirror->shown_) & page) != 0
                                        : !write && !is_mark && pager_.IsMapped(BlockOf(address));
  const bool is_constant = map_.KindOf(BlockOf(address), reach_->depth) == AddressMap::Kind::kConstant;
  return had_it || is_constant ? false : Prepare({.address = address, .size = 1}, write || is_mark);
}

Result<bool> InlineWindow::Prepare(abi::Buffer bytes, bool write) {
  constexpr std::uint64_t kMostBytes = 4 * kBlockBytes;
  if (bytes.size == 0) return true;
  if (bytes.address >= abi::kMemoryLimit - kMostBytes || bytes.size > kMostBytes) return false;
  const Range range = {bytes.address, bytes.address + bytes.size};
  for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) {
    const AddressMap::Kind kind = map_.KindOf(block, reach_->depth);
    if (kind == AddressMap::Kind::kNothing || reach_->closed.Touches(block)) return false;
    if (write && kind != AddressMap::Kind::kWorkspace) return false;
    if (kind == AddressMap::Kind::kConstant) continue;
    if (!write && (kind == AddressMap::Kind::kInput || Reaches(first_, block))) {
      if (!pager_.IsMapped(block) && !TRY(pager_.MapWithoutEvicting(block, Pager::Need::kReading))) return false;
      continue;
    }
    Mirror* mirror = TRY(MirrorOf(block, IsProgramsHeap(block) ? Pager::Need::kWriting : Pager::Need::kSlot));
    if (mirror == nullptr) return false;
    const auto [begin, end] = range.OffsetsIn(block);
    write ? Open(*mirror, PagesOf(begin, end)) : Show(*mirror, PagesOf(begin, end));
  }
  // The room for one block may have been taken from another.
  for (BlockIndex block = range.first_block(); block + 1 < range.end_block(); ++block) {
    if (!pager_.IsMapped(block) && map_.KindOf(block, reach_->depth) != AddressMap::Kind::kConstant) return false;
  }
  return true;
}

void InlineWindow::Look(const RangeSet* wanted,
                        const std::function<void(Mirror&, std::span<const WrittenLine>, const Block&)>& visit) {
  for (const auto& each : mirrors_) {
    Mirror& mirror = *each;
    if (mirror.is_hidden_ || mirror.open() == 0) continue;
    const Pages wanted_pages = wanted != nullptr ? PagesTouched(*wanted, mirror.block_) : kAllPages;
    const Pages written = FindWrites(mirror, wanted_pages);
    Block& marks = *mirror.slot_.mapped_marks();
    if (!lines_.empty()) visit(mirror, lines_, mirror.twin_);
    for (const WrittenLine& line : lines_) {
      std::memcpy(&mirror.twin_[line.offset], line.bytes.data(), kLineBytes);
      if (line.stored != 0) std::memset(&marks[line.offset], 0, kLineBytes);
    }
    // Not sooner, since a digest may be of the whole block.
    const Pages unwanted = written & ~wanted_pages;
    CopyPages(unwanted & ~mirror.blank_, mirror.twin_, mirror.slot_.contents());
    ClearPages(unwanted & mirror.blank_, mirror.slot_.contents());
    ClearPages(unwanted, marks);
    mirror.touched_ |= written;
    mirror.openings_ = 0;
    CloseIdlePages(mirror, written);
  }
}

// Returns the pages that have been written, and puts the lines of those that are wanted in `lines_`.
Pages InlineWindow::FindWrites(Mirror& mirror, Pages wanted) {
  Pages written = 0;
  lines_.clear();
  for (Pages rest = mirror.open(); rest != 0; rest &= rest - 1) {
    const int page = std::countr_zero(rest);
    const std::uint64_t lines = mirror.SuspectLinesOf(page);
    if (lines == 0) continue;
    written |= 1U << page;
    if ((wanted >> page & 1) == 0) continue;
    mirror.FillInTwin(1U << page);
    const std::uint32_t at = page * kPageBytes;
    FindWrittenLines({at, &mirror.contents()[at], &mirror.slot_.marks()[at], &mirror.twin_[at], lines, lines}, lines_);
  }
  return written;
}

void InlineWindow::CloseIdlePages(Mirror& mirror, Pages written) {
  Pages idle = 0;
  for (Pages rest = mirror.open(); rest != 0; rest &= rest - 1) {
    const int page = std::countr_zero(rest);
    if ((written >> page & 1) != 0) {
      mirror.looks_left_[page] = kLooksAtWrittenPage;
    } else if (--mirror.looks_left_[page] == 0) {
      idle |= 1U << page;
    }
  }
  if (idle != 0) pager_.slots().SetOpen(mirror.block_, mirror.open() & ~idle);
}

void InlineWindow::Mark(Mirror& mirror, std::uint32_t offset, std::uint64_t stored) {
  Block& marks = *mirror.slot_.mapped_marks();
  for (; stored != 0; stored &= stored - 1) marks[offset + std::countr_zero(stored)] = 0xff;
}

void InlineWindow::Release(Mirror& mirror) {
  const bool is_others_stack = map_.KindOf(mirror.block_, first_.depth) != AddressMap::Kind::kWorkspace;
  if (is_others_stack || (mirror.is_fresh_heap_ && mirror.logged == 0)) return pager_.slots().Remove(mirror.block_);
  Show(mirror, kAllPages);
}

Result<> InlineWindow::Undo() {
  for (const auto& mirror : mirrors_) {
    CopyPages(mirror->touched_ | mirror->open(), mirror->slot_.baseline(), mirror->slot_.contents());
    CopyPages(mirror->open(), ZeroBlock(), *mirror->slot_.mapped_marks());
    mirror->logged = 0;
    Release(*mirror);
  }
  for (const Range& closed : first_.closed.ranges) TRY(pager_.Protect({closed, abi::Access::kNone}));
  return {};
}

void InlineWindow::Keep() {
  for (const auto& mirror : mirrors_) {
    if (mirror->logged != 0) pager_.slots().SetOpen(mirror->block_, mirror->open() | mirror->touched_);
    Release(*mirror);
  }
}

}  // namespace tine
