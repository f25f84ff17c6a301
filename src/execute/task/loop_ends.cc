#include "execute/task/loop_ends.h"

#include <algorithm>

namespace tine {
namespace {

constexpr std::size_t kMostSites = 256;
constexpr std::size_t kMostScans = 16;
constexpr std::uint8_t kStreakToTrust = 2;
// One of so many formulas may be right twice by chance. Until this, it is believed only for scans like those seen.
constexpr std::uint8_t kStreakToBeSure = 4;
// The pager maps no more than so many blocks at a fault.
constexpr std::int64_t kMostMappedAhead = 32;

// A formula is a scale and two operands, each of which is a register or zero. Half of them say that the end is as far
// from the touch as the operands are from each other: a bound and a counter. The rest take a base and a length.
constexpr std::array<std::uint64_t, 11> kScales = {1, 2, 4, 8, 12, 16, 24, 32, 64, 128, 256};
constexpr std::size_t kOperands = 17;
constexpr std::size_t kFormulas = 2 * kScales.size() * kOperands * kOperands;

std::int64_t NumberOf(BlockIndex block) { return std::to_underlying(block); }

std::int64_t BlocksBetween(BlockIndex one, BlockIndex other) { return std::abs(NumberOf(one) - NumberOf(other)); }

std::optional<BlockIndex> LastBlockBy(std::size_t formula, const Touch& touch) {
  const auto operand = [&](std::size_t which) { return which == 0 ? 0 : touch.registers[which - 1]; };
  const std::uint64_t first = operand(formula % kOperands);
  const std::uint64_t second = operand(formula / kOperands % kOperands);
  const std::size_t form = formula / (kOperands * kOperands);
  const std::uint64_t scale = kScales[form / 2];
  const Address end = form % 2 == 0 ? first + (second * scale) : touch.address + ((first - second) * scale);
  if (end >= abi::kMemoryLimit) return std::nullopt;
  return BlockOf(end > touch.address ? end - 1 : end);
}

}  // namespace

std::shared_ptr<LoopEnds> MakeLoopEnds() { return std::make_shared<LoopEnds>(); }

std::optional<BlockIndex> LoopEnds::Predict(const Touch& touch) const {
  const MutexLock lock(mutex_);
  const auto found = records_.find(touch.site);
  if (found == records_.end()) return std::nullopt;
  const Record& record = found->second;
  const std::uint8_t streak = record.streaks[record.best];
  const std::optional<BlockIndex> last = streak >= kStreakToTrust ? LastBlockBy(record.best, touch) : std::nullopt;
  if (!last || streak >= kStreakToBeSure) return last;
  return BlocksBetween(BlockOf(touch.address), *last) <= 2 * record.longest_blocks ? last : std::nullopt;
}

void LoopEnds::Learn(const Touch& touch, const Outcome& outcome) {
  const bool is_lone = outcome.last_fault == BlockOf(touch.address);
  const std::int64_t step = outcome.last_fault < BlockOf(touch.address) ? -1 : 1;
  const std::int64_t mapped = (NumberOf(outcome.last_mapped) - NumberOf(outcome.last_fault)) * step;
  // How far beyond the last fault a formula has put the end.
  const auto excess = [&](std::size_t formula) {
    const std::optional<BlockIndex> last = LastBlockBy(formula, touch);
    return last ? (NumberOf(*last) - NumberOf(outcome.last_fault)) * step : INT64_MAX;
  };

  const MutexLock lock(mutex_);
  if (is_lone) {
    // Nearly any formula would be right about this one, so it can only speak against them.
    const auto found = records_.find(touch.site);
    if (found != records_.end() && std::abs(excess(found->second.best)) > mapped + 1) records_.erase(found);
    return;
  }
  if (records_.size() >= kMostSites && !records_.contains(touch.site)) records_.clear();
  Record& record = records_[touch.site];
  record.streaks.resize(kFormulas);
  record.longest_blocks = std::max(record.longest_blocks, BlocksBetween(BlockOf(touch.address), outcome.last_mapped));
  for (std::size_t formula = 0; formula < kFormulas; ++formula) {
    std::uint8_t& streak = record.streaks[formula];
    const std::int64_t beyond = excess(formula);
    if (beyond >= 0 && beyond <= mapped) {
      streak += streak < UINT8_MAX ? 1 : 0;
    } else {
      // An unrolled loop's bound is a little off, and a window may have lost what it had mapped.
      streak = beyond >= -1 && beyond <= mapped + 1 ? streak : std::min<std::uint8_t>(streak / 2, kStreakToTrust);
    }
  }
  record.best = std::ranges::max_element(record.streaks) - record.streaks.begin();
}

std::optional<BlockIndex> LoopWatch::OnFault(const Touch& touch, bool is_miss) {
  const BlockIndex block = BlockOf(touch.address);
  std::optional<BlockIndex> last;
  bool is_watched = false;
  for (auto scan = scans_.begin(); scan != scans_.end();) {
    const bool is_same_site = scan->first.site == touch.site;
    if (Continues(*scan, block)) {
      scan->last_fault = block;
      const BlockIndex first = BlockOf(scan->first.address);
      const BlockIndex end = scan->predicted.value_or(first);
      if (scan->predicted && std::min(first, end) <= block && block <= std::max(first, end)) last = end;
      is_watched |= is_same_site;
    } else if (is_same_site) {
      End(*scan);
      scan = scans_.erase(scan);
      continue;
    }
    ++scan;
  }
  if (is_watched) return last;
  const std::optional<BlockIndex> predicted = ends_.Predict(touch);
  if (!is_miss && !predicted) return last;
  if (scans_.size() == kMostScans) scans_.erase(scans_.begin());
  scans_.push_back({touch, block, predicted});
  return last ? last : predicted;
}

void LoopWatch::EndScans() {
  for (const Scan& scan : std::exchange(scans_, {})) End(scan);
}

// Whether the task has all the blocks between, so that it may have gone through them without a fault.
bool LoopWatch::Continues(const Scan& scan, BlockIndex block) const {
  const std::int64_t distance = NumberOf(block) - NumberOf(scan.last_fault);
  const std::int64_t covered = NumberOf(scan.last_fault) - NumberOf(BlockOf(scan.first.address));
  if (std::abs(distance) > kMostMappedAhead || distance * covered < 0) return false;
  for (BlockIndex between = std::min(block, scan.last_fault) + 1; between < std::max(block, scan.last_fault);
       ++between) {
    if (!is_mapped_(between)) return false;
  }
  return true;
}

void LoopWatch::End(const Scan& scan) {
  const bool is_downwards = scan.last_fault < BlockOf(scan.first.address);
  BlockIndex last_mapped = scan.last_fault;
  for (std::int64_t count = 0; count < kMostMappedAhead; ++count) {
    const BlockIndex next = is_downwards ? last_mapped - 1 : last_mapped + 1;
    if (!is_mapped_(next)) break;
    last_mapped = next;
  }
  ends_.Learn(scan.first, {scan.last_fault, last_mapped});
}

}  // namespace tine
