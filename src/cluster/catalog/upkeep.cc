#include "cluster/catalog/upkeep.h"

#include "cluster/catalog/run_table.h"
#include "cluster/catalog/scratch_run.h"

namespace tine {
namespace {

// Starting such a run again costs less than waiting to see whether its lead has failed.
constexpr std::chrono::seconds kYoungRun{10};
constexpr std::size_t kLikelyHolders = 32;
constexpr std::chrono::minutes kLeastSubmitTime{10};
constexpr std::chrono::hours kLongestCopying{24};
constexpr std::uint64_t kSlowestBytesPerSecond = 1 << 20;
constexpr std::uint64_t kSlowestFilesPerSecond = 2;  // Each is read by itself, and a submission has half the time.

// Not by who is silent, on which nodes do not agree.
std::vector<NodeId> FitForDuty(const ClusterView& view) {
  std::vector<NodeId> nodes = view.LiveNodes();
  std::erase_if(nodes, [&](NodeId node) { return view.slow.contains(node); });
  return nodes;
}

bool MayLackWhatAReplayNeeds(const RunEntry& entry) {
  // A part that is lost is not proved. If that is only packs of passing tasks, their expiry makes the run whole again.
  if (entry.has_lost_part && std::ranges::all_of(entry.parts, &Part::is_proved)) return true;
  return std::ranges::any_of(entry.parts, [](const Part& part) {
    return !part.is_of_passed_tasks() && (part.holders.empty() || !part.is_proved());
  });
}

}  // namespace

Copies CopiesOf(std::span<const Member> holders, const ClusterView& view) {
  Copies copies;
  for (const Member& holder : holders) {
    copies.proven += view.IsLive(holder);
    copies.live += view.live.contains(holder.node);
  }
  return copies;
}

bool IsShortOfCopies(const RunEntry& entry, const ClusterView& view) {
  if (entry.Holders().empty()) return false;  // All of it has been given up.
  return std::ranges::any_of(entry.parts, [&](const Part& part) { return IsShortOfCopies(part.holders, view); });
}

bool IsShortOfCopies(std::span<const Member> holders, const ClusterView& view) {
  return CopiesOf(holders, view).proven < view.copies() || CouldUseAnotherRack(holders, view);
}

std::vector<NodeId> LikelyHolders(const ClusterView& view, RunId run) {
  std::vector<NodeId> nodes = Rank(KeyOf(run), view.LiveNodes());
  nodes.resize(std::min(nodes.size(), kLikelyHolders));
  return nodes;
}

std::vector<unsigned> StewardedShards(const ClusterView& view, NodeId self) {
  const std::vector<NodeId> live = FitForDuty(view);
  std::vector<unsigned> shards;
  for (unsigned shard = 0; shard < RunTable::kShards; ++shard) {
    if (First(PlacementKey{shard}, live) == self) shards.push_back(shard);
  }
  return shards;
}

std::vector<NodeId> Stewards(const ClusterView& view) {
  const std::vector<NodeId> live = FitForDuty(view);
  std::set<NodeId> stewards;
  for (unsigned shard = 0; shard < RunTable::kShards && !live.empty(); ++shard) {
    stewards.insert(*First(PlacementKey{shard}, live));
  }
  return {stewards.begin(), stewards.end()};
}

std::vector<NodeId> InLineFor(unsigned shard, const ClusterView& view) {
  const std::vector<NodeId> fit = FitForDuty(view);
  std::vector<NodeId> nodes(std::min(fit.size(), kInLine));
  const auto key = std::bind_front(KeyFor, PlacementKey{shard});
  std::ranges::partial_sort_copy(fit, nodes, {}, key, key);
  return nodes;
}

RepairDuty RepairDutyOf(const ClusterView& view, NodeId self) {
  RepairDuty duty;
  std::set<NodeId> seniors;
  for (unsigned shard = 0; shard < RunTable::kShards; ++shard) {
    std::vector<NodeId> in_line = InLineFor(shard, view);
    const std::size_t place = std::ranges::find(in_line, self) - in_line.begin();
    if (place == in_line.size()) continue;
    in_line.resize(place);
    seniors.insert(in_line.begin(), in_line.end());
    if (std::ranges::all_of(in_line, [&](NodeId node) { return view.silent.contains(node); }))
      duty.shards.push_back(shard);
  }
  duty.seniors = {seniors.begin(), seniors.end()};
  return duty;
}

bool NeedsAnotherLead(const RunEntry& entry, const ClusterView& view, std::chrono::milliseconds now) {
  if (entry.stage >= RunStage::kSettled) return false;
  if (!view.IsLive(entry.lead)) return true;
  const bool little_to_lose = entry.stage == RunStage::kRecorded || entry.start_time > now - kYoungRun;
  const bool should_move = entry.status == RunStatus::kQueued ? !view.IsWilling(entry.lead.node)
                                                              : view.slow.contains(entry.lead.node) && little_to_lose;
  return should_move && view.IsWilling(PickOne(view, KeyOf(entry.id))->node);
}

bool NeedsRepair(const RunEntry& entry, const ClusterView& view, const std::set<NodeId>& lost) {
  // Its lead is securing it. And a holder that may have told a client must stay listed, so that it is asked.
  if (entry.stage == RunStage::kRecorded) return false;
  if (entry.Holders().empty()) return false;  // All of it has been given up.
  return std::ranges::any_of(entry.parts, [&](const Part& part) { return NeedsRepair(part.holders, view, lost); });
}

bool NeedsRepair(std::span<const Member> holders, const ClusterView& view, const std::set<NodeId>& lost) {
  const Copies copies = CopiesOf(holders, view);
  const auto is_going = [&](NodeId node) {
    return view.inactive.contains(node) || (lost.contains(node) && !view.live.contains(node));
  };
  const auto could_take_it = [&](const auto& live) {
    return !view.inactive.contains(live.first) && std::ranges::count(holders, live.first, &Member::node) == 0;
  };
  const auto stays_slow = [&](NodeId node) {
    // It may be the only one in its rack.
    return lost.contains(node) && view.slow.contains(node) &&
           std::ranges::count(Place(view, PlacementKey(), holders), node, &Member::node) == 0;
  };
  const auto would_be_better = [&](const auto& live) { return could_take_it(live) && view.IsWilling(live.first); };
  if (std::ranges::any_of(holders, stays_slow, &Member::node) && std::ranges::any_of(view.live, would_be_better))
    return true;
  if (copies.live == holders.size() && CouldUseAnotherRack(holders, view)) return true;
  if (copies.live == holders.size() && CouldUseAnotherHost(holders, view)) return true;
  // Places to look that are no longer needed.
  if (holders.size() > kCopies && copies.proven >= view.copies()) return true;
  const bool is_short = holders.size() < view.copies() || std::ranges::any_of(holders, is_going, &Member::node);
  return copies.proven < copies.live || (is_short && std::ranges::any_of(view.live, could_take_it));
}

bool GiveUpParts(RunEntry& entry) {
  if (entry.stage != RunStage::kSettled || entry.results() != nullptr) return false;
  entry.parts.clear();
  return true;
}

Lifetime::Lifetime(const RunEntry& entry)
    : binned(entry.binned),
      // These are by up to four clocks, of which any may have been behind.
      ended(std::max({entry.spec.submit_time, entry.start_time, entry.end_time, entry.restore_time})),
      stage(entry.stage),
      is_kept_as_ok(entry.status == RunStatus::kOk || entry.spec.excerpt),
      // Only an answer is sure to have all of its input log.
      has_files_to_expire(IsAnswer(entry.status) && std::ranges::any_of(entry.parts, &Part::is_of_passed_tasks) &&
                          !MayLackWhatAReplayNeeds(entry)),
      is_transient(IsTransientReplay(entry)) {}

bool HasExpired(const Lifetime& run, const Retention& retention, std::chrono::milliseconds now) {
  const std::chrono::seconds kept = run.is_kept_as_ok ? retention.ok : retention.not_ok;
  return run.stage == RunStage::kSettled && !run.binned && kept.count() > 0 && run.ended <= now - kept;
}

std::optional<std::chrono::milliseconds> PurgeTime(const Lifetime& run, const Retention& retention) {
  if (!run.binned || !run.binned->is_timed || retention.bin.count() == 0) return std::nullopt;
  return run.binned->time + retention.bin;
}

Due WhatIsDue(const Lifetime& run, const Retention& retention, std::chrono::milliseconds now) {
  constexpr std::chrono::hours kLifeOfTransientRun{1};  // Its command may only be paused.
  if (run.is_transient && run.stage == RunStage::kSettled && run.ended <= now - kLifeOfTransientRun) return Due::kPurge;
  if (run.binned && !run.binned->is_timed) return Due::kTiming;
  if (PurgeTime(run, retention).value_or(std::chrono::milliseconds::max()) <= now) return Due::kPurge;
  if (HasExpired(run, retention, now)) return Due::kExpiry;
  const bool are_files_old = retention.files.count() > 0 && run.ended <= now - retention.files;
  return are_files_old && run.has_files_to_expire && run.stage == RunStage::kSettled && !run.binned
             ? Due::kExpiryOfFiles
             : Due::kNothing;
}

void CarryOut(Due due, RunEntry& entry, std::chrono::milliseconds now) {
  // An excerpt is only a cache.
  if (due == Due::kPurge || (due == Due::kExpiry && entry.spec.excerpt)) {
    entry = entry.Tombstone();
  } else if (due == Due::kExpiry) {
    entry.binned = {now, /*expired=*/true};
  } else if (due == Due::kTiming) {
    entry.binned = {std::max(now, entry.binned->time), entry.binned->expired};
  } else if (due == Due::kExpiryOfFiles) {
    entry.ExpireFiles();
  }
}

bool IsDue(const Lifetime& run, const Retention& retention, std::chrono::milliseconds now) {
  return WhatIsDue(run, retention, now) != Due::kNothing;
}

bool Supersedes(const RunEntry& offered, const RunEntry& held) {
  const auto standing = [](const RunEntry& entry) {
    return std::tuple(entry.stage, IsAnswer(entry.status) && entry.stage == RunStage::kSettled, entry.version);
  };
  return standing(offered) >= standing(held);
}

bool Contradicts(const RunEntry& offered, const RunEntry& held) {
  return held.stage == RunStage::kSettled && IsAnswer(held.status) && offered.results() != nullptr &&
         !offered.HasResultsOf(held);
}

bool HasMissedRestore(const RunEntry& entry, const RunEntry& held) {
  if (held.stage != RunStage::kSettled || held.restore_time <= entry.restore_time) return false;
  return entry.stage == RunStage::kRemoved ? !held.binned : entry.binned && entry.HasResultsOf(held);
}

bool HasMissedRemoval(const RunEntry& entry, const RunEntry& held) {
  return held.stage == RunStage::kSettled && entry.stage == RunStage::kSettled && held.binned && !entry.binned &&
         entry.HasResultsOf(held) && held.restore_time >= entry.restore_time;
}

Verdict Judge(NodeId self, const RunEntry& held, const StoredEntry& current) {
  const RunEntry& entry = current.entry;
  if (HasMissedRestore(entry, held)) return Verdict::kRestore;
  if (entry.stage == RunStage::kRemoved) {
    // An etcd that has gone back to when the run was in the bin purges it, not knowing that it was taken out again.
    const bool outdated =
        entry.version <= held.version && held.stage == RunStage::kSettled && !held.binned && !IsScratchRun(held);
    return outdated ? Verdict::kRestore : Verdict::kRelease;
  }
  const bool forgotten = current.revision == 0 || (IsAnswer(held.status) && !IsAnswer(entry.status));
  if (held.stage == RunStage::kSettled && forgotten) return Verdict::kRestore;
  // The last copies of an answer are never given up for another.
  if (Contradicts(entry, held)) return entry.stage == RunStage::kSettled ? Verdict::kLeave : Verdict::kRestore;
  // No proposal is that far ahead. The entry was mended from an old copy, and may name none of the holders.
  const bool is_same_answer = held.has_settled_results() && entry.HasResultsOf(held);
  if (is_same_answer && entry.stage == RunStage::kSettled && held.version > entry.version + 1) return Verdict::kRestore;
  // `held` was proposed as that version. Until etcd has reached it, the proposal may yet succeed.
  if (entry.stage != RunStage::kSettled || entry.version < held.version) return Verdict::kLeave;
  return std::ranges::count(entry.Keepers(), self) > 0 ? Verdict::kTrim : Verdict::kRelease;
}

bool OfferCopies(NodeId self, std::span<const FileRef> pins, RunEntry& entry) {
  bool offered = false;
  for (Part& part : entry.parts) {
    if (part.is_proved() || std::ranges::count(pins, part.file) == 0) continue;
    if (std::ranges::count(part.holders, self, &Member::node) > 0) continue;
    part.holders.push_back({self, kUnproven});
    offered = true;
  }
  return offered;
}

bool IsObsolete(const LogGeneration& generation, const StoredEntry& current) {
  return current.entry.stage != RunStage::kOpen || (current.entry.log && generation < current.entry.log->generation);
}

std::chrono::seconds SubmitTime(const RunEntry& entry) {
  std::uint64_t bytes = 0;
  std::uint64_t files = 0;
  for (const Part& part : entry.parts) bytes += part.bytes(), files += part.most_files();
  const std::chrono::seconds copying(bytes / kSlowestBytesPerSecond + files / kSlowestFilesPerSecond);
  return kLeastSubmitTime + std::min<std::chrono::seconds>(copying, kLongestCopying);
}

}  // namespace tine
