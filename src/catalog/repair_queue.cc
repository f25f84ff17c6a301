#include "catalog/repair_queue.h"

#include "catalog/run_table.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// So that a small run seldom waits for a large one's copy.
constexpr std::uint64_t kBatchFileBytes = 256 << 20;
constexpr RepairQueue::Time::duration kFirstPause = 1s;
constexpr RepairQueue::Time::duration kLongestPause = 30s;

std::map<Hash, std::uint64_t> BytesInDoubt(const RunEntry& entry, const ClusterView& view) {
  std::map<Hash, std::uint64_t> bytes;
  for (const Part& part : entry.parts) {
    const auto proven = std::ranges::count_if(
        part.holders, [&](const Member& holder) { return view.IsLive(holder) && view.IsWilling(holder.node); });
    if (std::cmp_less(proven, view.copies())) bytes[part.file.root] = part.bytes();
  }
  return bytes;
}

}  // namespace

std::size_t RepairQueue::Plan(std::span<const StoredEntry> runs, const ClusterView& view, const std::set<NodeId>& lost,
                              Time now) {
  waiting_.clear();
  std::set<RunId> needy;
  std::set<std::pair<Hash, std::vector<NodeId>>> covered;
  for (const auto& [entry, revision] : runs) {
    if (!NeedsRepair(entry, view, lost)) continue;
    needy.insert(entry.id);
    const auto failed = failed_.find(entry.id);
    if (taken_.contains(entry.id) || (failed != failed_.end() && now < failed->second.not_before)) continue;
    Urgency urgency;
    for (const Part& part : entry.parts) {
      const Copies copies = CopiesOf(part, view);
      urgency.any = std::min(urgency.any, copies);
      if (covered.emplace(part.file.root, NodesOf(part.holders)).second) urgency.own = std::min(urgency.own, copies);
    }
    waiting_.push_back({entry.id, urgency, EncodeEntry(entry).size(), BytesInDoubt(entry, view)});
  }
  std::erase_if(failed_, [&](const auto& failed) { return !needy.contains(failed.first); });
  std::ranges::sort(waiting_, {}, &Waiting::urgency);
  return needy.size();
}

std::vector<RunId> RepairQueue::TakeBatch() {
  std::vector<RunId> batch;
  std::set<Hash> files;
  std::size_t entry_bytes = 0;
  std::uint64_t file_bytes = 0;
  for (; !waiting_.empty() && batch.size() < kBatchRuns; waiting_.pop_front()) {
    const Waiting& next = waiting_.front();
    std::uint64_t new_bytes = 0;
    for (const auto& [root, bytes] : next.bytes) new_bytes += files.insert(root).second ? bytes : 0;
    entry_bytes += next.entry_bytes;
    // Runs that share one large input go together, since it is copied once.
    const bool adds_much = new_bytes > kBatchFileBytes / kBatchRuns && file_bytes + new_bytes > kBatchFileBytes;
    if (!batch.empty() && (adds_much || entry_bytes > RunTable::kMaxEntryBytes)) break;
    file_bytes += new_bytes;
    taken_.insert(batch.emplace_back(next.run));
  }
  return batch;
}

void RepairQueue::OnDone(RunId run, bool repaired, Time now) {
  taken_.erase(run);
  if (repaired) return;
  Failed& failed = failed_[run];
  // A quarter longer each time, so that the end of an outage is noticed within a quarter of its length.
  failed.pause = std::clamp(failed.pause + failed.pause / 4, kFirstPause, kLongestPause);
  failed.not_before = now + failed.pause;
}

}  // namespace tine
