#include "node/catalog.h"

#include "catalog/proposal.h"
#include "catalog/transfer.h"

namespace tine {
namespace {

Result<> Perform(const Proposal::AskToKeep& ask, Proposal& proposal, Courier& courier) {
  auto replies = courier.AskAll(ask.nodes, KeepRun{proposal.entry(), ask.credited});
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

Result<RunEntry> CarryOut(const Catalog& catalog, Proposal proposal, Catalog::Sources from,
                          const std::stop_token& stop) {
  Errand errand(catalog.peers, stop);
  const std::vector<NodeId> first_holders = proposal.entry().Holders();
  Vault* const own_vault = from == Catalog::Sources::kOwnVaultFirst ? &catalog.vault : nullptr;
  while (!stop.stop_requested()) {
    const Proposal::Step step = TRY(proposal.Next(*catalog.peers.view()));
    if (const auto* ask = std::get_if<Proposal::AskToKeep>(&step)) {
      TRY(Perform(*ask, proposal, errand));
    } else if (const auto* copy = std::get_if<Proposal::Copy>(&step)) {
      const std::shared_ptr<const ClusterView> view = catalog.peers.view();
      std::vector<NodeId> sources = view->LiveFirst(first_holders, proposal.entry().Holders());
      // Or a file that went with them would never be known to be lost.
      std::erase_if(sources, [&](NodeId node) { return view->removed.contains(node); });
      RemoteBlobs source(errand, std::move(sources), own_vault);
      TRY(Perform(*copy, proposal, errand, source));
    } else {
      return proposal.entry();
    }
  }
  return Fail(ErrorKind::kCancelled, "stopped");
}

}  // namespace

Result<> Catalog::Secure(RunEntry& entry, Sources from, const std::stop_token& stop, const Failures& failures) const {
  Proposal proposal(entry);
  for (const auto& [node, error] : failures) proposal.OnFailure(node, error);
  entry = TRY(CarryOut(*this, std::move(proposal), from, stop));
  entry.has_lost_part = false;
  return {};
}

Result<> Catalog::SecureAsSettled(RunEntry& entry, Sources from, const std::stop_token& stop) const {
  entry = TRY(CarryOut(*this, Proposal::ForSettling(entry, WallClock()), from, stop));
  // Its retention runs from now, and the client and the lead may share a clock that is behind. These have just
  // answered.
  const Part* results = entry.results();
  for (const auto& clock :
       Errand(peers, stop).AskAll(results ? NodesOf(results->holders) : entry.Holders(), ReadClock())) {
    if (clock) entry.end_time = std::max(entry.end_time, clock->now);
  }
  return {};
}

void Catalog::AskForRepair() const { peers.Tell(Stewards(*peers.view()), RepairSoon()); }

void Catalog::TellLeadOf(const StoredEntry& stored) const {
  peers.Tell({&stored.entry.lead.node, 1}, TellLead{stored});
}

}  // namespace tine
