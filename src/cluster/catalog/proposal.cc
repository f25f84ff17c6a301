#include "cluster/catalog/proposal.h"

#include "cluster/catalog/job_parts.h"

namespace tine {
namespace {

// A node can say what else it lacks only once it has the record, or a damaged file's index. One that needs more turns
// than this is losing what it is given.
constexpr unsigned kMaxCopiesPerNode = 8;

PlacementKey KeyOfPart(const RunEntry& entry, const Part& part) {
  if (part.is_group()) return KeyOf(LandmarkOf(part.role));
  return part.role == PartRole::kFile ? KeyOf(part.file) : KeyOf(entry.id, part.role);
}

bool HoldsOutput(const RunEntry& entry, NodeId node) {
  return std::ranges::any_of(entry.parts, [&](const Part& part) {
    return part.is_output() && std::ranges::count(part.holders, node, &Member::node) > 0;
  });
}

bool IsAsGood(std::span<const Member> holders, std::span<const Member> than, const ClusterView& view) {
  const auto merits = [&](std::span<const Member> members) {
    std::set<std::uint32_t> hosts;
    std::size_t willing = 0;
    for (const Member& member : members) {
      hosts.insert(view.hosts[std::to_underlying(member.node)]);
      willing += view.IsWilling(member.node);
    }
    return std::array{members.size(), hosts.size(), willing, std::size_t{!CouldUseAnotherRack(members, view)}};
  };
  return std::ranges::equal(merits(holders), merits(than), std::greater_equal());
}

// For a file that no node has. Others take the places of those that are being drained, or a drain would never end.
std::vector<Member> WithoutLeavers(std::vector<Member> holders, PlacementKey key, const ClusterView& view) {
  for (const NodeId node : Rank(key, view.LiveNodes())) {
    const auto leaver =
        std::ranges::find_if(holders, [&](const Member& one) { return view.inactive.contains(one.node); });
    if (leaver == holders.end()) break;
    if (view.IsWilling(node) && std::ranges::count(holders, node, &Member::node) == 0) *leaver = {node, kUnproven};
  }
  std::ranges::stable_partition(holders, [&](const Member& one) { return !view.inactive.contains(one.node); });
  while (holders.size() > kCopies && view.inactive.contains(holders.back().node)) holders.pop_back();
  return holders;
}

// For a part that cannot be had whole. Its other files are still to be on three live nodes, though none can prove it.
std::vector<Member> WithStandIns(std::vector<Member> holders, PlacementKey key, const ClusterView& view,
                                 const Failures& failures) {
  const std::vector<NodeId> listed = NodesOf(holders);
  if (std::ranges::none_of(listed, [&](NodeId node) { return view.live.contains(node); })) return holders;
  std::size_t staying = std::ranges::count_if(
      listed, [&](NodeId node) { return view.live.contains(node) && !view.inactive.contains(node); });
  for (const NodeId node : NodesOf(Place(view, key, holders, failures))) {
    // Among the first three they would be taken for copies.
    if (staying >= view.copies() || holders.size() < kCopies) break;
    if (!view.IsWilling(node) || std::ranges::count(listed, node) > 0) continue;
    holders.push_back({node, kUnproven});
    ++staying;
  }
  return holders;
}

}  // namespace

Proposal Proposal::ForRepair(RunEntry entry) {
  Proposal proposal(std::move(entry));
  proposal.before_repair_ = proposal.entry_.parts;
  for (const NodeId node : proposal.entry_.Holders()) proposal.kept_.insert(node);
  return proposal;
}

Proposal Proposal::ForSettling(RunEntry entry, std::chrono::milliseconds now) {
  Proposal proposal(std::move(entry));
  proposal.recorded_ = proposal.entry_.parts;
  proposal.entry_.MarkSettled(now);
  return proposal;
}

Proposal Proposal::ForOutputs(RunEntry entry) {
  Proposal proposal(std::move(entry));
  proposal.is_for_outputs_ = true;
  for (std::uint32_t i = 0; i < proposal.entry_.parts.size(); ++i) {
    if (!proposal.entry_.parts[i].is_output()) proposal.left_parts_.insert(i);
  }
  return proposal;
}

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
  if (recorded_) ChooseStage();
  AskToKeep ask{entry_.Holders()};
  std::erase_if(ask.nodes, [&](NodeId node) {
    if (is_for_outputs_ && !HoldsOutput(entry_, node)) return true;
    return kept_.contains(node) || failures_.contains(node) || !view.live.contains(node);
  });
  for (const NodeId node : ask.nodes) ask.credited.push_back({node, view.live.at(node)});
  if (!ask.nodes.empty()) return ask;
  if (!recorded_ || entry_.stage == RunStage::kSettled) return Secured();
  recorded_ = entry_.parts;
  return Next(view);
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

bool Proposal::MayDecline(NodeId node) const {
  const auto has_restarted = [&](const Part& before, const Part& now) {
    const auto earlier = std::ranges::find(before.holders, node, &Member::node);
    return earlier != before.holders.end() && std::ranges::count(now.holders, *earlier) == 0;
  };
  if (!before_repair_ || declined_.contains(node)) return false;
  for (std::size_t i = 0; i < entry_.parts.size(); ++i) {
    if (has_restarted((*before_repair_)[i], entry_.parts[i])) return true;
  }
  return false;
}

void Proposal::OnDeclined(NodeId node) { declined_.try_emplace(node); }

void Proposal::OnUnobtainable(NodeId node, std::uint32_t part, Error error) {
  // One node alone may be cut off from the sources.
  if (error.kind != ErrorKind::kNotFound && doubted_parts_.try_emplace(part, node).second)
    return OnFailure(node, std::move(error));
  // The first was not to blame, then, and keeps its other parts. Or else each try would move them on.
  if (left_parts_.insert(part).second && doubted_parts_.contains(part)) failures_.erase(doubted_parts_.at(part));
  if (error.kind == ErrorKind::kNotFound) lost_parts_.insert(part);
}

Result<> Proposal::ChooseHolders(const ClusterView& view) {
  for (std::size_t i = 0; i < entry_.parts.size(); ++i) {
    std::vector<Member>& holders = entry_.parts[i].holders;
    const std::vector<Member> earlier = std::exchange(holders, TRY(HoldersOf(i, view)));
    if (!std::ranges::is_permutation(NodesOf(holders), NodesOf(earlier))) kept_.clear();
    for (const Member& holder : holders) {
      if (std::ranges::count(earlier, holder) == 0) kept_.erase(holder.node);
    }
  }
  return {};
}

void Proposal::ChooseStage() {
  const auto has_same_holders = [](const Part& one, const Part& other) {
    return std::ranges::is_permutation(one.holders, other.holders);
  };
  const bool is_proved = std::ranges::equal(entry_.parts, *recorded_, has_same_holders);
  const RunStage stage = is_proved ? RunStage::kSettled : RunStage::kRecorded;
  if (std::exchange(entry_.stage, stage) != stage) kept_.clear();
}

std::vector<Member> Proposal::HoldersInRepair(std::size_t part, const ClusterView& view) const {
  const PlacementKey key = KeyOfPart(entry_, entry_.parts[part]);
  const std::vector<Member>& before = (*before_repair_)[part].holders;
  if (left_parts_.contains(part)) {
    std::vector<Member> holders = lost_parts_.contains(part) ? WithoutLeavers(before, key, view) : before;
    return entry_.parts[part].names_files() ? WithStandIns(std::move(holders), key, view, failures_) : holders;
  }
  std::vector<Member> preferred = entry_.parts[part].holders;
  preferred.insert(left_parts_.empty() ? preferred.end() : preferred.begin(), before.begin(), before.end());
  std::vector<Member> holders = Place(view, key, preferred, failures_);
  // After any failure there is no time to be choosy: every other disk may be full.
  if (!declined_.empty() && failures_.empty()) {
    std::vector<Member> others = Place(view, key, preferred, declined_);
    if (IsAsGood(others, holders, view)) holders = std::move(others);
  }
  const auto is_unplaced = [&](const Member& one) { return std::ranges::count(holders, one.node, &Member::node) == 0; };
  // One that could not save the entry, its disk being full, still has its copy. Whoever is left out lets go of theirs.
  const auto has_failed = [&](const Member& one) { return failures_.contains(one.node); };
  std::ranges::copy_if(before, std::back_inserter(holders),
                       [&](const Member& one) { return has_failed(one) && view.live.contains(one.node); });
  holders = TopUp(view, key, std::move(holders), before, failures_);
  std::erase_if(holders, has_failed);
  // Not view.copies(), which is too few if this node's configuration is from before the cluster grew. And of a run
  // that was put back, any of the many places to look may be the one that has it.
  const std::size_t wanted = holders.size() < view.copies() ? std::max(kCopies, before.size()) : kCopies;
  std::vector<Member> stayers;
  for (const NodeId node : view.LiveFirst(NodesOf(before)))
    stayers.push_back(*std::ranges::find(before, node, &Member::node));
  std::ranges::stable_sort(stayers, std::greater(), [&](const Member& one) {
    const auto is_neighbour = [&](const Member& other) { return view.ShareRack(one.node, other.node); };
    return std::tuple(view.IsLive(one), view.live.contains(one.node), std::ranges::none_of(holders, is_neighbour));
  });
  // With room for all, their order stays, so that a repair that can do nothing writes nothing.
  if (holders.size() + std::ranges::count_if(before, is_unplaced) <= wanted) stayers = before;
  for (const Member& stayer : stayers) {
    if (is_unplaced(stayer) && holders.size() < wanted) holders.push_back(stayer);
  }
  return holders;
}

Result<std::vector<Member>> Proposal::HoldersOf(std::size_t part, const ClusterView& view) const {
  if (before_repair_) return HoldersInRepair(part, view);
  if (left_parts_.contains(part)) return entry_.parts[part].holders;
  const PlacementKey key = KeyOfPart(entry_, entry_.parts[part]);
  std::vector<Member> holders = Place(view, key, entry_.parts[part].holders, failures_);
  const bool makes_do = IsFinished(entry_.status) && !IsAnswer(entry_.status);
  if (makes_do) holders = TopUp(view, key, std::move(holders), entry_.parts[part].holders, failures_);
  if (holders.size() < view.copies() && (!makes_do || MustWaitForMoreThan(holders.size(), part, view))) {
    return std::unexpected(ExplainShortage(view, failures_));
  }
  return holders;
}

// All other holders let go once the run is settled, so what was shown must keep all its copies. It may lack one, until
// repair, for a single node that is away; or that is full, in a cluster which has no other. Or else no cancel or
// timeout could end a job there.
bool Proposal::MustWaitForMoreThan(std::size_t copies, std::size_t part, const ClusterView& view) const {
  const bool has_more_now = recorded_ ? copies < (*recorded_)[part].holders.size() : entry_.must_keep_progress();
  if (copies == 0 || !has_more_now) return copies == 0;
  std::size_t failed = 0;
  for (const auto& [node, error] : failures_) {
    if (!view.live.contains(node)) continue;
    const bool has_spare_node = view.hosts.size() - view.removed.size() > view.copies();
    if ((error.kind == ErrorKind::kAbort && has_spare_node) || ++failed > 1) return true;
  }
  return copies + 1 < view.copies();
}

}  // namespace tine
