#include "execute/task/read_ahead.h"

#include <algorithm>
#include <utility>

namespace tine {
namespace {

constexpr std::size_t kMostScans = 8;
constexpr std::uint32_t kFirstBlocks = 4;
constexpr std::uint32_t kCoveredPerBlockAhead = 4;
constexpr std::uint32_t kBatchesAhead = 8;  // Requests that are made together share their packets.

std::uint32_t Distance(BlockIndex from, BlockIndex to) { return std::to_underlying(to) - std::to_underlying(from); }

}  // namespace

ReadAhead::Blocks ReadAhead::OnFault(BlockIndex block, std::uint32_t run, std::optional<BlockIndex> last) {
  if (last ? *last == block : run == 0) return {block, block};
  Scan& scan = ScanAt(block, run);
  scan.last_fault = block;
  if (last) scan.likely_end = *last + 1;
  const bool is_longer = block >= scan.likely_end;
  const std::uint32_t covered = Distance(is_longer ? scan.likely_end - 1 : scan.begin, block);
  const std::uint32_t earned =
      last || (scan.is_regular && !is_longer && covered > 1)
          ? Distance(block, scan.likely_end)
          : std::min(covered, kFirstBlocks) + (most_blocks_alone_ ? covered : covered / kCoveredPerBlockAhead);
  const std::uint32_t ahead = std::min(earned, most_blocks_alone_.value_or(most_blocks_));
  const bool reaches_end = !is_longer && block + 1 + ahead >= scan.likely_end;
  const Blocks blocks{std::max(block, scan.asked_end), reaches_end ? scan.likely_end : block + 1 + ahead};
  if (blocks.end <= blocks.begin + (reaches_end ? 0 : ahead / kBatchesAhead)) return {block, block};
  scan.asked_end = blocks.end;
  return blocks;
}

ReadAhead::Scan& ReadAhead::ScanAt(BlockIndex block, std::uint32_t run) {
  auto scan = std::ranges::find_if(scans_, [&](const Scan& known) {
    return known.last_fault <= block && block <= std::max(known.asked_end, known.last_fault + run);
  });
  if (scan == scans_.end()) {
    const std::uint32_t length = scans_.empty() ? 0 : Distance(scans_.front().begin, scans_.front().last_fault);
    if (scans_.size() == kMostScans) scans_.pop_back();
    const std::uint32_t earlier = length > kFirstBlocks ? std::exchange(earlier_length_, length) : 0;
    const bool is_regular = std::min(length, earlier) > std::max(length, earlier) * 3 / 4;
    scan = scans_.insert(scans_.end(), {block - run, block - run + length + 1, block, block, is_regular});
  }
  std::rotate(scans_.begin(), scan, scan + 1);
  return scans_.front();
}

}  // namespace tine
