#include "execute/task/undo_log.h"

#include <bit>
#include <cstring>
#include <ranges>

namespace tine {
namespace {

using Mirror = InlineWindow::Mirror;

constexpr std::uint32_t kLineBytes = WrittenLine::kBytes;
const WriteLog::Stamp kSinceFork = {.moment = Moment{1}};

std::uint64_t Differences(const std::uint8_t* a, const std::uint8_t* b) {
  const auto same = [&](int at) -> std::uint64_t {
    const auto load = [&](const std::uint8_t* bytes) {
      return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(bytes + at));
    };
    return static_cast<std::uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(load(a), load(b))));
  };
  return ~(same(0) | same(32) << 32);
}

// Whether `test` holds for any run of a line's bytes in that mask.
bool AnyRunOf(Address line, std::uint64_t mask, auto test) {
  while (mask != 0) {
    const int begin = std::countr_zero(mask);
    if (test(Range{line + begin, line + begin + std::countr_one(mask >> begin)})) return true;
    mask &= mask + (1ULL << begin);
  }
  return false;
}

}  // namespace

void UndoLog::Push(Mirror& mirror, const WrittenLine& line, const Block& before) {
  ++mirror.logged;
  entries_.push_back({&mirror, {.offset = line.offset, .stored = line.stored, .changed = line.changed}});
  std::memcpy(entries_.back().line.bytes.data(), &before[line.offset], kLineBytes);
}

DigestSum UndoLog::TakeWrites(const RangeSet* wanted) {
  DigestSum sum;
  window_.Look(wanted, [&](Mirror& mirror, std::span<const WrittenLine> lines, const Block& before) {
    if (is_full()) return;
    for (const WrittenLine& line : lines) Push(mirror, line, before);
    sum.Add(DigestOfWrites(mirror.block(), lines, wanted, mirror.contents()));
  });
  return sum;
}

Result<bool> UndoLog::Store(Range range, const std::function<void(Address, MutableByteView)>& change) {
  for (Address line = range.begin / kLineBytes * kLineBytes; line < range.end; line += kLineBytes) {
    Mirror* mirror = TRY(window_.MirrorOf(BlockOf(line)));
    if (mirror == nullptr || is_full()) return false;
    const Range part = range.Intersect({line, line + kLineBytes});
    const auto offset = static_cast<std::uint32_t>(line % kBlockBytes);
    Push(*mirror, {.offset = offset, .stored = ~0ULL >> (kLineBytes - part.size()) << (part.begin - line)},
         mirror->contents());
    auto bytes = entries_.back().line.bytes;
    change(part.begin, MutableByteView(bytes).subspan(part.begin - line, part.size()));
    mirror->Put(offset, bytes.data());
  }
  return true;
}

bool UndoLog::HasMerged(const RangeSet& places, Position since) const {
  return std::any_of(std::ranges::lower_bound(merged_, since), merged_.end(), [&](Position position) {
    const auto& [mirror, line] = entries_[position];
    return ((line.stored | line.changed) & places.InLine(StartOf(mirror->block()) + line.offset)) != 0;
  });
}

void UndoLog::Swap(Entry& entry) {
  const auto other = entry.line.bytes;
  std::memcpy(entry.line.bytes.data(), &entry.mirror->contents()[entry.line.offset], kLineBytes);
  entry.mirror->Put(entry.line.offset, other.data());
}

void UndoLog::RollBack(Position fork) {
  for (Entry& entry : std::span(entries_).subspan(fork) | std::views::reverse) Swap(entry);
}

void UndoLog::RollForward(Position fork) {
  for (Entry& entry : std::span(entries_).subspan(fork)) Swap(entry);
}

std::vector<ResultLine> UndoLog::Unwind(Position begin, const RangeSet& keep) {
  std::vector<Entry> last;  // Of each line that is kept: all its writes, and its bytes at the end. By tag, less one.
  const Mirror* known = nullptr;
  bool is_kept = false;
  for (const auto& [mirror, line] : std::span(entries_).subspan(begin) | std::views::reverse) {
    if (std::exchange(known, mirror) != mirror) is_kept = keep.Touches(mirror->block());
    if (std::uint16_t& tag = mirror->tags[line.offset / kLineBytes]; is_kept && tag != 0) {
      last[tag - 1].line.stored |= line.stored;
      last[tag - 1].line.changed |= line.changed;
    } else if (is_kept) {
      std::memcpy(last.emplace_back(mirror, line).line.bytes.data(), &mirror->contents()[line.offset], kLineBytes);
      tag = last.size();
    }
    mirror->Put(line.offset, line.bytes.data());
    --mirror->logged;
  }
  entries_.resize(begin);
  merged_.erase(std::ranges::lower_bound(merged_, begin), merged_.end());

  std::vector<ResultLine> lines;
  for (auto& [mirror, line] : last) {
    mirror->tags[line.offset / kLineBytes] = 0;
    const std::uint64_t kept = keep.InLine(StartOf(mirror->block()) + line.offset);
    line.changed &= kept & ~line.stored & Differences(line.bytes.data(), &mirror->contents()[line.offset]);
    line.stored &= kept;
    if ((line.stored | line.changed) != 0) lines.push_back({mirror->block(), line});
  }
  return lines;
}

void UndoLog::MarkAll() {
  for (const auto& [mirror, line] : entries_) window_.Mark(*mirror, line.offset, line.stored);
}

UndoLog::Merger::Merger(UndoLog& log, Position fork, std::span<const Freed> frees)
    : log_(log), has_frees_(!frees.empty()) {
  for (const auto& [mirror, line] : std::span(log.entries_).subspan(fork)) {
    WrittenIn(*mirror, line.offset) |= line.stored | line.changed;
  }
  for (const Freed& freed : frees) freed_.Add(freed, kSinceFork);
}

UndoLog::Merger::~Merger() {
  for (const Written& written : written_) written.mirror->tags[written.offset / kLineBytes] = 0;
}

std::uint64_t& UndoLog::Merger::WrittenIn(Mirror& mirror, std::uint32_t offset) {
  std::uint16_t& tag = mirror.tags[offset / kLineBytes];
  if (tag == 0) {
    written_.push_back({&mirror, offset, 0});
    tag = written_.size();
  }
  return written_[tag - 1].mask;
}

Result<bool> UndoLog::Merger::Merge(std::span<const ResultLine> lines, std::span<const Freed> frees) {
  const auto was_freed = [&](Range range) { return freed_.First(range, Moment{0}) != nullptr; };
  if (!frees.empty()) {
    const auto frees_any = [&](Range range) { return !FreesIn(frees, range).empty(); };
    const auto is_freed = [&](const Written& written) {
      const Address line = StartOf(written.mirror->block()) + written.offset;
      return frees_any({line, line + kLineBytes}) && AnyRunOf(line, written.mask, frees_any);
    };
    if (std::ranges::any_of(written_, is_freed) || std::ranges::any_of(frees, was_freed, &Freed::bytes)) return false;
  }
  Mirror* mirror = nullptr;
  for (const auto& [block, line] : lines) {
    if (mirror == nullptr || mirror->block() != block) mirror = TRY(log_.window_.MirrorOf(block));
    if (mirror == nullptr || log_.is_full()) return false;
    const std::uint64_t mask = line.stored | line.changed;
    std::uint64_t& written = WrittenIn(*mirror, line.offset);
    const bool overlaps = (written & mask) != 0;
    written |= mask;
    log_.merged_.push_back(log_.end());
    log_.Push(*mirror, line, mirror->contents());
    if (overlaps || (has_frees_ && AnyRunOf(StartOf(block) + line.offset, mask, was_freed))) return false;
    auto bytes = line.bytes;
    for (std::uint64_t rest = ~mask; rest != 0; rest &= rest - 1) {
      bytes[std::countr_zero(rest)] = mirror->contents()[line.offset + std::countr_zero(rest)];
    }
    mirror->Put(line.offset, bytes.data());
  }
  for (const Freed& freed : frees) freed_.Add(freed, kSinceFork);
  has_frees_ |= !frees.empty();
  return true;
}

}  // namespace tine
