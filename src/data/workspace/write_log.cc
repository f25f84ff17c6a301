#include "data/workspace/write_log.h"

#include <algorithm>
#include <ranges>

namespace tine {
namespace {

constexpr std::size_t kMostWritesWithoutUnion = 16;

}  // namespace

void WriteLog::Add(BlockIndex block, const Mask& mask, const Stamp& stamp) {
  if (mask.empty()) return;
  if (mask.full()) return AddWhole(block, block + 1, stamp);
  BlockLog& log = blocks_[block];
  if (log.writes.size() >= kMostWritesWithoutUnion && log.writes.size() == log.writes.capacity()) Compact(log);
  if (log.all) mask.AddTo(*log.all);
  log.writes.push_back({stamp, mask});
}

void WriteLog::AddWhole(BlockIndex begin, BlockIndex end, const Stamp& stamp) {
  blocks_.erase(blocks_.lower_bound(begin), blocks_.lower_bound(end));
  auto after = runs_.lower_bound(end);
  if (after != runs_.begin() && std::prev(after)->second.end > end) {
    after = runs_.emplace_hint(after, end, std::prev(after)->second);
  }
  while (after != runs_.begin() && std::prev(after)->first >= begin) runs_.erase(std::prev(after));
  if (after != runs_.begin()) {
    Run& before = std::prev(after)->second;
    before.end = std::min(before.end, begin);
    if (before.end == begin && before.stamp.moment == stamp.moment) {
      before.end = end;
      return;
    }
  }
  runs_.emplace_hint(after, begin, Run{end, stamp});
}

bool WriteLog::Touches(BlockIndex begin, BlockIndex end, Moment since) const {
  for (auto at = blocks_.lower_bound(begin); at != blocks_.end() && at->first < end; ++at) {
    if (at->second.writes.back().stamp.moment > since) return true;
  }
  for (auto at = runs_.lower_bound(end); at != runs_.begin() && (--at)->second.end > begin;) {
    if (at->second.stamp.moment > since) return true;
  }
  return false;
}

void WriteLog::Compact(BlockLog& log) {
  log.all = std::make_unique<Bitmap>();
  std::vector<Write> visible;
  for (Write& write : log.writes | std::views::reverse) {
    if (write.mask.IsWithin(*log.all)) continue;
    write.mask.AddTo(*log.all);
    visible.push_back(std::move(write));
  }
  std::ranges::reverse(visible);
  visible.reserve(2 * visible.size());
  log.writes = std::move(visible);
}

void WriteLog::ForgetBefore(Moment moment) {
  std::erase_if(runs_, [&](const auto& entry) { return entry.second.stamp.moment < moment; });
  for (auto at = blocks_.begin(); at != blocks_.end();) {
    std::vector<Write>& writes = at->second.writes;
    writes.erase(writes.begin(),
                 std::ranges::find_if(writes, [&](const Write& w) { return w.stamp.moment >= moment; }));
    at = writes.empty() ? blocks_.erase(at) : std::next(at);
  }
}

const WriteLog::Stamp* WriteLog::LastWhole(BlockIndex block, Moment since) const {
  const auto after = runs_.upper_bound(block);
  if (after == runs_.begin()) return nullptr;
  const Run& run = std::prev(after)->second;
  return block < run.end && run.stamp.moment > since ? &run.stamp : nullptr;
}

Blocks WriteLog::BlocksWritten(SectionIndex section, Moment since) const {
  const BlockIndex first = BlockAt(section, 0);
  const BlockIndex end = first + kSectionBlocks;
  Blocks written = 0;
  for (auto at = blocks_.lower_bound(first); at != blocks_.end() && at->first < end; ++at) {
    if (at->second.writes.back().stamp.moment > since) written |= OnlyAt(PositionOf(at->first));
  }
  for (auto at = runs_.lower_bound(end); at != runs_.begin() && (--at)->second.end > first;) {
    if (at->second.stamp.moment <= since) continue;
    for (BlockIndex block = std::max(at->first, first); block < std::min(at->second.end, end); ++block) {
      written |= OnlyAt(PositionOf(block));
    }
  }
  return written;
}

SectionIndex WriteLog::NextSection(SectionIndex section) const {
  const BlockIndex first = BlockAt(section, 0);
  const auto run = runs_.lower_bound(first);
  if (run != runs_.begin() && std::prev(run)->second.end > first) return section;
  const auto block = blocks_.lower_bound(first);
  return std::min(run == runs_.end() ? kNoSection : SectionOf(run->first),
                  block == blocks_.end() ? kNoSection : SectionOf(block->first));
}

std::unique_ptr<Bitmap> WriteLog::Overlap(BlockIndex block, const Mask& mask, Moment since) const {
  if (LastWhole(block, since) != nullptr) return std::make_unique<Bitmap>(mask.ToBitmap());
  const auto found = blocks_.find(block);
  if (found == blocks_.end()) return nullptr;
  const BlockLog& log = found->second;
  if (log.all && !mask.Overlaps(*log.all)) return nullptr;

  std::unique_ptr<Bitmap> written;
  for (auto write = log.writes.rbegin(); write != log.writes.rend() && write->stamp.moment > since; ++write) {
    if (write->mask.IsPlainlyApartFrom(mask)) continue;
    if (!written) written = std::make_unique<Bitmap>();
    write->mask.AddTo(*written);
  }
  if (!written || !mask.Overlaps(*written)) return nullptr;
  *written &= mask.ToBitmap();
  return written;
}

const WriteLog::Stamp* WriteLog::LastWrite(Address address, Moment since) const {
  if (const auto found = blocks_.find(BlockOf(address)); found != blocks_.end()) {
    const std::vector<Write>& writes = found->second.writes;
    for (auto write = writes.rbegin(); write != writes.rend() && write->stamp.moment > since; ++write) {
      if (write->mask.Contains(address % kBlockBytes)) return &write->stamp;
    }
  }
  return LastWhole(BlockOf(address), since);
}

}  // namespace tine
