#include "node/steward.h"

#include <spdlog/spdlog.h>

#include "run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 2s;
constexpr auto kLeastPause = 100ms;
constexpr auto kFullRoundInterval = 60s;
// After its lease has run out, a node has this long to come back before its copies are made elsewhere.
constexpr auto kAbsenceGrace = 3s;
// Runs that were being settled when a node went show up a little later.
constexpr auto kVigilance = kAbsenceGrace + 10s;

constexpr auto kPauseAfterFailedRepair = 10s;
constexpr std::size_t kRepairThreads = 4;
constexpr std::size_t kMaxQueuedRepairs = 1024;

}  // namespace

Steward::Steward(const Catalog& catalog)
    : catalog_(catalog), repairs_(kRepairThreads, kMaxQueuedRepairs), thread_(std::bind_front(&Steward::Run, this)) {}

Steward::~Steward() { stop_repairs_.request_stop(); }

void Steward::Run(const std::stop_token& stop) {
  std::vector<unsigned> shards;
  // With no shard there is nothing to do until the view changes.
  while (Sleep(kLeastPause, stop) && wakeup_.Sleep(shards.empty() ? std::chrono::seconds(1h) : kRoundInterval, stop)) {
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    const Deadline now = After(0s);
    TrackAbsences(*view, now);
    shards = StewardedShards(*view, catalog_.peers.self());
    if (shards.empty()) continue;
    {
      const std::lock_guard lock(mutex_);
      std::erase_if(repair_not_before_, [&](const auto& repair) { return repair.second <= now; });
    }
    Result<> tended = TendUnsettled(shards, *view);
    if (tended && now >= next_full_round_) tended = TendSettled(shards, *view);
    if (!tended) spdlog::warn("cannot look after runs: {}", tended.error().message);
  }
}

void Steward::TrackAbsences(const ClusterView& view, Deadline now) {
  if (std::exchange(last_live_, view.live) != view.live) {
    vigilant_until_ = now + kVigilance;
    next_full_round_ = std::min(next_full_round_, now + kRoundInterval);
  }
  lost_.clear();
  for (std::uint32_t id = 0; id < view.hosts.size(); ++id) {
    const NodeId node{id};
    if (view.live.contains(node)) {
      absent_since_.erase(node);
    } else if (now - absent_since_.try_emplace(node, now).first->second >= kAbsenceGrace) {
      lost_.insert(node);
    }
  }
}

Result<> Steward::TendUnsettled(std::span<const unsigned> shards, const ClusterView& view) {
  for (const StoredEntry& stored : TRY(catalog_.table.List(shards, RunTable::Scope::kUnsettled))) {
    if (!view.IsLive(stored.entry.lead)) {
      TRY(Reassign(stored, view));
      continue;
    }
    catalog_.TellLeadOf(stored);
    StartRepair(stored, view);
  }
  return {};
}

Result<> Steward::Reassign(const StoredEntry& stored, const ClusterView& view) {
  const Member earlier = stored.entry.lead;
  const auto same_node = view.live.find(earlier.node);
  // A node that is back keeps its runs: if it was only cut off, it may still be computing them.
  const Member next =
      same_node != view.live.end() ? Member{earlier.node, same_node->second} : *PickOne(view, KeyOf(stored.entry.id));
  const StoredEntry after = TRY(catalog_.table.Update(stored, [&](RunEntry& entry) -> Result<bool> {
    return entry.stage < RunStage::kSettled && std::exchange(entry.lead, next) == earlier;
  }));
  spdlog::info("run {}: {} leads it after {}", ToString(after.entry.id), ToString(after.entry.lead.node),
               ToString(earlier.node));
  catalog_.TellLeadOf(after);
  catalog_.peers.Tell({&earlier.node, 1}, TellLead{after});
  return {};
}

Result<> Steward::TendSettled(std::span<const unsigned> shards, const ClusterView& view) {
  bool sound = true;
  for (const StoredEntry& stored : TRY(catalog_.table.List(shards, RunTable::Scope::kAll))) {
    if (stored.entry.stage == RunStage::kSettled && StartRepair(stored, view)) sound = false;
  }
  next_full_round_ = After(sound && Passed(vigilant_until_) ? kFullRoundInterval : kRoundInterval);
  return {};
}

bool Steward::StartRepair(const StoredEntry& stored, const ClusterView& view) {
  if (!NeedsRepair(stored.entry, view, lost_)) return false;
  const RunId run = stored.entry.id;
  const std::lock_guard lock(mutex_);
  if (repair_not_before_.contains(run)) return true;
  const bool posted = repairs_.Post([this, stored, run, lost = lost_] {
    const Result<> repaired = Repair(stored, lost);
    if (repaired) spdlog::info("run {}: repaired", ToString(run));
    if (!repaired) spdlog::warn("run {}: cannot repair it: {}", ToString(run), repaired.error().message);
    const std::lock_guard done(mutex_);
    repair_not_before_[run] = After(repaired ? 0s : kPauseAfterFailedRepair);
  });
  if (posted) repair_not_before_[run] = Deadline::max();
  return true;
}

Result<> Steward::Repair(const StoredEntry& stored, const std::set<NodeId>& lost) {
  TRY(catalog_.table.Update(stored, [&](RunEntry& entry) -> Result<bool> {
    if (!NeedsRepair(entry, *catalog_.peers.view(), lost)) return false;
    const std::vector<Part> before = entry.parts;
    const Result<> secured = catalog_.Secure(entry, stop_repairs_.get_token());
    if (!secured && secured.error().kind == ErrorKind::kAbort && GiveUpParts(entry)) return true;
    TRY(secured);
    if (entry.parts == before) return Fail(ErrorKind::kUnavailable, "no other node can take a copy");
    return true;
  }));
  catalog_.peers.Tell(stored.entry.Holders(), ReviewRun{stored.entry.id});
  return {};
}

}  // namespace tine
