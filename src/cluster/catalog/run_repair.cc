#include "cluster/catalog/run_repair.h"

#include "base/check.h"
#include "cluster/catalog/upkeep.h"

namespace tine {
namespace {

// Besides one for each node that fails or declines: the next attempt would only ask the same nodes again.
constexpr unsigned kMostChoices = 12;
// It may take two nodes to show that a part must be left. Any number of parts may be, and the rest are still repaired.
constexpr unsigned kChoicesPerLeftPart = 2;

RunEntry NextVersion(RunEntry entry) {
  ++entry.version;
  return entry;
}

bool Lists(const Part& part, NodeId node) { return std::ranges::count(part.holders, node, &Member::node) > 0; }

// What `node` is to keep until etcd has the entry. It may show that to a client, and the other newcomers may never get
// their copies. So they come last, as places to look, after those that they would relieve.
std::vector<Member> HoldersSoFar(const Part& before, const Part& proposed, NodeId node) {
  std::vector<Member> holders;
  std::vector<Member> newcomers;
  for (const Member& holder : proposed.holders) {
    if (holder.node == node || Lists(before, holder.node)) {
      holders.push_back(holder);
    } else {
      newcomers.push_back({holder.node, kUnproven});
    }
  }
  for (const Member& leaver : before.holders) {
    if (holders.size() < proposed.holders.size() && !Lists(proposed, leaver.node)) holders.push_back(leaver);
  }
  // Among the first three they would be taken for copies.
  if (holders.size() >= kCopies) holders.insert(holders.end(), newcomers.begin(), newcomers.end());
  return holders;
}

// Whether `after` gives the node a part that it does not hold.
bool Gains(NodeId node, const RunEntry& before, const RunEntry& after) {
  return !std::ranges::equal(before.parts, after.parts,
                             [&](const Part& old, const Part& now) { return Lists(old, node) || !Lists(now, node); });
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
  missing_parts_.clear();
  for (std::size_t i = 0; i < earlier.size(); ++i) {
    if (CopiesOf(proposal_.entry().parts[i], view).proven == 0) missing_parts_.push_back(i);
  }
  wanted_.clear();
  if (!secured_ && choices_ <= kMostChoices + refusals_ + kChoicesPerLeftPart * proposal_.left_parts().size()) {
    const auto& ask = std::get<Proposal::AskToKeep>(*step);
    // In a long search for room, the other holders would each save an entry for every disk that is tried.
    for (const NodeId node : ask.nodes) {
      if (choices_ > kMostChoices && Gains(node, before_.entry, proposal_.entry())) wanted_.insert(node);
    }
    if (wanted_.empty()) wanted_.insert(ask.nodes.begin(), ask.nodes.end());
    credited_ = ask.credited;
  }
}

MendRuns::Run RunRepair::Ask(NodeId node) {
  CHECK(Wants(node));
  asked_[node] = choices_;
  RunEntry entry = proposal_.entry();
  std::vector<std::uint32_t> left_parts = proposal_.left_parts();
  for (std::uint32_t i = 0; i < entry.parts.size(); ++i) {
    const Part& proposed = proposal_.entry().parts[i];
    entry.parts[i].holders = HoldersSoFar(before_.entry.parts[i], proposed, node);
    // It may stand in for its own successor, but is not to fetch or prove what it is about to give up.
    if (Lists(entry.parts[i], node) && !Lists(proposed, node)) left_parts.push_back(i);
  }
  return {std::move(entry), before_.entry.Holders(), proposal_.MayDecline(node), std::move(left_parts), credited_};
}

void RunRepair::OnReply(NodeId node, const MendRuns::Outcome& outcome) {
  const auto asked = asked_.extract(node);
  CHECK(asked);
  if (std::holds_alternative<Done>(outcome)) {
    // What it kept for an earlier choice may be another share, and its copy of the entry names the wrong holders.
    if (asked.mapped() == choices_) proposal_.OnAnswer(node, {});
  } else if (std::holds_alternative<MendRuns::Declined>(outcome)) {
    ++refusals_;
    proposal_.OnDeclined(node);
  } else if (const Error* error = std::get_if<Error>(&outcome)) {
    trouble_ = error->message;
    ++refusals_;
    proposal_.OnFailure(node, *error);
  } else {
    const auto& [part, cause] = std::get<MendRuns::Unobtainable>(outcome);
    trouble_ = cause.message;
    file_lost_ |= cause.kind == ErrorKind::kNotFound;
    proposal_.OnUnobtainable(node, part, cause);
  }
}

std::vector<NodeId> RunRepair::relieved() const { return Relieved(before_.entry, proposal_.entry()); }

std::optional<RunEntry> RunRepair::Outcome() const {
  RunEntry entry = proposal_.entry();
  if (entry.has_settled_results()) {
    entry.has_lost_part = !missing_parts_.empty() && (file_lost_ || entry.has_lost_part);
  }
  // Their order follows that in which they failed to fetch a part, which differs from one try to the next.
  const auto has_same_holders = [](const Part& one, const Part& other) {
    return std::ranges::is_permutation(one.holders, other.holders);
  };
  const bool has_moved = !std::ranges::equal(entry.parts, before_.entry.parts, has_same_holders);
  if (secured_ && (has_moved || entry.has_lost_part != before_.entry.has_lost_part)) {
    // An earlier repair that was never written may have made the last copy of one. This write would release it.
    for (const std::size_t part : missing_parts_) {
      for (Member& holder : entry.parts[part].holders) holder.incarnation = kUnproven;
    }
    return entry;
  }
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
