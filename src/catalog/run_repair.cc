#include "catalog/run_repair.h"

#include "base/check.h"
#include "catalog/upkeep.h"

namespace tine {
namespace {

// Each choice replaces a node that failed or declined. Without a limit, a run would try every full disk in the cluster.
constexpr unsigned kMostChoices = 12;

RunEntry NextVersion(RunEntry entry) {
  ++entry.version;
  return entry;
}

}  // namespace

RunRepair::RunRepair(StoredEntry before)
    : before_(std::move(before)), proposal_(Proposal::ForRepair(NextVersion(before_.entry))) {}

void RunRepair::Step(const ClusterView& view) {
  const std::vector<Part> earlier = proposal_.entry().parts;
  const Result<Proposal::Step> step = proposal_.Next(view);
  CHECK(step && !std::holds_alternative<Proposal::Copy>(*step));
  choices_ += proposal_.entry().parts != earlier;
  secured_ = std::holds_alternative<Proposal::Secured>(*step);
  wanted_.clear();
  if (!secured_ && choices_ <= kMostChoices) {
    const auto& ask = std::get<Proposal::AskToKeep>(*step);
    wanted_.insert(ask.nodes.begin(), ask.nodes.end());
    credited_ = ask.credited;
  }
}

MendRuns::Run RunRepair::Ask(NodeId node) {
  CHECK(Wants(node));
  asked_[node] = choices_;
  return {proposal_.entry(), before_.entry.Holders(), proposal_.MayDecline(node), proposal_.left_parts(), credited_};
}

void RunRepair::OnReply(NodeId node, const MendRuns::Outcome& outcome) {
  const auto asked = asked_.extract(node);
  CHECK(asked);
  if (std::holds_alternative<Done>(outcome)) {
    // What it kept for an earlier choice may be another share, and its copy of the entry names the wrong holders.
    if (asked.mapped() == choices_) proposal_.OnAnswer(node, {});
  } else if (std::holds_alternative<MendRuns::Declined>(outcome)) {
    proposal_.OnDeclined(node);
  } else if (const Error* error = std::get_if<Error>(&outcome)) {
    trouble_ = error->message;
    proposal_.OnFailure(node, *error);
  } else {
    const auto& [part, cause] = std::get<MendRuns::Unobtainable>(outcome);
    trouble_ = cause.message;
    file_lost_ |= cause.kind == ErrorKind::kNotFound;
    proposal_.OnUnobtainable(node, part, cause);
  }
}

std::optional<RunEntry> RunRepair::Outcome() const {
  RunEntry entry = proposal_.entry();
  if (secured_ && entry.parts != before_.entry.parts) return entry;
  entry.parts = before_.entry.parts;
  if (file_lost_ && GiveUpParts(entry)) return entry;
  return std::nullopt;
}

std::vector<NodeId> Relieved(const RunEntry& before, const RunEntry& after) {
  if (before.parts.size() != after.parts.size()) return before.Holders();
  std::set<NodeId> nodes;
  for (std::size_t i = 0; i < before.parts.size(); ++i) {
    for (const NodeId node : NodesOf(before.parts[i].holders)) {
      if (std::ranges::count(after.parts[i].holders, node, &Member::node) == 0) nodes.insert(node);
    }
  }
  return {nodes.begin(), nodes.end()};
}

}  // namespace tine
