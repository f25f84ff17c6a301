#include "cluster/node/steward.h"

#include <spdlog/spdlog.h>

#include "cluster/node/succession.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 2s;
constexpr std::chrono::seconds kLongestSweepInterval = 1min;
constexpr auto kRetryInterval = 400ms;
constexpr auto kLeastPause = 100ms;

// A run that only waits has no worker to miss its lead. In a large cluster the lease is long, and etcd begins it afresh
// with each new leader of its own.
void DoubtIfLeaseIsLong(Peers& peers, const RunEntry& entry) {
  constexpr auto kLongLease = 10s;
  if (peers.health().lease() < kLongLease || peers.health().SuspectsOverload()) return;
  Succession::Raise(peers, {.run = entry.id, .epoch = entry.epoch, .lead = entry.lead.node});
}

}  // namespace

Steward::Steward(const Catalog& catalog) : catalog_(catalog), thread_(std::bind_front(&Steward::Run, this)) {}

void Steward::Run(const std::stop_token& stop) {
  const TimeoutScale& scale = catalog_.peers.health().timeout_scale();
  for (std::chrono::milliseconds pause = 1h; Sleep(scale(kLeastPause), stop) && wakeup_.Sleep(pause, stop);) {
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    const std::vector<unsigned> shards = StewardedShards(*view, catalog_.peers.self());
    Result<> tended = shards.empty() ? Result<>() : Tend(shards, *view);
    if (tended) tended = ForgetProofsOfEarlierEras(shards);
    if (tended) tended = SweepIfDue(shards, stop);
    if (!tended) spdlog::warn("cannot look after runs: {}", tended.error().message);
    // With no shard there is nothing to do until the view changes.
    pause = shards.empty() ? std::chrono::milliseconds(1h) : scale(tended ? kRoundInterval : kRetryInterval);
  }
}

Result<> Steward::Tend(std::span<const unsigned> shards, const ClusterView& view) {
  std::optional<Result<Census>> census;
  const std::vector<StoredEntry> unsettled = TRY(catalog_.table.List(shards, RunTable::Scope::kUnsettled));
  reminders_.TellFormerLeads(shards, unsettled);
  std::map<RunId, Member> leaderless;
  for (const StoredEntry& stored : unsettled) {
    if (catalog_.census.IsInDoubt(stored.entry)) {
      if (!census) census = catalog_.census.ReadComplete();
      if (*census) TRY(Resolve(stored, **census));
      continue;
    }
    if (NeedsAnotherLead(stored.entry, view, WallClock())) {
      const Member lead = leaderless[stored.entry.id] = stored.entry.lead;
      // One that is back may take up its run at once, however many others are to be written first.
      if (view.live.contains(lead.node) && !view.IsLive(lead)) reminders_.RemindIfDue(stored);
      continue;
    }
    reminders_.RemindIfDue(stored);
    if (view.silent.contains(stored.entry.lead.node)) DoubtIfLeaseIsLong(catalog_.peers, stored.entry);
  }
  return Reassign(std::move(leaderless), view);
}

Result<> Steward::Resolve(const StoredEntry& stored, const Census& census) {
  const StoredEntry after = TRY(catalog_.table.Update(stored, [&](RunEntry& entry) -> Result<bool> {
    if (!catalog_.census.IsInDoubt(entry) || census.era != catalog_.census.era()) return false;
    ResolveDoubt(entry, census);
    if (entry.stage == RunStage::kSettled) entry.end_time = WallClock();
    return true;
  }));
  if (after.entry.status == RunStatus::kAborted)
    spdlog::warn("run {}: {}", ToString(after.entry.id), after.entry.reason);
  return {};
}

// Every holder has put back what it keeps. So a run that is left in an earlier era is kept by none that it names.
Result<> Steward::ForgetProofsOfEarlierEras(std::span<const unsigned> shards) {
  const etcd::Era era = catalog_.census.era();
  const auto is_new = [&](unsigned shard) { return checked_in_[shard] != era; };
  if (catalog_.census.is_first_era() || std::ranges::none_of(shards, is_new)) return {};
  if (const Result<Census> census = catalog_.census.ReadComplete(); !census || census->era != era) return {};
  const auto is_stale = [&](const RunEntry& entry) {
    const auto has_proof = [](const Part& part) {
      return std::ranges::any_of(part.holders, [](const Member& holder) { return holder.incarnation != kUnproven; });
    };
    return entry.stage == RunStage::kSettled && entry.era() < era && std::ranges::any_of(entry.parts, has_proof);
  };
  std::vector<RunId> runs;
  for (const unsigned shard : shards) {
    const auto found = catalog_.indexer.Of(shard)->Search({RunQuery::ProvedBefore{era}}, *catalog_.peers.view());
    if (!found) return {};  // It is still being listed.
    std::ranges::copy(found->runs, std::back_inserter(runs));
  }
  for (const StoredEntry& stored : TRY(catalog_.table.Read(runs))) {
    if (!is_stale(stored.entry)) continue;
    TRY(catalog_.table.Update(stored, [&](RunEntry& entry) -> Result<bool> {
      if (!is_stale(entry)) return false;
      entry.ForgetProofs();
      return true;
    }));
    spdlog::warn("run {}: no node has put it back; if it had been purged, remove it again", ToString(stored.entry.id));
    catalog_.AskForRepair();
  }
  for (const unsigned shard : shards) checked_in_[shard] = era;
  return {};
}

// Many in each write, since after a power cut they are all due, and etcd is at its slowest.
Result<> Steward::Reassign(std::map<RunId, Member> leads, const ClusterView& view) {
  constexpr std::size_t kRunsAtOnce = 32;
  while (!leads.empty()) {
    std::map<RunId, Member> earlier;
    std::vector<RunId> runs;
    while (!leads.empty() && runs.size() < kRunsAtOnce) {
      runs.push_back(earlier.insert(leads.extract(leads.begin())).position->first);
    }
    const auto give_lead = [&](const StoredEntry& read) -> Result<std::optional<RunEntry>> {
      RunEntry entry = read.entry;
      const Member lead = earlier.at(entry.id);
      if (read.revision == 0 || entry.lead != lead || catalog_.census.IsInDoubt(entry) ||
          !NeedsAnotherLead(entry, view, WallClock())) {
        return std::nullopt;
      }
      // A node that is back keeps its runs: if it was only cut off, it may still be computing them.
      const bool is_back = view.live.contains(lead.node) && !view.IsLive(lead);
      entry.lead = is_back ? Member{lead.node, view.live.at(lead.node)} : *PickOne(view, KeyOf(entry.id));
      ++entry.version;
      return entry;
    };
    TRY(catalog_.table.UpdateAll(runs, give_lead));
    for (const StoredEntry& after : TRY(catalog_.table.Read(runs))) {
      const Member lead = earlier.at(after.entry.id);
      if (after.revision != 0 && after.entry.lead != lead) Announce(after, lead.node);
    }
  }
  return {};
}

void Steward::Announce(const StoredEntry& reassigned, NodeId earlier) {
  const RunEntry& entry = reassigned.entry;
  if (entry.lead.node == earlier) {
    spdlog::info("run {}: {} is back, and keeps it", ToString(entry.id), ToString(earlier));
  } else {
    spdlog::info("run {}: {} leads it after {}", ToString(entry.id), ToString(entry.lead.node), ToString(earlier));
    catalog_.peers.Tell({&earlier, 1}, TellLead{reassigned});
  }
  catalog_.TellLeadOf(reassigned);
}

Result<> Steward::SweepIfDue(std::span<const unsigned> shards, const std::stop_token& stop) {
  const Retention retention = catalog_.bin.retention();
  std::chrono::seconds interval = kLongestSweepInterval;
  for (const std::chrono::seconds kept : {retention.ok, retention.not_ok, retention.bin, retention.files}) {
    if (kept > 0s) interval = std::min(interval, kept / 10);
  }
  if (std::ranges::equal(shards, swept_shards_) && !Passed(last_sweep_ + interval)) return {};
  last_sweep_ = After(0s);
  swept_shards_.assign(shards.begin(), shards.end());
  return catalog_.bin.Sweep(shards, catalog_.indexer, catalog_.census, stop);
}

}  // namespace tine
