#include "cluster/node/succession.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

// A lead must be silent for this part of a lease. A large cluster's lease is longer, and its leads have more to answer.
constexpr int kSilencesPerLease = 5;
// Where more nodes than this share a host, the lead's share of it is too little for silence to mean anything.
constexpr std::ptrdiff_t kMostNodesOnHost = 64;
constexpr std::size_t kThreads = 8;
constexpr std::size_t kMaxQueued = 256;
// A run that has had more leads than this may be in a cluster where everybody is slow to answer. So its
// lead is replaced only for a refused connection, or a lost lease.
constexpr Epoch kLastHastyEpoch{3};

bool IsOnCrowdedHost(const ClusterView& view, NodeId lead) {
  return std::to_underlying(lead) < view.hosts.size() &&
         std::ranges::count(view.hosts, view.hosts[std::to_underlying(lead)]) > kMostNodesOnHost;
}

bool Refuses(health::Monitor& health, NodeId node, const std::stop_token& stop) {
  struct Reply {
    Wakeup came;
    std::atomic<bool> refuses = false;
  };
  const auto reply = std::make_shared<Reply>();
  health.CheckRefuses(node, [reply](bool refuses) {
    reply->refuses = refuses;
    reply->came.Ring();
  });
  return reply->came.Sleep(health.lease(), stop) && reply->refuses;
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
  health::Monitor& health = catalog_.peers.health();
  const Deadline asked = After(std::chrono::seconds(0));
  if (errand.Ask(doubt.lead, Ping())) return view->live.contains(doubt.lead) ? Result<>() : BringUpToDate(doubt);
  const bool is_silent = catalog_.peers.view()->silent.contains(doubt.lead);
  if (!is_silent && Refuses(health, doubt.lead, stop_.get_token())) return TakeOver(doubt);
  const Deadline long_enough = asked + health.timeout_scale()(health.lease() / kSilencesPerLease);
  if (!Sleep(long_enough - After(std::chrono::seconds(0)), stop_.get_token())) return {};
  if (errand.Ask(doubt.lead, Ping()) || stop_.stop_requested()) return {};
  const bool awaits_lease =
      (doubt.epoch > kLastHastyEpoch || health.SuspectsOverload() || IsOnCrowdedHost(*view, doubt.lead)) &&
      view->live.contains(doubt.lead);
  return awaits_lease ? Result<>() : TakeOver(doubt);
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
