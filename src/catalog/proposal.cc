#include "catalog/proposal.h"

namespace tine {
namespace {

// A node can say what else it lacks only once it has the record, or a damaged file's index. One that needs more turns
// than this is losing what it is given.
constexpr unsigned kMaxCopiesPerNode = 8;

}  // namespace

Result<Proposal::Step> Proposal::Next(const ClusterView& view) {
  if (!lacking_.empty()) {
    Copy copy{.files = lacking_.begin()->second};
    for (const auto& [node, files] : lacking_) {
      if (files == copy.files) copy.nodes.push_back(node);
    }
    for (const NodeId node : copy.nodes) lacking_.erase(node);
    return copy;
  }
  TRY(ChooseHolders(view));
  AskToKeep ask{entry_.Holders()};
  std::erase_if(ask.nodes, [&](NodeId node) { return kept_.contains(node); });
  if (ask.nodes.empty()) return Secured();
  return ask;
}

void Proposal::OnAnswer(NodeId node, std::vector<FileRef> lacking) {
  if (lacking.empty()) {
    kept_.insert(node);
  } else if (++copies_made_[node] > kMaxCopiesPerNode) {
    OnFailure(node, {ErrorKind::kUnavailable, ToString(node) + " does not keep what it is sent; check its disk"});
  } else {
    lacking_[node] = std::move(lacking);
  }
}

void Proposal::OnFailure(NodeId node, Error error) { failures_.insert_or_assign(node, std::move(error)); }

Result<> Proposal::ChooseHolders(const ClusterView& view) {
  for (Part& part : entry_.parts) {
    const PlacementKey key = part.is_results ? KeyOf(entry_.id) : KeyOf(part.file);
    std::vector<Member> holders = Place(view, key, part.holders, failures_);
    if (holders.size() < view.copies()) {
      Error shortage = ExplainShortage(view, failures_);
      const bool doomed = shortage.kind == ErrorKind::kAbort && entry_.status == RunStatus::kQueued;
      if (holders.empty() || IsAnswer(entry_.status) || doomed) return std::unexpected(std::move(shortage));
    }
    if (holders == part.holders) continue;
    part.holders = std::move(holders);
    kept_.clear();
  }
  return {};
}

}  // namespace tine
