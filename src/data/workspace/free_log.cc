#include "data/workspace/free_log.h"

#include <algorithm>

namespace tine {
namespace {

// Whether `high` goes on with the row of `low`.
bool IsOneRow(const FreeLog::Entry& low, const FreeLog::Entry& high) {
  return low.freed.bytes.end == high.freed.bytes.begin && low.stamp.moment == high.stamp.moment &&
         low.freed.each_bytes == high.freed.each_bytes && low.freed.phase == high.freed.phase;
}

}  // namespace

std::span<const Freed> FreesIn(std::span<const Freed> frees, Range range) {
  if (range.empty()) return {};
  const auto first =
      std::ranges::partition_point(frees, [&](const Freed& row) { return row.bytes.end <= range.begin; });
  return {first,
          std::partition_point(first, frees.end(), [&](const Freed& row) { return row.bytes.begin < range.end; })};
}

void FreeLog::Add(Freed freed, const WriteLog::Stamp& stamp) {
  Remove(freed.bytes);
  Entry entry{freed, stamp};
  const auto after = entries_.upper_bound(freed.bytes.end);
  if (after != entries_.begin() && IsOneRow(std::prev(after)->second, entry)) {
    entry.freed.bytes.begin = std::prev(after)->second.freed.bytes.begin;
    entries_.erase(std::prev(after));
  }
  if (after != entries_.end() && IsOneRow(entry, after->second)) {
    after->second.freed.bytes.begin = entry.freed.bytes.begin;
  } else {
    entries_.emplace_hint(after, freed.bytes.end, std::move(entry));
  }
}

void FreeLog::Remove(Range range) {
  auto at = entries_.upper_bound(range.begin);
  while (at != entries_.end() && at->second.freed.bytes.begin < range.end) {
    Range& bytes = at->second.freed.bytes;
    if (bytes.begin < range.begin)
      entries_.emplace_hint(at, range.begin, at->second)->second.freed.bytes.end = range.begin;
    bytes.begin = range.end;
    at = bytes.empty() ? entries_.erase(at) : entries_.end();
  }
}

void FreeLog::ForgetBefore(Moment moment) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.stamp.moment < moment; });
}

const FreeLog::Entry* FreeLog::First(Range range, Moment since) const {
  if (range.empty()) return nullptr;
  for (auto at = entries_.upper_bound(range.begin); at != entries_.end(); ++at) {
    if (at->second.freed.bytes.begin >= range.end) break;
    if (at->second.stamp.moment > since) return &at->second;
  }
  return nullptr;
}

std::uint32_t FreeLog::FirstOverlap(BlockIndex block, const Mask& mask, Moment since, const TaskId& except) const {
  if (entries_.empty() || mask.empty()) return Bitmap::kBits;
  Range rest = {StartOf(block) + mask.begin(), StartOf(block) + mask.end()};
  std::unique_ptr<Bitmap> freed;
  for (const Entry* entry = First(rest, since); entry != nullptr; entry = First(rest, since)) {
    rest.begin = entry->freed.bytes.end;
    if (entry->stamp.author == except) continue;
    if (!freed) freed = std::make_unique<Bitmap>();
    const auto [begin, end] = entry->freed.bytes.OffsetsIn(block);
    freed->Set(begin, end);
  }
  return freed && mask.Overlaps(*freed) ? (*freed &= mask.ToBitmap()).Find(true) : Bitmap::kBits;
}

Blocks FreeLog::BlocksWritten(SectionIndex section, Moment since) const {
  Blocks written = 0;
  if (First(RangeOf(section), since) == nullptr) return written;
  for (std::uint32_t position = 0; position < kSectionBlocks; ++position) {
    if (First(RangeOf(BlockAt(section, position)), since) != nullptr) written |= OnlyAt(position);
  }
  return written;
}

std::vector<Freed> FreeLog::Within(const RangeSet& places) const {
  std::vector<Freed> parts;
  for (const auto& [end, entry] : entries_) {
    for (const Range& place : places.Overlapping(entry.freed.bytes)) {
      parts.push_back(entry.freed.Within(place));
    }
  }
  return parts;
}

}  // namespace tine
