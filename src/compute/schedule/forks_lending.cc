// The part of Forks that chooses which pending child goes to whom.

#include <ranges>

#include "compute/schedule/forks.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
namespace icl = boost::icl;

constexpr std::uint64_t kLastRounds = 4;  // Of a fork on all its slots, which a slow node sits out.

// By then a larger node has taken the child if it is idle, and is known to the accountant if it is not.
constexpr Duration kWaitForLargerNode = 2s;
// One that has not asked for work since may be draining or dead.
constexpr Duration kPullRemembered = 30s;

// An awaited child goes before longer ones once its join has waited so many times its length, unless the fork is young.
// So children out of turn take at most a fifth of one slot.
constexpr int kWaitPerLength = 4;
constexpr Duration kStrictlyByLength = 5s;

constexpr int kMostPassedOver = 64;  // Forks whose children are meant for other nodes. The next is taken anyway.

}  // namespace

std::optional<std::size_t> Forks::DeepestPending() const {
  const Fork* fork = DeepestForHere();
  if (fork == nullptr) return std::nullopt;
  const TaskId& parent = fork->family->id.parent;
  return parent.empty() ? 0 : parent.depth() + 1;
}

// Of those at one depth, the first.
const Forks::Fork* Forks::DeepestForHere() const {
  int passed_over = 0;
  for (auto end = backlog_.end(); end != backlog_.begin();) {
    const auto begin = backlog_.lower_bound({std::prev(end)->first, {}});
    for (const auto& [depth, id] : std::ranges::subrange(begin, std::exchange(end, begin))) {
      const Fork& fork = open_.at(id);
      if (HasWorkFor(fork, link_.self(), link_.options().task_bytes) || ++passed_over > kMostPassedOver) return &fork;
    }
  }
  return nullptr;
}

// Results can be joined only in order, and those that wait for it are bounded.
bool Forks::IsLentByLength(const Fork& fork) const {
  return fork.order.size() > 0 && ready_bytes_ <= link_.options().result_bytes / 2 &&
         !(fork.placement && (fork.placement->FollowsData() || fork.placement->IsKeptHere()));
}

// The accountant does not know who is unfit for this run. If its largest node may be, this goes by those that pull.
std::uint64_t Forks::MostBytes() const {
  const std::uint64_t of_cluster = link_.node().cluster.most_bytes;
  const auto may_be_largest = [&](NodeId node) {
    return IsUnfit(node) && (!pulls_.contains(node) || pulls_.at(node).all_bytes >= of_cluster);
  };
  if (std::ranges::none_of(unfit_ | std::views::keys, may_be_largest)) return of_cluster;
  std::uint64_t most_bytes = link_.options().task_bytes;
  for (const auto& [node, pull] : pulls_) {
    if (!IsUnfit(node) && link_.now() - pull.when < kPullRemembered) most_bytes = std::max(most_bytes, pull.all_bytes);
  }
  return most_bytes;
}

std::optional<std::uint32_t> Forks::LongestFor(const Fork& fork, std::uint64_t all_bytes) const {
  const bool is_largest = link_.peers().live().empty() || (link_.now() - fork.opened > kWaitForLargerNode &&
                                                           (link_.ticket()->nodes || all_bytes >= MostBytes()));
  return fork.order.Next(is_largest ? UINT64_MAX : all_bytes);
}

bool Forks::HasWorkFor(const Fork& fork, NodeId node, std::uint64_t all_bytes) const {
  if (IsLentByLength(fork)) return LongestFor(fork, all_bytes).has_value();
  return !fork.placement || fork.placement->HasWorkFor(node);
}

Outlook Forks::OutlookFor(std::uint64_t all_bytes) const {
  if (forecast_.empty()) return {};
  const Fork& fork = open_.at(forecast_.begin()->second);
  const std::optional<std::uint32_t> next = IsLentByLength(fork) ? LongestFor(fork, all_bytes) : std::nullopt;
  return {next ? fork.order.Advertised(*next) : Effort(), fork.order.work()};
}

Effort Forks::Expected(const TaskId& task) const {
  const Fork* fork = Find(task);
  if (fork == nullptr) return {};
  Effort effort = fork->order.Expected(fork->IndexOf(task));
  if (effort.time == 0s) effort.time = fork->pace.Typical();
  return effort;
}

bool Forks::IsBehindLonger(const TaskId& task, const Join& join) const {
  const Fork& fork = *Find(task);
  if (!IsLentByLength(fork)) return false;
  // Children beyond the join may never be wanted. So a tiny one does not wait for them, and no other waits for long.
  const std::optional<std::uint32_t> next = LongestFor(fork, link_.options().task_bytes);
  if (!next || *next < join.end) return true;
  const Effort expected = fork.order.Expected(fork.IndexOf(task));
  if (expected.time < Effort::kLeastTime) return false;
  const std::uint64_t all_bytes = link_.options().task_bytes;
  const bool is_for_larger_node = expected.memory_bytes > all_bytes && MostBytes() > all_bytes;
  return is_for_larger_node || !link_.node().room().Fits(expected.memory_bytes) ||
         link_.now() - fork.opened < kStrictlyByLength || (link_.now() - fork.joined) / kWaitPerLength < expected.time;
}

bool Forks::IsMeantForLater(const TaskId& task) const {
  const Fork* fork = Find(task);
  return fork != nullptr && fork->placement && fork->placement->IsMeantForLater(fork->IndexOf(task));
}

std::vector<NodeId> Forks::Hosts() const {
  std::vector<NodeId> hosts;
  for (const auto& [depth, id] : backlog_ | std::views::take(kMostPassedOver)) {
    if (const auto& placement = open_.at(id).placement)
      std::ranges::copy(placement->Hosts(), std::back_inserter(hosts));
  }
  std::erase(hosts, link_.self());
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

std::uint64_t Forks::Backlog() const {
  std::uint64_t leases = 0;
  for (const auto& [depth, id] : backlog_) {
    if (leases > link_.peers().live().size()) break;
    const Fork& fork = open_.at(id);
    if (IsLentByLength(fork)) leases += fork.order.size();
    if (depth == 0 || (fork.placement && fork.placement->IsKeptHere())) continue;
    leases += (icl::length(fork.pending) - 1) / fork.pace.TasksPerLease() + 1;
  }
  return leases;
}

Duration Forks::BacklogTime() const {
  if (backlog_.empty()) return {};
  const Fork& fork = open_.at(backlog_.rbegin()->second);
  Duration each = fork.pace.Typical();
  // A child that has been running here for long tells as much as one that has ended.
  const Loan* first = FindLoan(fork.family->ChildId(icl::first(fork.unfinished)));
  if (first != nullptr && first->node == link_.self() && link_.now() - first->confirmed > Pace::kLong) {
    each = std::max(each, link_.now() - first->confirmed);
  }
  if (IsLentByLength(fork)) return fork.order.work();
  return std::min<Duration>(each, 1h) * std::min<std::int64_t>(icl::length(fork.pending) + backlog_.size(), 1 << 20);
}

// The root runs only on the lead.
const Forks::Fork* Forks::ShallowestFor(NodeId node, std::uint64_t all_bytes) const {
  int passed_over = 0;
  for (const auto& [depth, id] : std::ranges::subrange(backlog_.lower_bound({1, {}}), backlog_.end())) {
    const Fork& fork = open_.at(id);
    if (HasWorkFor(fork, node, all_bytes) || ++passed_over > kMostPassedOver) return &fork;
  }
  return nullptr;
}

void Forks::OnVacated(const Fork& fork) {
  vacated_ = fork.family->id;
  const bool is_wanted = !fork.held && !fork.pending.empty() && icl::first(fork.pending) < fork.asked_end;
  if (is_wanted && fork.pending == fork.unfinished) starved_.insert(KeyOf(vacated_));
}

// That fork, or a later one of the same parent.
const Forks::Fork* Forks::BesideVacated(const std::set<BacklogKey>& forks) const {
  const auto next = forks.lower_bound(KeyOf(vacated_));
  return next != forks.end() && next->second.parent == vacated_.parent ? &open_.at(next->second) : nullptr;
}

const Forks::Fork* Forks::ChooseToSpread() const {
  const Fork* fork = BesideVacated(starved_);
  if (fork == nullptr) fork = starved_.empty() ? BesideVacated(backlog_) : &open_.at(starved_.rbegin()->second);
  const std::uint64_t all_bytes = link_.options().task_bytes;
  return fork != nullptr && HasWorkFor(*fork, link_.self(), all_bytes) ? fork : ShallowestFor(link_.self(), all_bytes);
}

Forks::Lent Forks::LendToSlot(bool may_spread) {
  const Fork* chosen = may_spread ? ChooseToSpread() : nullptr;
  Fork& fork = const_cast<Fork&>(*(chosen != nullptr ? chosen : DeepestForHere()));
  if (const auto longest = IsLentByLength(fork) ? LongestFor(fork, link_.options().task_bytes) : std::nullopt) {
    return {fork.family, {Lend(fork, *longest, link_.self())}};
  }
  return LendNext(fork, 1, link_.self(), link_.options().slots);
}

Forks::Lent Forks::LendSiblings(const Lineage::Family& family, std::uint64_t most) {
  const auto fork = open_.find(family.id);
  if (fork == open_.end() || fork->second.held || IsLentByLength(fork->second)) return {&family};
  if (!HasWorkFor(fork->second, link_.self(), link_.options().task_bytes)) return {&family};
  const std::uint64_t share = icl::length(fork->second.pending) / (2 * link_.options().slots);
  return LendNext(fork->second, std::min(most, share), link_.self(), link_.options().slots);
}

Forks::Lent Forks::LendHere(const TaskId& task) {
  Fork& fork = *Find(task);
  return {fork.family, {Lend(fork, fork.IndexOf(task), link_.self())}};
}

std::optional<Forks::Lent> Forks::LendShallowest(NodeId to, std::uint32_t slots, std::size_t rivals, const Room& room) {
  const Fork* shallowest = ShallowestFor(to, room.all_bytes);
  if (shallowest == nullptr) return std::nullopt;
  Fork& fork = const_cast<Fork&>(*shallowest);
  if (IsKnownSlow(to) && icl::length(fork.pending) <= kLastRounds * rivals * slots) return std::nullopt;
  if (const auto longest = IsLentByLength(fork) ? LongestFor(fork, room.all_bytes) : std::nullopt) {
    if (!room.Fits(fork.order.Expected(*longest).memory_bytes)) return Lent{fork.family};
    return Lent{fork.family, {Lend(fork, *longest, to)}};
  }
  // Leases shrink as the fork nears its end, so that all nodes finish together.
  const std::uint64_t share = std::max<std::uint64_t>(slots, icl::length(fork.pending) / (2 * (rivals + 1)));
  return LendNext(fork, std::min(slots * fork.pace.TasksPerLease(), share), to, slots);
}

bool Forks::IsKeptTooLong(const TaskId& task) const {
  const Fork* fork = Find(task);
  const Loan* loan = FindLoan(task);
  return !task.is_root() && fork != nullptr && loan != nullptr && !loan->remake && loan->node == link_.self() &&
         link_.now() - loan->lent > Pace::kLong && DeservesBackup(*fork, task);
}

std::optional<Forks::Lent> Forks::LendBackup(const TaskId& task, NodeId to) {
  if (IsKnownSlow(to)) return std::nullopt;
  NoteEnd(task, loans_.at(task), Span::Kind::kSlow);
  ++link_.progress().retried;
  MarkAgain(task);
  Fork& fork = *Find(task);
  racing_until_[task] = Time::max();
  return Lent{fork.family, {Lend(fork, fork.IndexOf(task), to)}};
}

std::optional<Forks::Lent> Forks::LendOutOfTurn(const TaskId& task, NodeId to) {
  if (IsKnownSlow(to)) return std::nullopt;
  Fork& fork = *Find(task);
  return Lent{fork.family, {Lend(fork, fork.IndexOf(task), to)}};
}

void Forks::OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches) {
  const auto fork = open_.find(ForkId::Of(order.fork));
  if (fork != open_.end() && fork->second.placement) fork->second.placement->OnScouted(order, touches);
  link_.Stir();
}

void Forks::OnFootprint(const TaskId& task, std::uint64_t size_bytes) {
  const Fork* fork = link_.ticket()->job.tests ? nullptr : Find(task);
  if (fork != nullptr && fork->placement) fork->placement->OnFootprint(size_bytes);
}

bool Forks::IsTooDearFor(const TaskId& task, NodeId node) const {
  const Fork* fork = node == link_.self() ? nullptr : Find(task);
  return fork != nullptr && fork->placement && fork->placement->IsTooDearToLend();
}

// Their attempts would go on fetching, at this node's expense.
void Forks::RecallDearLoans() {
  if (link_.ticket()->job.tests) return;
  std::map<NodeId, Receipt> receipts;
  for (const auto& [task, loan] : loans_) {
    if (!loan.remake && !loan.worked && IsTooDearFor(task, loan.node)) receipts[loan.node].unwanted.push_back(task);
  }
  for (auto& [node, receipt] : receipts) {
    for (const TaskId& task : receipt.unwanted) {
      NoteEnd(task, loans_.extract(task).mapped(), Span::Kind::kSlow);
      ++link_.progress().retried;
      MarkAgain(task);
      Requeue(task);
    }
    link_.Tell(node, std::move(receipt));
  }
}

// One that dies with nothing on loan is never late, and its children would wait to be stolen.
void Forks::DropSuspectHomes() {
  for (const auto& [depth, id] : backlog_ | std::views::take(kMostPassedOver)) {
    Placement* placement = open_.at(id).placement.get();
    if (placement != nullptr) placement->Tick([&](NodeId node) { return !IsUnfit(node) && !IsKnownSlow(node); });
    for (const NodeId host : placement != nullptr ? placement->Hosts() : std::vector<NodeId>()) {
      if (link_.peers().IsSuspect(host) || IsUnfit(host)) placement->Avoid(host);
    }
  }
}

void Forks::NoteCrowding(Time since) {
  const std::int64_t others = std::int64_t{std::min(link_.node().busy_slots, link_.options().slots)} -
                              static_cast<std::int64_t>(link_.progress().running);
  if (others <= 0) return;
  for (const auto& [depth, id] : backlog_ | std::views::take(kMostPassedOver)) {
    const Fork& fork = open_.at(id);
    if (fork.placement) fork.placement->OnCrowdedOut(others * (link_.now() - std::max(since, fork.opened)));
  }
}

Forks::Lent Forks::LendNext(Fork& fork, std::uint64_t most, NodeId to, std::uint32_t slots) {
  Lent lent{fork.family};
  if (most == 0) return lent;
  for (const std::uint32_t index :
       fork.placement ? fork.placement->Take(to, slots, most) : std::vector<std::uint32_t>()) {
    lent.children.push_back(Lend(fork, index, to));
  }
  if (!lent.children.empty()) return lent;
  while (lent.children.size() < most && !fork.pending.empty()) {
    lent.children.push_back(Lend(fork, icl::first(fork.pending), to));
  }
  return lent;
}

Assignment Forks::Lend(Fork& fork, std::uint32_t index, NodeId to) {
  const TaskId task = fork.family->ChildId(index);
  Unpend(fork, index);
  loans_[task] = {to, link_.now()};
  return {index,
          fork.GrantsOf(index),
          again_.contains(task),
          {},
          fork.order.Expected(index).memory_bytes,
          fork.order.LengthOf(index)};
}

}  // namespace tine::schedule
