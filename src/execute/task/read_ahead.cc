#include "execute/task/read_ahead.h"

#include <algorithm>
#include <bit>

namespace tine {
namespace {

constexpr std::size_t kMostScans = 8;
constexpr std::size_t kFewestLengths = 3;
constexpr std::size_t kMostLengths = 16;
constexpr int kFewestOfEightThatBeganScans = 6;
constexpr std::uint32_t kMostBlocksAtStart = 32;  // While it may be just an object that straddles two.
constexpr std::uint32_t kFirstBlocks = 4;
constexpr std::uint32_t kCoveredPerBlockAhead = 4;
constexpr std::uint32_t kBatchesAhead = 8;  // Requests that are made together share their packets.

std::uint32_t Distance(BlockIndex from, BlockIndex to) { return std::to_underlying(to) - std::to_underlying(from); }

}  // namespace

ReadAhead::Blocks ReadAhead::OnFault(BlockIndex block, std::uint32_t run) {
  if (run == 0) return {block, block};
  if (block == lone_miss_ + 1) began_scans_ |= 1;
  return LookAhead(ScanAt(block, run), block);
}

ReadAhead::Blocks ReadAhead::OnLoneMiss(BlockIndex block) {
  const bool begins_scan = std::popcount(began_scans_) >= kFewestOfEightThatBeganScans;
  began_scans_ <<= 1;
  lone_miss_ = block;
  return begins_scan ? LookAhead(ScanAt(block, 0), block) : Blocks{block, block};
}

ReadAhead::Blocks ReadAhead::LookAhead(Scan& scan, BlockIndex block) {
  scan.last_fault = block;
  const std::uint32_t covered = Distance(scan.begin, block);
  std::vector<std::uint32_t> longer;
  std::ranges::copy_if(lengths_, std::back_inserter(longer), [&](std::uint32_t length) { return length > covered; });
  std::ranges::sort(longer);
  const std::uint32_t outlasted = longer.empty() && !lengths_.empty() ? std::ranges::max(lengths_) - 1 : 0;
  const std::uint32_t fresh = covered - outlasted;
  std::uint32_t ahead = std::min(fresh, kFirstBlocks) + (most_blocks_alone_ ? fresh : fresh / kCoveredPerBlockAhead);
  const std::uint32_t likely_left = longer.empty() ? UINT32_MAX : longer[(longer.size() - 1) / 2] - covered - 1;
  if (longer.size() >= kFewestLengths) ahead = covered < 2 ? kMostBlocksAtStart : likely_left;
  ahead = std::min({ahead, likely_left, most_blocks_alone_.value_or(most_blocks_)});

  const Blocks blocks{std::max(block, scan.asked_end), block + 1 + ahead};
  if (blocks.end <= blocks.begin + (ahead == likely_left ? 0 : ahead / kBatchesAhead)) return {block, block};
  scan.asked_end = blocks.end;
  return blocks;
}

ReadAhead::Scan& ReadAhead::ScanAt(BlockIndex block, std::uint32_t run) {
  auto scan = std::ranges::find_if(scans_, [&](const Scan& known) {
    return known.last_fault <= block && block <= std::max(known.asked_end, known.last_fault + run);
  });
  if (scan == scans_.end()) {
    if (!scans_.empty()) NoteLength(Distance(scans_.front().begin, scans_.front().last_fault) + 1);
    if (scans_.size() == kMostScans) scans_.pop_back();
    scan = scans_.insert(scans_.end(), {block - run, block, block});
  }
  std::rotate(scans_.begin(), scan, scan + 1);
  return scans_.front();
}

void ReadAhead::NoteLength(std::uint32_t length) {
  if (lengths_.size() == kMostLengths) lengths_.erase(lengths_.begin());
  lengths_.push_back(length);
}

}  // namespace tine
