#include "node/catalog.h"

#include "catalog/proposal.h"
#include "catalog/transfer.h"

namespace tine {
namespace {

Result<> Perform(const Proposal::AskToKeep& ask, Proposal& proposal, Courier& courier) {
  auto replies = courier.AskAll(ask.nodes, KeepRun{proposal.entry()});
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

}  // namespace

Result<> Catalog::Secure(RunEntry& entry, Sources from, const std::stop_token& stop, const Failures& failures) const {
  Errand errand(peers, stop);
  Proposal proposal(entry);
  for (const auto& [node, error] : failures) proposal.OnFailure(node, error);
  while (!stop.stop_requested()) {
    const Proposal::Step step = TRY(proposal.Next(*peers.view()));
    if (const auto* ask = std::get_if<Proposal::AskToKeep>(&step)) {
      TRY(Perform(*ask, proposal, errand));
    } else if (const auto* copy = std::get_if<Proposal::Copy>(&step)) {
      const std::shared_ptr<const ClusterView> view = peers.view();
      std::vector<NodeId> sources = view->LiveFirst(entry.Holders(), proposal.entry().Holders());
      // Or a file that went with them would never be known to be lost.
      std::erase_if(sources, [&](NodeId node) { return view->removed.contains(node); });
      RemoteBlobs source(errand, std::move(sources), from == Sources::kOwnVaultFirst ? &vault : nullptr);
      TRY(Perform(*copy, proposal, errand, source));
    } else {
      entry = proposal.entry();
      return {};
    }
  }
  return Fail(ErrorKind::kCancelled, "stopped");
}

Result<> Catalog::SecureAsSettled(RunEntry& entry, Sources from, const std::stop_token& stop) const {
  if (IsUnconfirmed(entry)) TRY(Secure(entry, from, stop));
  entry.MarkSettled(WallClock());
  return Secure(entry, from, stop);
}

void Catalog::AskForRepair() const { peers.Tell(Stewards(*peers.view()), RepairSoon()); }

void Catalog::TellLeadOf(const StoredEntry& stored) const {
  peers.Tell({&stored.entry.lead.node, 1}, TellLead{stored});
}

}  // namespace tine
