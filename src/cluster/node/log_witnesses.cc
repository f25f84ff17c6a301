#include "cluster/node/log_witnesses.h"

#include <spdlog/spdlog.h>

#include "runs/run/run_id.h"

namespace tine {
namespace {

// No node hears of a log, or that a run is settled, before etcd has it.
bool HasForgotten(RunEntry in_etcd, const RunEntry& held) {
  return in_etcd.stage == RunStage::kOpen && in_etcd.era() == held.era() &&
         (held.stage == RunStage::kSettled || in_etcd.LearnOfLog(held));
}

}  // namespace

std::vector<NodeId> ChooseFirstReplicas(const Catalog& catalog, RunId run) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  Errand errand(catalog.peers);
  Failures failures;
  const auto answers = [&](NodeId node) {
    const Result<RunEntry> held = errand.Ask(node, RecallRun{.run = run, .or_unsettled = true});
    if (held || held.error().kind == ErrorKind::kNotFound) return true;
    failures[node] = held.error();
    return false;
  };
  for (std::vector<NodeId> last;;) {
    std::vector<NodeId> replicas = NodesOf(Place(*view, KeyOf(run), {}, failures));
    if (replicas.empty()) return last;
    if (std::ranges::count(replicas, catalog.peers.self()) > 0 || std::ranges::any_of(replicas, answers))
      return replicas;
    last = std::move(replicas);
  }
}

Failures TellReplicasOfName(const Catalog& catalog, const RunEntry& entry, const std::stop_token& stop) {
  const std::vector<NodeId> replicas = NodesOf(entry.log->replicas);
  Failures failures;
  NoteFailures(replicas, Errand(catalog.peers, stop).AskAll(replicas, KeepPacks{entry}), failures);
  // A vault that is full takes no progress either, and one that has the run's next lead knows more than this.
  std::erase_if(failures, [](const auto& failure) { return failure.second.kind != ErrorKind::kUnavailable; });
  return failures;
}

Result<std::vector<NodeId>> CheckEtcdKnowsLog(const Catalog& catalog, const RunEntry& entry,
                                              const std::stop_token& stop) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  std::vector<NodeId> named = entry.log ? NodesOf(entry.log->replicas) : entry.first_replicas;
  // These were chosen in the same way, and later.
  if (entry.progress) named = view->LiveFirst(std::move(named), entry.progress->holders);
  std::vector<NodeId> asked = view->LiveFirst(named, NodesOf(Place(*view, KeyOf(entry.id))));
  // The last lead is often among them, and may take seconds to not answer.
  const auto is_up = [&](NodeId node) { return view->live.contains(node) && !view->silent.contains(node); };
  if (std::ranges::any_of(named, is_up)) std::erase_if(asked, std::not_fn(is_up));

  const auto replies = Errand(catalog.peers, stop).AskAll(asked, RecallRun{.run = entry.id, .or_unsettled = true});
  bool has_heard = false;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    const Result<RunEntry>& held = replies[i];
    const bool has_answered = held || held.error().kind == ErrorKind::kNotFound;
    has_heard |= has_answered && std::ranges::count(named, asked[i]) > 0;
    // The second look is for a later lead, which may have named it since `entry` was read.
    if (!held || !HasForgotten(entry, *held) || !HasForgotten(TRY(catalog.table.Read(entry.id)).entry, *held)) continue;
    spdlog::warn("run {}: etcd has forgotten what {} knows of it", ToString(entry.id), ToString(asked[i]));
    catalog.census.EndEra(held->era());
    std::ignore = catalog.table.Read(entry.id);  // Any read opens the next.
    return Fail(ErrorKind::kCancelled, "etcd has gone back");
  }
  std::erase_if(named, [&](NodeId node) { return has_heard || view->inactive.contains(node); });
  return named;
}

Result<> ReplaceFirstReplicas(const Catalog& catalog, const RunEntry& claimed) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  const auto stays = [&](NodeId node) { return view->live.contains(node) && !view->inactive.contains(node); };
  const std::vector<NodeId> replicas = NodesOf(Place(*view, KeyOf(claimed.id)));
  if (std::ranges::all_of(claimed.first_replicas, stays) || replicas.size() < view->copies()) return {};
  TRY(catalog.table.Update(TRY(catalog.table.Read(claimed.id)), [&](RunEntry& entry) -> Result<bool> {
    entry.first_replicas = replicas;
    return entry.stage == RunStage::kOpen && entry.era() == claimed.era() && entry.epoch == claimed.epoch;
  }));
  return {};
}

}  // namespace tine
