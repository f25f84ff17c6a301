#include "catalog/upkeep.h"

#include "catalog/run_table.h"

namespace tine {

std::vector<unsigned> StewardedShards(const ClusterView& view, NodeId self) {
  std::vector<unsigned> shards;
  for (unsigned shard = 0; shard < RunTable::kShards; ++shard) {
    const std::optional<Member> steward = PickOne(view, PlacementKey{shard});
    if (steward && steward->node == self) shards.push_back(shard);
  }
  return shards;
}

bool NeedsRepair(const RunEntry& entry, const ClusterView& view, const std::set<NodeId>& lost) {
  if (entry.stage == RunStage::kRecorded || view.live.size() < view.copies()) return false;
  if (entry.Holders().empty()) return false;  // All of it has been given up.
  return std::ranges::any_of(entry.parts, [&](const Part& part) {
    return part.holders.size() < view.copies() ||
           std::ranges::any_of(
               part.holders,
               [&](const Member& holder) {
                 return view.live.contains(holder.node) ? !view.IsLive(holder) : lost.contains(holder.node);
               });
  });
}

bool GiveUpParts(RunEntry& entry) {
  if (entry.stage != RunStage::kSettled || IsAnswer(entry.status)) return false;
  if (std::erase_if(entry.parts, [](const Part& part) { return !part.is_results; }) == 0) {
    for (Part& results : entry.parts) results.holders.clear();
  }
  return true;
}

bool Supersedes(const RunEntry& offered, const RunEntry& held) {
  const auto standing = [](const RunEntry& entry) {
    return std::tuple(entry.stage, IsAnswer(entry.status) && entry.stage == RunStage::kSettled, entry.version);
  };
  return standing(offered) >= standing(held);
}

Verdict Judge(NodeId self, const RunEntry& held, const StoredEntry& current) {
  const RunEntry& entry = current.entry;
  if (entry.stage == RunStage::kRemoved) return Verdict::kRelease;
  const bool forgotten = current.revision == 0 || (IsAnswer(held.status) && !IsAnswer(entry.status));
  if (held.stage == RunStage::kSettled && forgotten) return Verdict::kRestore;
  // `held` was proposed as that version. Until etcd has reached it, the proposal may yet succeed.
  if (entry.stage != RunStage::kSettled || entry.version < held.version) return Verdict::kLeave;
  return std::ranges::count(entry.Keepers(), self) > 0 ? Verdict::kTrim : Verdict::kRelease;
}

bool IsObsolete(const LogGeneration& generation, const StoredEntry& current) {
  return current.entry.stage != RunStage::kOpen || (current.entry.log && generation < current.entry.log->generation);
}

}  // namespace tine
