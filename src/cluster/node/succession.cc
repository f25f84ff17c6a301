#include "cluster/node/succession.h"

#include <spdlog/spdlog.h>

#include "runs/run/run_id.h"

namespace tine {
namespace {

// The lead of a run on very many nodes may be only swamped.
constexpr std::chrono::milliseconds kGracePerNode{4};
// Where more nodes than this share a host, the lead's share of it is too little for silence to mean anything.
constexpr std::ptrdiff_t kMostNodesOnHost = 64;
constexpr std::chrono::milliseconds kLongestRefusal{400};  // Of a connection, by a host whose node has ended.
constexpr std::size_t kThreads = 8;
constexpr std::size_t kMaxQueued = 256;
// A run that has had more leads than this may be in a cluster where everybody is slow to answer. So its
// lead is replaced only for a refused connection, or a lost lease.
constexpr Epoch kLastHastyEpoch{3};

bool IsOnCrowdedHost(const ClusterView& view, NodeId lead) {
  return std::to_underlying(lead) < view.hosts.size() &&
         std::ranges::count(view.hosts, view.hosts[std::to_underlying(lead)]) > kMostNodesOnHost;
}

}  // namespace

Succession::Succession(const Catalog& catalog, Leads& leads)
    : catalog_(catalog), leads_(leads), workers_(kThreads, kMaxQueued) {}

Succession::~Succession() { stop_.request_stop(); }

void Succession::Raise(Peers& peers, const DoubtLead& doubt) {
  peers.health().Suspect(doubt.lead);
  if (const NodeId self = peers.self(); !peers.view()->live.contains(doubt.lead)) peers.Tell({&self, 1}, doubt);
  std::vector<NodeId> others = peers.view()->LiveNodes();
  std::erase_if(others, [&](NodeId node) { return node == peers.self() || node == doubt.lead; });
  if (others.empty()) return;
  peers.Tell({peers.view()->LiveFirst(Rank(KeyOf(doubt.run), std::move(others))).data(), 1}, doubt);
}

void Succession::Consider(const DoubtLead& doubt) {
  const std::lock_guard lock(mutex_);
  if (considering_.contains(doubt.run)) return;
  const bool posted = workers_.Post([this, doubt] {
    // If it fails, the doubt is raised again.
    std::ignore = doubt.cannot_write ? TakeOver(doubt) : TakeOverIfSilent(doubt);
    const std::lock_guard done(mutex_);
    considering_.erase(doubt.run);
  });
  if (posted) considering_.insert(doubt.run);
}

// A lead that reaches a worker, but neither etcd nor the run's steward, would go on for ever after it was replaced.
Result<> Succession::BringUpToDate(const DoubtLead& doubt) {
  const StoredEntry current = TRY(catalog_.table.Read(doubt.run));
  if (current.revision != 0) catalog_.peers.Tell({&doubt.lead, 1}, TellLead{current});
  return {};
}

Result<> Succession::TakeOverIfSilent(const DoubtLead& doubt) {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  Errand errand(catalog_.peers, stop_.get_token());
  if (errand.Ask(doubt.lead, Ping())) return view->live.contains(doubt.lead) ? Result<>() : BringUpToDate(doubt);
  if (!Sleep(kGracePerNode * view->live.size(), stop_.get_token())) return {};
  const Deadline refused_by = After(kLongestRefusal);
  if (errand.Ask(doubt.lead, Ping()) || stop_.stop_requested()) return {};
  const bool refused = !Passed(refused_by) && !catalog_.peers.view()->silent.contains(doubt.lead);
  const bool awaits_lease = doubt.epoch > kLastHastyEpoch && view->live.contains(doubt.lead);
  if (!refused && (awaits_lease || IsOnCrowdedHost(*view, doubt.lead))) return {};
  return TakeOver(doubt);
}

Result<> Succession::TakeOver(const DoubtLead& doubt) {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const auto self = view->live.find(catalog_.peers.self());
  const StoredEntry before = TRY(catalog_.table.Read(doubt.run));
  if (self == view->live.end() || before.revision == 0) return {};
  const StoredEntry after = TRY(catalog_.table.Update(before, [&](RunEntry& entry) -> Result<bool> {
    if (entry.stage >= RunStage::kSettled || entry.epoch != doubt.epoch || entry.lead.node != doubt.lead) return false;
    entry.lead = {self->first, self->second};
    return true;
  }));
  if (after.revision == before.revision || after.entry.lead.node != self->first) return {};
  spdlog::info("run {}: {} leads it after {}, which {}", ToString(doubt.run), ToString(self->first),
               ToString(doubt.lead), doubt.cannot_write ? "cannot write to etcd" : "does not answer");
  leads_.Learn(after);
  catalog_.peers.Tell({&doubt.lead, 1}, TellLead{after});
  return {};
}

}  // namespace tine
