#include "cluster/catalog/pack_ledger.h"

namespace tine {
namespace {

// A holder rewrites its list of a run's pins for each pack, so many small ones are spread as if they were larger.
constexpr std::uint64_t kLeastCountedBytes = 256 << 10;
// But each long test has a pack of its own, and a small run of those must stay together.
constexpr std::uint64_t kLeastCountedBytesWithRecord = 8 << 10;
constexpr std::uint64_t kMostBytesPerCopy = 256 << 20;

bool Has(std::span<const Member> members, const Member& member) { return std::ranges::count(members, member) > 0; }

}  // namespace

// To pass over a set, rather than to put another node in the lead's place, makes no new copyset.
PackGroup PackLedger::ChooseGroup(std::uint64_t bytes, bool passed, const ClusterView& view) {
  const PackGroup first = passed ? PackGroup::kFirstPassed : PackGroup::kFirstOther;
  const std::uint64_t wanted = placed_bytes_ < kBytesWithRecord ? 0 : placed_bytes_ / kBytesPerGroup + 1;
  std::vector<PackGroup> without_lead;
  std::vector<PackGroup> with_lead;
  for (unsigned set = 1; set < kPackGroupsOfEachKind && without_lead.size() < wanted; ++set) {
    const auto group = static_cast<PackGroup>(std::to_underlying(first) + set);
    auto& kind = std::ranges::count(UsualHolders(group, view), lead_, &Member::node) > 0 ? with_lead : without_lead;
    if (kind.size() < wanted) kind.push_back(group);
  }
  const std::vector<PackGroup>& groups = without_lead.empty() ? with_lead : without_lead;
  const auto load_of = [&](PackGroup group) {
    std::uint64_t given = 0;
    for (const Member& holder : HoldersOf(group)) given += given_bytes_[holder.node];
    return given;
  };
  const PackGroup chosen = groups.empty() ? first : *std::ranges::min_element(groups, {}, load_of);
  for (const Member& holder : HoldersOf(chosen)) given_bytes_[holder.node] += std::max(bytes, kLeastCountedBytes);
  Count(bytes);
  return chosen;
}

void PackLedger::Count(std::uint64_t bytes) {
  const std::uint64_t least = placed_bytes_ < kBytesWithRecord ? kLeastCountedBytesWithRecord : kLeastCountedBytes;
  placed_bytes_ += std::clamp(bytes, least, kBytesPerGroup);
  ++placed_packs_;
}

const std::vector<Member>& PackLedger::UsualHolders(PackGroup group, const ClusterView& view) {
  std::vector<Member>& holders = groups_[SetOf(group)].holders;
  if (holders.empty()) holders = tine::Place(view, KeyOf(run_, RoleOf(group)));
  return holders;
}

std::vector<Member> PackLedger::Place(PackGroup group, const ClusterView& view, const Failures& failures) {
  std::vector<Member> chosen = tine::Place(view, KeyOf(run_, RoleOf(group)), UsualHolders(group, view), failures);
  for (const Member& member : chosen) nodes_.insert(member.node);
  return chosen;
}

bool PackLedger::Add(const PackContents& contents, std::span<const Member> holders) {
  const auto [place, is_new] = place_of_pack_.try_emplace(contents.pack.file, entries_.size());
  if (is_new) entries_.push_back({contents});
  Entry& entry = entries_[place->second];
  for (const Member& holder : holders) {
    if (!Has(entry.holders, holder)) entry.holders.push_back(holder);
    nodes_.insert(holder.node);
  }
  for (const TaskId& task : contents.tasks) place_of_task_[task] = place->second;
  // A lead that takes over learns in this way where the groups were, and how much the run has saved.
  std::vector<Member>& usual = groups_[SetOf(contents.pack.group)].holders;
  if (usual.empty()) std::ranges::copy(holders.last(std::min(holders.size(), kCopies)), std::back_inserter(usual));
  if (placed_packs_ < entries_.size()) Count(contents.pack.file.size);
  ++version_;
  return is_new;
}

void PackLedger::Reconsider(PackGroup group, const ClusterView& view, Time now, bool is_patient) {
  HolderSet& set = groups_[SetOf(group)];
  for (Member& holder : set.holders) {
    if (view.live.contains(holder.node)) holder.incarnation = view.live.at(holder.node);
  }
  const auto is_fit = [&](const Member& one) { return view.IsWilling(one.node) && !failures_.contains(one.node); };
  if (set.holders.size() >= view.copies() && std::ranges::all_of(set.holders, is_fit))
    return set.troubled_since.reset();
  if (!set.troubled_since) set.troubled_since = now;
  const auto is_leaving = [&](const Member& one) { return view.inactive.contains(one.node); };
  if (is_patient && std::ranges::none_of(set.holders, is_leaving) && now - *set.troubled_since < kPatience) return;
  set.holders = tine::Place(view, KeyOf(run_, RoleOf(group)), set.holders, failures_);
}

std::vector<PackLedger::Copy> PackLedger::Plan(const ClusterView& view, Time now, bool is_patient) {
  if (now - last_failure_ > 2 * kPatience) failures_.clear();
  std::set<std::size_t> considered;
  std::map<NodeId, Copy> copies;
  std::map<NodeId, std::uint64_t> bytes;
  for (const auto& [contents, holders] : entries_) {
    const PackGroup group = contents.pack.group;
    if (considered.insert(SetOf(group)).second) Reconsider(group, view, now, is_patient);
    for (const Member& wanted : HoldersOf(group)) {
      if (Has(holders, wanted) || !view.IsLive(wanted) || failures_.contains(wanted.node)) continue;
      std::vector<NodeId> sources = NodesOf(holders);
      std::erase_if(sources, [&](NodeId node) { return !view.live.contains(node); });
      if (sources.empty() || bytes[wanted.node] >= kMostBytesPerCopy) continue;
      bytes[wanted.node] += std::max(contents.pack.file.size, kLeastCountedBytes);
      Copy& copy = copies.try_emplace(wanted.node, wanted).first->second;
      copy.packs.push_back(contents.pack.file);
      copy.sources = view.LiveFirst(std::move(copy.sources), sources);
      nodes_.insert(wanted.node);
    }
  }
  std::vector<Copy> plan;
  for (auto& [node, copy] : copies) plan.push_back(std::move(copy));
  return plan;
}

void PackLedger::OnCopied(const Copy& copy, std::span<const FileRef> lacking) {
  for (const FileRef& pack : copy.packs) {
    std::vector<Member>& holders = entries_[place_of_pack_.at(pack)].holders;
    const bool is_lacking = std::ranges::count(lacking, pack) > 0;
    std::erase_if(holders, [&](const Member& holder) {
      return holder.node == copy.to.node || (is_lacking && std::ranges::count(copy.sources, holder.node) > 0);
    });
    if (!is_lacking) holders.push_back(copy.to);
  }
  ++version_;
}

void PackLedger::OnFailure(NodeId node, Error error, Time now) {
  failures_.insert_or_assign(node, std::move(error));
  last_failure_ = now;
}

void PackLedger::ForgetProofs() {
  for (Entry& entry : entries_) {
    for (Member& holder : entry.holders) holder.incarnation = kUnproven;
  }
}

bool PackLedger::IsAtHand(const FileRef& pack, const ClusterView& view) const {
  const auto place = place_of_pack_.find(pack);
  return place != place_of_pack_.end() &&
         std::ranges::any_of(entries_[place->second].holders, [&](const Member& one) { return view.IsLive(one); });
}

PackedFiles PackLedger::AtHand(const ClusterView& view) const {
  PackedFiles packed;
  for (const auto& [contents, holders] : entries_) {
    if (!IsAtHand(contents.pack.file, view)) continue;
    packed.Add(contents.pack, contents.files);
    if (contents.checkpoints) packed.checkpoints.push_back(*contents.checkpoints);
  }
  return packed;
}

bool PackLedger::IsInPlace(const Entry& entry) const {
  const std::vector<Member>& wanted = HoldersOf(entry.contents.pack.group);
  return !wanted.empty() && std::ranges::all_of(wanted, [&](const Member& one) { return Has(entry.holders, one); });
}

std::vector<NodeId> PackLedger::NeededNodes() const {
  std::set<NodeId> needed;
  for (const Entry& entry : entries_) {
    for (const Member& one : IsInPlace(entry) ? HoldersOf(entry.contents.pack.group) : entry.holders) {
      needed.insert(one.node);
    }
  }
  return {needed.begin(), needed.end()};
}

std::vector<std::vector<Member>> PackLedger::CopySets() const {
  constexpr std::size_t kMostOtherSets = 16;  // They go into the run's entry.
  std::set<std::vector<Member>> sets;
  std::size_t others = 0;
  for (const Entry& entry : entries_) {
    if (entry.holders.empty() || !IsNeededForTasks(entry)) continue;
    if (IsInPlace(entry)) {
      sets.insert(HoldersOf(entry.contents.pack.group));
    } else if (others < kMostOtherSets && sets.insert(entry.holders).second) {
      ++others;
    }
  }
  return {sets.begin(), sets.end()};
}

bool PackLedger::IsNeededForTasks(const Entry& entry) const {
  return std::ranges::any_of(entry.contents.tasks, [&](const TaskId& task) { return FindPackOf(task) == &entry; });
}

const PackLedger::Entry* PackLedger::FindPackOf(const TaskId& task) const {
  const auto place = place_of_task_.find(task);
  return place == place_of_task_.end() ? nullptr : &entries_[place->second];
}

}  // namespace tine
