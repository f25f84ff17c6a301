#include "data/workspace/patch_log.h"

namespace tine {

void PatchLog::Interval::Add(Write write) {
  write.patch.ForEachPart([&](const PatchPart& part) { all.Add(part); });
  writes.push_back(std::move(write));
}

void PatchLog::Interval::Compact() {
  std::ranges::sort(writes, std::greater(), [](const Write& write) { return write.stamp.moment; });
  for (Write& write : std::exchange(*this, {}).writes) {
    bool is_hidden = true;
    write.patch.ForEachPart([&](const PatchPart& part) { is_hidden = is_hidden && all.PlainlyContains(part); });
    if (!is_hidden) Add(std::move(write));
  }
  compacted_size = writes.size();
}

void PatchLog::Add(Moment latest_fork, const Patch& patch, const WriteLog::Stamp& stamp) {
  intervals_[latest_fork].Add({stamp, patch});
}

void PatchLog::CloseFork(Moment fork, std::optional<Moment> before) {
  auto closed = intervals_.extract(fork);
  if (closed.empty() || !before) return;
  Interval& kept = intervals_[*before];
  if (kept.writes.size() < closed.mapped().writes.size()) std::swap(kept, closed.mapped());
  if (closed.mapped().writes.empty()) return;
  for (Write& write : closed.mapped().writes) kept.Add(std::move(write));
  // Otherwise one fork that stays open would keep the patches of every round.
  if (kept.writes.size() > 2 * kept.compacted_size) kept.Compact();
}

bool PatchLog::Touches(SectionIndex section, Moment fork) const {
  return std::ranges::any_of(Since(fork), [&](const Interval& interval) { return interval.all.Touches(section); });
}

SectionIndex PatchLog::NextSection(SectionIndex section, Moment fork) const {
  SectionIndex next = kNoSection;
  for (const Interval& interval : Since(fork)) next = std::min(next, interval.all.NextSection(section));
  return next;
}

bool PatchLog::Overlaps(const PatchPart& part, Moment fork) const {
  return std::ranges::any_of(Since(fork), [&](const Interval& interval) { return interval.all.Overlaps(part); });
}

std::unique_ptr<Bitmap> PatchLog::Overlap(BlockIndex block, const Mask& mask, Moment fork) const {
  std::unique_ptr<Bitmap> written;
  for (const Interval& interval : Since(fork)) {
    if (!interval.all.Overlaps(block, mask)) continue;
    if (!written) written = std::make_unique<Bitmap>();
    for (const Write& write : interval.writes) *written |= write.patch.In(block);
  }
  if (written) *written &= mask.ToBitmap();
  return written;
}

const WriteLog::Stamp* PatchLog::LastWrite(Address address, Moment fork) const {
  const WriteLog::Stamp* last = nullptr;
  for (const Interval& interval : Since(fork)) {
    for (const auto& [stamp, patch] : interval.writes) {
      if ((last == nullptr || stamp.moment > last->moment) && patch.Touches({address, address + 1})) last = &stamp;
    }
  }
  return last;
}

}  // namespace tine
