#include "cluster/node/catalog.h"

#include "cluster/catalog/proposal.h"
#include "cluster/catalog/transfer.h"

namespace tine {
namespace {

Result<> Perform(const Proposal::AskToKeep& ask, Proposal& proposal, Courier& courier) {
  auto replies = courier.AskAll(ask.nodes, KeepRun{proposal.entry(), ask.credited, proposal.left_parts()});
  for (std::size_t i = 0; i < replies.size(); ++i) {
    if (!replies[i] && replies[i].error().kind == ErrorKind::kCancelled) return std::unexpected(replies[i].error());
    if (replies[i]) proposal.OnAnswer(ask.nodes[i], *std::move(replies[i]));
    if (!replies[i]) proposal.OnFailure(ask.nodes[i], replies[i].error());
  }
  return {};
}

Result<> Perform(const Proposal::Copy& copy, Proposal& proposal, Courier& courier, BlobSource& source) {
  const Result<Failures> failures = PushFiles(courier, copy.nodes, copy.files, source);
  if (!failures && failures.error().kind != ErrorKind::kUnavailable) {
    return Fail(ErrorKind::kNotFound, "one of the run's files is lost: {}", failures.error().message);
  }
  for (const auto& [node, error] : TRY(failures)) proposal.OnFailure(node, error);
  return {};
}

BlobSource* FirstSource(const Catalog& catalog, Catalog::Sources from) {
  return from == Catalog::Sources::kOwnVaultFirst ? &catalog.vault : nullptr;
}

Result<RunEntry> CarryOut(const Catalog& catalog, Proposal proposal, BlobSource* first_source,
                          const std::stop_token& stop, std::span<const NodeId> more_sources = {}) {
  Errand errand(catalog.peers, stop);
  const std::vector<NodeId> first_holders = proposal.entry().Holders();
  while (!stop.stop_requested()) {
    const Proposal::Step step = TRY(proposal.Next(*catalog.peers.view()));
    if (const auto* ask = std::get_if<Proposal::AskToKeep>(&step)) {
      TRY(Perform(*ask, proposal, errand));
    } else if (const auto* copy = std::get_if<Proposal::Copy>(&step)) {
      const std::shared_ptr<const ClusterView> view = catalog.peers.view();
      std::vector<NodeId> sources = view->LiveFirst(first_holders, proposal.entry().Holders());
      sources = view->LiveFirst(std::move(sources), more_sources);
      // Or a file that went with them would never be known to be lost.
      std::erase_if(sources, [&](NodeId node) { return view->removed.contains(node); });
      RemoteBlobs source(errand, std::move(sources), first_source);
      TRY(Perform(*copy, proposal, errand, source));
    } else {
      return proposal.entry();
    }
  }
  return Fail(ErrorKind::kCancelled, "stopped");
}

}  // namespace

Result<> Catalog::Secure(RunEntry& entry, Sources from, const std::stop_token& stop, const Failures& failures,
                         std::span<const NodeId> more_sources) const {
  const bool is_abort = entry.stage == RunStage::kRecorded && !IsAnswer(entry.status);
  Proposal proposal = is_abort ? Proposal::ForOutputs(entry) : Proposal(entry);
  for (const auto& [node, error] : failures) proposal.OnFailure(node, error);
  entry = TRY(CarryOut(*this, std::move(proposal), FirstSource(*this, from), stop, more_sources));
  entry.has_lost_part = false;
  return {};
}

Result<> Catalog::SecureUploads(RunEntry& entry, BlobSource& lists, std::span<const NodeId> uploaded_to) const {
  entry = TRY(CarryOut(*this, Proposal(entry), &lists, {}, uploaded_to));
  entry.has_lost_part = false;
  return {};
}

Result<> Catalog::SecureAsSettled(RunEntry& entry, Sources from, const std::stop_token& stop) const {
  // Its retention runs from now, and the client and the lead may share a clock that is behind. So others are asked, and
  // beforehand: a holder's copy may be put back in place of etcd's.
  std::chrono::milliseconds now = WallClock();
  std::set<NodeId> heard;
  const auto read_clocks = [&](std::vector<NodeId> nodes) {
    std::erase_if(nodes, [&](NodeId node) { return heard.contains(node); });
    if (nodes.empty()) return;
    const auto clocks = Errand(peers, stop).AskAll(nodes, ReadClock());
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (clocks[i]) now = std::max(now, clocks[i]->now), heard.insert(nodes[i]);
    }
  };
  const auto holders = [&] { return entry.results() ? entry.results()->holders : std::vector<Member>(); };
  read_clocks(NodesOf(Place(*peers.view(), KeyOf(entry.id), holders())));
  entry = TRY(CarryOut(*this, Proposal::ForSettling(entry, now), FirstSource(*this, from), stop));
  read_clocks(NodesOf(holders()));  // Any that have just taken the place of another.
  entry.end_time = now;
  return {};
}

Catalog::Copies Catalog::RecallFromAll(RunId run) const {
  // Many more new connections at once would make their nodes seem silent.
  constexpr std::size_t kNodesAskedAtOnce = 32;
  const std::shared_ptr<const ClusterView> view = peers.view();
  std::vector<NodeId> nodes;
  for (std::uint32_t id = 0; id < view->hosts.size(); ++id) {
    if (!view->removed.contains(NodeId{id})) nodes.push_back(NodeId{id});
  }
  Copies copies;
  for (std::span<const NodeId> rest = nodes; !rest.empty();) {
    const std::span<const NodeId> some = rest.first(std::min(rest.size(), kNodesAskedAtOnce));
    rest = rest.subspan(some.size());
    auto replies = Errand(peers).AskAll(some, RecallRun{run});
    for (std::size_t i = 0; i < some.size(); ++i) {
      if (replies[i]) copies.settled.push_back(*std::move(replies[i]));
      if (!replies[i] && replies[i].error().kind != ErrorKind::kNotFound) copies.unheard.push_back(some[i]);
    }
  }
  return copies;
}

void Catalog::AskForRepair() const { peers.Tell(Stewards(*peers.view()), RepairSoon()); }

void Catalog::TellLeadOf(const StoredEntry& stored) const {
  peers.Tell({&stored.entry.lead.node, 1}, TellLead{stored});
}

Result<std::vector<NodeId>> Catalog::FindHolders(RunId run) const {
  const RunEntry entry = TRY(table.Read(run)).entry;
  std::vector<NodeId> holders = entry.Holders();
  // They have the files of its cancelled tests.
  for (const NodeId node : entry.progress.value_or(ProgressPlace()).holders) {
    if (std::ranges::count(holders, node) == 0) holders.push_back(node);
  }
  return holders;
}

}  // namespace tine
