#include "compute/schedule/forks.h"

#include <ranges>

#include "base/error_code.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
namespace icl = boost::icl;

constexpr std::uint32_t kWakeBatch = 128;
constexpr std::size_t kMostEfforts = 1 << 16;
constexpr std::size_t kMostTaken = 4096;
constexpr std::size_t kMostPreviewed = 512;  // The parent is busy with these if the awaited child ends just then.
constexpr std::uint32_t kLongestGap = 1024;  // Its children are joined one by one.
constexpr Duration kSweepPeriod = 100ms;
constexpr Duration kSlownessRemembered = 10s;
constexpr Duration kShortestMovedEarly = 5s;
constexpr Duration kSilenceRemembered = 60s;
constexpr Duration kFullDiskRemembered = 60s;
constexpr Duration kForGood = std::chrono::years(1);
constexpr int kPausePerWaste = 10;

// With doubling pauses, these span about 25 s.
constexpr int kMostFailures = 10;
constexpr Duration kFirstRetryPause = 25ms;

// What a result costs while it waits for its join. A small one's bytes are the least of that: it has a path, the node
// of a map and two shared pointers, and the parent unpacks it to look ahead.
constexpr std::uint64_t kBytesBesideAnswer = 1280;
constexpr std::uint64_t kRoomPerLoan = 1024;
constexpr std::uint64_t kLoansAlwaysAllowed = 4096;

std::uint64_t SizeOf(const Ending& ending) {
  const Answer* answer = std::get_if<Answer>(&ending);
  return sizeof(Ending) + (answer != nullptr ? kBytesBesideAnswer + answer->size_bytes() : 0);
}

// Whether the parent must deal with this ending before it looks at the next.
bool Interrupts(const Ending& ending) {
  const Answer* answer = std::get_if<Answer>(&ending);
  return answer == nullptr || answer->needs_heap;
}

}  // namespace

void Efforts::OnEnded(std::uint32_t number, const Answer& answer) {
  cut_short.erase(number);
  if (answer.has_failed) return OnGotTo(number, answer.effort);
  passed.add(number);
  if (answer.effort != Effort() && notable.size() < kMostEfforts) notable[number] = answer.effort;
}

void Efforts::OnGotTo(std::uint32_t number, const Effort& effort) {
  if (effort == Effort() || icl::contains(passed, number) || cut_short.size() >= kMostEfforts) return;
  cut_short[number].RaiseTo(effort);
}

std::vector<Range> Forks::Fork::GrantsOf(std::uint32_t index) const {
  const auto found = grants.find(index);
  return found == grants.end() ? std::vector<Range>() : found->second;
}

std::optional<std::uint32_t> Forks::Fork::FirstToPreview(const Join& join) const {
  if (join.ahead.end == 0 || ready.contains(join.index)) return std::nullopt;
  const auto can_begin = [&](std::uint32_t index, std::uint32_t count) {
    const auto first = ready.find(index);
    return first != ready.end() && !Interrupts(first->second) && std::uint64_t{index} + count <= join.ahead.end &&
           !icl::intersects(unfinished, Interval(index, index + count));
  };
  if (join.ahead.first) return can_begin(*join.ahead.first, 1) ? join.ahead.first : std::nullopt;
  for (const Interval& gap : unfinished) {
    if (gap.upper() - join.index > kLongestGap) break;
    if (can_begin(gap.upper(), Join::kFewestAhead)) return gap.upper();
  }
  return std::nullopt;
}

void Forks::Open(const Lineage::Family& family, bool held, std::uint64_t fresh_bytes, Forecast forecast) {
  const std::uint32_t count = family.spec ? family.spec->count : 1;
  const Indexes all(Interval(0, count));
  Fork& fork = open_[family.id] = {&family, count, held, all, all};
  link_.progress().forked += count;
  if (family.id.parent.is_root()) left_by_root_.clear();
  GrantToCancelled(fork);
  for (const auto& [key, record] : family.records) {
    if (key.first >= count || key.second != fork.GrantsOf(key.first).size()) continue;
    if (record.answer.bytes) MakeReady(fork, key.first, record.answer);
  }
  // Workers that were recalled may be busy with some children already.
  const TaskId end = family.ChildId(count);
  for (auto loan = loans_.lower_bound(family.ChildId(0)); loan != loans_.end() && loan->first < end; ++loan) {
    if (loan->first.Parent() == family.id.parent) fork.pending.subtract(fork.IndexOf(loan->first));
  }
  fork.opened = fork.joined = link_.now();
  if (forecast.children.size() == count) {
    fork.order = LongestFirst(std::move(forecast), fork.pending, link_.options().task_bytes / link_.options().slots);
  }
  UpdateBacklog(fork);
  const bool has_choices = !link_.peers().live().empty() || count >= Scouting::kFewestChildren;
  if (family.spec && !fork.unfinished.empty() && has_choices) BeginPlacing(fork, fresh_bytes);
}

void Forks::BeginPlacing(Fork& fork, std::uint64_t fresh_bytes) {
  const ForkId& id = fork.family->id;
  if (const Fork* before = id.first_child > 0 ? Find(id.parent.Child(id.first_child - 1)) : nullptr) {
    if (!before->unfinished.empty() || !before->ready.empty()) fork.rank = before->rank + 1;
  }
  fork.placement = std::make_unique<Placement>(link_, lineage_, fork.family->spec, fork.pending);
  rounds_.Guide(id.parent, {fork.count, fork.rank}, fresh_bytes, *fork.placement);
  if (id.parent.is_root() && fork.placement->IsKeptHere()) ++rounds_kept_here_;
  fork.placement->ScoutIfWorthIt();
  fork.pace.Expect(fork.placement->each());
}

void Forks::Release(const TaskId& parent) {
  for (auto it = open_.lower_bound({parent}); it != open_.end() && it->first.parent == parent; ++it) {
    it->second.held = false;
    UpdateBacklog(it->second);
  }
}

// On a thousand nodes, half of a fork may be on loan at once. Any one child may be late, and all the rest pile up.
bool Forks::MayLendToOthers() const {
  const std::uint64_t most_bytes = link_.options().result_bytes;
  return ready_bytes_ <= most_bytes &&
         loans_.size() < std::max(most_bytes / kRoomPerLoan, kLoansAlwaysAllowed);
}

std::vector<TaskId> Forks::Close(const TaskId& parent, std::uint32_t first, std::uint32_t last) {
  std::vector<TaskId> lent_here;
  rounds_.Forget(parent, first, last);
  auto it = open_.lower_bound({parent, first});
  for (; it != open_.end() && it->first.parent == parent && it->first.first_child <= last; it = open_.erase(it)) {
    Fork& fork = it->second;
    if (parent.is_root()) OnRootsForkClosed(fork, /*is_abandoned=*/first == last);
    const TaskId end = fork.family->ChildId(fork.count);
    for (auto loan = loans_.lower_bound(fork.family->ChildId(0)); loan != loans_.end() && loan->first < end;) {
      const bool ends = !loan->second.remake && loan->first.Parent() == parent;
      if (ends && loan->second.node == link_.self()) lent_here.push_back(loan->first);
      if (ends) NoteEnd(loan->first, loan->second, Span::Kind::kStopped);
      loan = ends ? loans_.erase(loan) : std::next(loan);
    }
    for (const auto& [index, ending] : fork.ready) ready_bytes_ -= SizeOf(ending);
    ready_bytes_ -= fork.shed_bytes;
    link_.progress().forked -= icl::length(fork.unfinished);
    fork.pending.clear();
    UpdateBacklog(fork);
  }
  return lent_here;
}

void Forks::OnRootsForkClosed(const Fork& fork, bool is_abandoned) {
  if (is_abandoned) {
    const std::uint32_t first = TaskId::FirstTryOf(fork.family->id.first_child);
    abandoned_by_root_.add(Interval(first, first + fork.count));
    return;
  }
  AddReady(fork, left_by_root_);
}

void Forks::AddReady(const Fork& fork, std::map<TaskId, Answer>& answers) {
  for (const auto& [index, ending] : fork.ready) {
    if (Interrupts(ending) || !std::get<Answer>(ending).bytes) continue;
    answers[fork.family->ChildId(index)] = std::get<Answer>(ending);
  }
}

RootsChildren Forks::ListRootsChildren() const {
  const Indexes tries = lineage_.ForkedBy(TaskId::Root());
  RootsChildren children{(tries & Interval(0, TaskId::kSecondTry)) - abandoned_by_root_,
                         lineage_.EndedChildrenOf(TaskId::Root()), abandoned_by_root_};
  for (const Interval& second : tries - Interval(0, TaskId::kSecondTry)) {
    children.retried.add(Interval(second.lower() - TaskId::kSecondTry, second.upper() - TaskId::kSecondTry));
  }
  for (auto it = open_.lower_bound({TaskId::Root()}); it != open_.end() && it->first.parent.is_root(); ++it) {
    AddReady(it->second, children.ended);
  }
  children.ended.insert(left_by_root_.begin(), left_by_root_.end());
  std::erase_if(children.ended, [&](const auto& child) {
    const std::uint32_t number = child.first.number();
    const bool has_second_try =
        number < TaskId::kSecondTry && (icl::contains(tries, number + TaskId::kSecondTry) ||
                                        lineage_.FindDone(TaskId::Root().Child(number + TaskId::kSecondTry)));
    return has_second_try || icl::contains(abandoned_by_root_, TaskId::FirstTryOf(number));
  });
  return children;
}

bool Forks::CanTake(const TaskId& parent, const Join& join, bool in_bulk) const {
  const Fork& fork = open_.at({parent, join.first_child});
  const auto first = fork.ready.find(join.index);
  if (first == fork.ready.end()) return false;
  if (!in_bulk || Interrupts(first->second)) return true;
  return !icl::intersects(fork.unfinished,
                          Interval(join.index, join.index + std::min(join.end - join.index, kWakeBatch)));
}

std::vector<Ending> Forks::Take(const TaskId& parent, const Join& join) {
  Fork& fork = open_.at({parent, join.first_child});
  if (const std::uint32_t end = std::max(join.end, join.ahead.end); end > fork.asked_end) {
    fork.asked_end = end;
    if (fork.placement) fork.placement->OnJoin(/*wants_all=*/end == fork.count);
    ready_bytes_ -= std::exchange(fork.shed_bytes, 0);
  }
  auto& ready = fork.ready;
  std::vector<Ending> taken;
  auto it = ready.find(join.index);
  while (it != ready.end() && it->first == join.index + taken.size() && it->first < join.end) {
    // An error goes by itself, since the joins before it may end the parent first.
    if (taken.size() == kMostTaken || (!taken.empty() && std::holds_alternative<Error>(it->second))) break;
    ready_bytes_ -= SizeOf(it->second);
    taken.push_back(std::move(it->second));
    it = ready.erase(it);
    if (Interrupts(taken.back())) break;
  }
  if (taken.empty()) OnVacated(fork);
  if (!taken.empty()) fork.joined = link_.now();
  return taken;
}

bool Forks::CanPreview(const TaskId& parent, const Join& join) const {
  return open_.at({parent, join.first_child}).FirstToPreview(join).has_value();
}

Preview Forks::PreviewFor(const TaskId& parent, const Join& join) const {
  const Fork& fork = open_.at({parent, join.first_child});
  const std::optional<std::uint32_t> first = fork.FirstToPreview(join);
  if (!first) return {};
  std::vector<Answer> answers;
  for (const auto& [index, ending] : std::ranges::subrange(fork.ready.find(*first), fork.ready.end())) {
    if (index != *first + answers.size() || index == join.ahead.end || Interrupts(ending)) break;
    answers.push_back(std::get<Answer>(ending));
    if (answers.size() == kMostPreviewed) break;
  }
  return {*first, std::move(answers)};
}

void Forks::Skip(const TaskId& parent, const Join& join) {
  auto& ready = open_.at({parent, join.first_child}).ready;
  for (auto it = ready.find(join.index); it != ready.end() && it->first < join.end; it = ready.erase(it)) {
    ready_bytes_ -= SizeOf(it->second);
  }
}

void Forks::Grant(const ForkId& id, std::uint32_t index, Range grant) {
  Fork& fork = open_.at(id);
  fork.grants[index].push_back(grant);
  --link_.progress().done;
  const Lineage::Record* record = fork.family->Find(index, fork.grants[index].size());
  if (record != nullptr && record->answer.bytes) return MakeReady(fork, index, record->answer);
  fork.unfinished.add(index);
  MarkAgain(fork.family->ChildId(index));
  Requeue(fork.family->ChildId(index));
}

void Forks::ShedResultsAhead() {
  for (auto& [id, fork] : open_) {
    if (!fork.family->spec) continue;
    for (auto it = fork.ready.lower_bound(fork.asked_end); it != fork.ready.end();) {
      const std::uint32_t index = it->first;
      if (Interrupts(it->second)) {
        ++it;
        continue;
      }
      fork.shed_bytes += SizeOf(it->second);
      it = fork.ready.erase(it);
      --link_.progress().done;
      fork.unfinished.add(index);
      Requeue(fork.family->ChildId(index));
    }
  }
}

void Forks::OnCheckpoint(const TaskId& task, Duration done) {
  Fork* fork = Find(task);
  if (fork == nullptr) return;
  fork->order.OnCheckpoint(fork->IndexOf(task), done, icl::contains(fork->pending, fork->IndexOf(task)));
  UpdateBacklog(*fork);
}

bool Forks::IsPending(const TaskId& task) const {
  const Fork* fork = Find(task);
  return fork != nullptr && !fork->held && icl::contains(fork->pending, fork->IndexOf(task));
}

std::map<NodeId, std::size_t> Forks::CountRemakes() const {
  std::map<NodeId, std::size_t> counts;
  for (const auto& [task, loan] : loans_) counts[loan.node] += loan.remake ? 1 : 0;
  return counts;
}

bool Forks::IsPausing(const TaskId& task) const {
  return std::ranges::any_of(retries_, [&](const auto& retry) { return retry.second == task; });
}

void Forks::MoveLoan(const TaskId& task, NodeId to) {
  if (to == link_.self() ? link_.crawling() : IsKnownSlow(to) || link_.peers().IsSuspect(to)) return;
  Loan& loan = loans_.at(task);
  NoteEnd(task, loan, Span::Kind::kStopped);
  loan.node = to;
  loan.confirmed = link_.now();
  loan.worked.reset();
  loan.is_revoked = false;
}

const Forks::Loan* Forks::FindLoan(const TaskId& task) const {
  const auto loan = loans_.find(task);
  return loan == loans_.end() ? nullptr : &loan->second;
}

bool Forks::Confirm(const TaskId& task, NodeId node, bool expected) {
  if (const auto loan = loans_.find(task); loan != loans_.end()) {
    if (loan->second.node == node && loan->second.is_revoked) return false;
    if (loan->second.node == node) loan->second.confirmed = link_.now();
    return true;
  }
  Fork* fork = Find(task);
  if (fork != nullptr ? !icl::contains(fork->unfinished, fork->IndexOf(task)) : !expected) return false;
  if (IsTooDearFor(task, node)) return false;
  // One that was taken back from a slow node stays pending, or a free slot might find it lent again each time.
  if (fork != nullptr && IsKnownSlow(node) && racing_until_.contains(task)) return true;
  loans_[task] = {node, link_.now()};
  if (fork != nullptr) Unpend(*fork, fork->IndexOf(task));
  return true;
}

bool Forks::OnWorked(const TaskId& task, NodeId node, std::optional<Duration> worked) {
  const auto found = loans_.find(task);
  if (found == loans_.end() || found->second.remake) return false;
  Loan& loan = found->second;
  if (loan.node != node && worked && loan.worked) {
    const bool is_borrower_well = loan.node == link_.self() ? !link_.crawling() : !IsKnownSlow(loan.node);
    if (*worked <= *loan.worked) return is_borrower_well;
    if (Time& until = racing_until_[task]; link_.now() >= until) {
      MoveLoan(task, node);
      if (loan.node == node) until = link_.now() + kSilenceRemembered;
    }
  }
  if (loan.node == node) loan.worked = worked;
  if (Fork* fork = worked ? Find(task) : nullptr) {
    fork->order.OnWorked(fork->IndexOf(task), *worked);
    UpdateBacklog(*fork);
  }
  if (worked && task.depth() == 1) efforts_.OnGotTo(TaskId::FirstTryOf(task.number()), {.time = *worked});
  return false;
}

void Forks::OnReturned(const TaskId& task, NodeId from) {
  const Loan* loan = FindLoan(task);
  if (loan == nullptr || loan->node != from) return;
  loans_.erase(task);
  Requeue(task);
  if (const Fork* fork = Find(task); fork != nullptr && fork->placement) {
    fork->placement->OnReturned(fork->IndexOf(task), from);
  }
}

bool Forks::OnFinished(const Finished& finished, NodeId from) {
  const TaskId& task = finished.task;
  Fork* fork = Find(task);
  const bool due = fork != nullptr && icl::contains(fork->unfinished, fork->IndexOf(task)) &&
                   fork->GrantsOf(fork->IndexOf(task)).size() == finished.grants.size();
  const auto loan = loans_.find(task);
  const bool borrower = loan != loans_.end() && loan->second.node == from;
  const bool remake = borrower && loan->second.remake;
  const bool erred = std::holds_alternative<Error>(finished.ending);
  if (loan != loans_.end() && (erred ? borrower : due && !borrower)) {
    NoteEnd(task, loan->second, erred ? Span::Kind::kError : Span::Kind::kStopped);
  }
  if (!erred && (due || remake) && finished.took > 0s) {
    const Time end = std::max(link_.now() - finished.age_ms * 1ms, Time());
    link_.timeline().Add(task, from, remake ? Span::Kind::kRetry : Span::Kind::kFinished, end - finished.took, end);
  }
  if (borrower) loans_.erase(loan);

  if (const Error* error = std::get_if<Error>(&finished.ending)) {
    if (!borrower) return false;
    // Such a node fails at once, so it would have the first free slot for every retry.
    if ((error->code == ErrorCode::kToolUnfit || error->code == ErrorCode::kCannotSpill) && from != link_.self()) {
      NoteUnfit(from, error->code, finished.took);
      if (fork != nullptr && fork->placement) fork->placement->Avoid(from);
      ++link_.progress().retried;
      MarkAgain(task);
      Requeue(task);
      return false;
    }
    std::optional<Error> last;
    if (error->code == ErrorCode::kTaskTooLarge && error->kind == ErrorKind::kUnavailable) {
      last = given_up_.OnDiskFilled(task, from, *error);
      if (!last && from != link_.self()) NoteUnfit(from, ErrorCode::kCannotSpill, {});
    }
    if (!last) last = RetryOrGiveUp(task, *error, remake);
    if (last && remake) link_.Abort(last->message, last->code);
    if (last && due && given_up_.Hold(task, *last)) return false;
    if (last && due) MakeReady(*fork, fork->IndexOf(task), *last);
    return last && due;
  }
  if (!due) {
    if (borrower) Requeue(task);
    return false;
  }
  if (const Loan* rival = FindLoan(task); rival != nullptr && !rival->remake) loans_.erase(task);
  racing_until_.erase(task);
  if (from != link_.self()) rounds_kept_here_ = 0;
  fork->pace.Observe(from, finished.took, finished.data.waited, fork->order.LengthRatio(fork->IndexOf(task)));
  // That counts the work before its checkpoint, and no time that its node withheld.
  const Duration cpu = std::get<Answer>(finished.ending).effort.time;
  fork->order.OnFinished(fork->IndexOf(task), cpu > 0s ? cpu : finished.took);
  if (fork->order.size() > 0) UpdateBacklog(*fork);
  if (from != link_.self() && fork->pace.IsSteadilySlow(from)) slow_until_[from] = link_.now() + kSlownessRemembered;
  if (fork->placement) {
    fork->placement->Observe(fork->IndexOf(task), from, finished);
    if (IsKnownSlow(from)) fork->placement->Avoid(from);
    // Results can be joined only in order, and those that wait for it are bounded.
    if (ready_bytes_ > link_.options().result_bytes / 2) fork->placement->LendInOrder();
  }
  MakeReady(*fork, fork->IndexOf(task), finished.ending);
  if (from == link_.self()) OnVacated(*fork);
  return true;
}

void Forks::OnCrawling(NodeId node) { slow_until_[node] = link_.now() + kSlownessRemembered; }

void Forks::Tick(const std::function<bool(const TaskId&)>& claimed) {
  for (; !retries_.empty() && retries_.begin()->first <= link_.now(); retries_.erase(retries_.begin())) {
    Requeue(retries_.begin()->second);
  }
  if (link_.now() < next_sweep_) return;
  NoteCrowding(std::exchange(next_sweep_, link_.now() + kSweepPeriod) - kSweepPeriod);
  ReleaseGivenUp();
  NoteCrawlingNode();
  DropSuspectHomes();
  RecallDearLoans();
  UpdateEstimates();
  std::vector<std::pair<TaskId, bool>> late;
  for (const auto& [task, loan] : loans_) {
    const bool is_late = loan.node == link_.self() ? !claimed(task) : IsLate(task, loan);
    if (is_late || IsQuickerHere(task, loan)) late.emplace_back(task, !is_late);
  }
  for (const auto& [task, is_quicker_here] : late) {
    const Loan& loan = loans_.at(task);
    Fork* fork = Find(task);
    if (fork != nullptr && fork->placement) {
      is_quicker_here ? fork->placement->KeepHere() : fork->placement->Avoid(loan.node);
    }
    const bool slow = (is_quicker_here || IsKnownSlow(loan.node)) && !link_.peers().IsSuspect(loan.node);
    if (slow) racing_until_[task] = Time::max();
    NoteEnd(task, loan, slow ? Span::Kind::kSlow : Span::Kind::kLost);
    loans_.erase(task);
    ++link_.progress().retried;
    MarkAgain(task);
    Requeue(task);
  }
}

// The join ends the job, so it waits for as long as any other test can still run.
void Forks::ReleaseGivenUp() {
  std::map<TaskId, Error>& held = given_up_.held();
  std::erase_if(held, [&](const auto& entry) {
    const TaskId& task = entry.first;
    const Fork* fork = Find(task);
    return fork == nullptr || !icl::contains(fork->unfinished, fork->IndexOf(task)) ||
           icl::contains(fork->pending, fork->IndexOf(task)) || loans_.contains(task);
  });
  if (held.empty()) return;
  const Fork& fork = *Find(held.begin()->first);
  if (icl::length(fork.unfinished) > held.size() && ready_bytes_ <= link_.options().result_bytes) return;
  // Only the first is joined, so its error speaks for the rest.
  constexpr std::size_t kMostNamed = 5;
  std::string& reason = held.begin()->second.message;
  for (const auto& [task, error] : held | std::views::take(kMostNamed) | std::views::drop(1))
    reason += "; " + error.message;
  if (held.size() > kMostNamed) reason += fmt::format("; and {} more were given up", held.size() - kMostNamed);
  for (const auto& [task, error] : std::exchange(held, {})) MakeReady(*Find(task), Find(task)->IndexOf(task), error);
}

void Forks::ShowLoans(TimelineBuilder& timeline) const {
  for (const auto& [task, loan] : loans_) {
    if (link_.now() - loan.lent < kSweepPeriod) continue;
    timeline.Add(task, loan.node, Span::Kind::kRunning, loan.lent, link_.now());
  }
}

const Forks::Fork* Forks::Find(const TaskId& task) const {
  const auto fork = FindForkOf(open_, task);
  return fork != open_.end() && fork->second.IndexOf(task) < fork->second.count ? &fork->second : nullptr;
}

bool Forks::IsKnownSlow(NodeId node) const {
  const auto slow = slow_until_.find(node);
  return slow != slow_until_.end() && link_.now() < slow->second;
}

bool Forks::IsUnfit(NodeId node) const {
  const auto unfit = unfit_.find(node);
  return unfit != unfit_.end() && link_.now() < unfit->second.until;
}

// A disk may be freed. The pauses grow, so that a task which fits nowhere is left to its owner, where failures count.
void Forks::NoteUnfit(NodeId node, ErrorCode why, Duration wasted) {
  if (why == ErrorCode::kCannotSpill && IsUnfit(node)) return;
  Unfit& unfit = unfit_[node];
  const Duration pause =
      std::max({kFullDiskRemembered, 2 * unfit.pause, kPausePerWaste * std::clamp<Duration>(wasted, 0s, kForGood)});
  unfit.pause = why == ErrorCode::kCannotSpill ? std::min(pause, kForGood) : kForGood;
  unfit.until = link_.now() + unfit.pause;
}

// A node may be too slow to have any pace. That shows if it has finished nothing, and it alone has several outliers.
void Forks::NoteCrawlingNode() {
  std::optional<NodeId> crawler;
  int outliers = 0;
  for (const auto& [task, loan] : loans_) {
    const Fork* fork = Find(task);
    if (fork == nullptr || !fork->pace.IsOutlier(link_.now() - loan.lent)) continue;
    if (crawler.value_or(loan.node) != loan.node || fork->pace.HasFinishedAny(loan.node)) return;
    crawler = loan.node;
    ++outliers;
  }
  if (outliers > 1 && crawler != link_.self()) slow_until_[*crawler] = link_.now() + kSlownessRemembered;
}

bool Forks::IsLate(const TaskId& task, const Loan& loan) {
  Peers& peers = link_.peers();
  const bool overdue = link_.now() - loan.confirmed > peers.patience();
  if (overdue) peers.SuspectIfSilent(loan.node);
  if (overdue || peers.IsSuspect(loan.node)) return true;
  const Fork* fork = Find(task);
  if (fork == nullptr || loan.remake) return false;
  if (fork->pending.empty() && fork->pace.IsSlow(loan.node)) slow_until_[loan.node] = link_.now() + kSlownessRemembered;
  return IsKnownSlow(loan.node) && DeservesBackup(*fork, task);
}

// A slow slot is better than none, except for a task that would end there after all other work.
bool Forks::DeservesBackup(const Fork& fork, const TaskId& task) const {
  if (fork.pending.empty()) return true;
  const Load& load = link_.node().cluster;
  const Effort expected = Expected(task);
  return load.work > 0s && link_.ticket()->has_checkpoints() && expected.time > kShortestMovedEarly &&
         load.IsPressing(expected);
}

bool Forks::IsQuickerHere(const TaskId& task, const Loan& loan) const {
  const Fork* fork = Find(task);
  if (fork == nullptr || !fork->placement || !fork->pending.empty()) return false;
  return !loan.remake && loan.node != link_.self() &&
         fork->placement->IsQuickerHere(fork->IndexOf(task), link_.now() - loan.lent, loan.worked.value_or(0s));
}

void Forks::UpdateBacklog(const Fork& fork) {
  const BacklogKey key = KeyOf(fork.family->id);
  if (fork.held || fork.pending.empty()) {
    backlog_.erase(key);
    forecast_.erase(key);
    starved_.erase(key);
  } else {
    if (fork.order.size() > 0) forecast_.insert(key);
    backlog_.insert(key);
  }
}

void Forks::Unpend(Fork& fork, std::uint32_t index) {
  fork.pending.subtract(index);
  if (!starved_.empty()) starved_.erase(KeyOf(fork.family->id));
  fork.order.OnGone(index);
  if (fork.placement) fork.placement->OnGone(index);
  if (fork.pending.empty()) UpdateBacklog(fork);
}

void Forks::NoteEnd(const TaskId& task, const Loan& loan, Span::Kind kind) {
  link_.timeline().Add(task, loan.node, kind, loan.lent, link_.now());
}

void Forks::Requeue(const TaskId& task) {
  Fork* fork = Find(task);
  if (fork == nullptr || loans_.contains(task) || !icl::contains(fork->unfinished, fork->IndexOf(task))) return;
  fork->pending.add(fork->IndexOf(task));
  fork->order.OnPending(fork->IndexOf(task));
  UpdateBacklog(*fork);
}

void Forks::MakeReady(Fork& fork, std::uint32_t index, Ending ending) {
  ++link_.progress().done;
  ready_bytes_ += SizeOf(ending);
  if (fork.family->id.parent.is_root() && !Interrupts(ending)) {
    efforts_.OnEnded(TaskId::FirstTryOf(fork.family->id.first_child + index), std::get<Answer>(ending));
  }
  fork.ready.emplace(index, std::move(ending));
  fork.unfinished.subtract(index);
  if (icl::contains(fork.pending, index)) Unpend(fork, index);
  if (!fork.unfinished.empty() || !fork.placement) return;
  fork.placement->OnAllFinished();
  rounds_.Add(fork.family->id, {fork.count, fork.rank}, std::move(fork.placement));
}

std::optional<Error> Forks::RetryOrGiveUp(const TaskId& task, const Error& error, bool is_remake) {
  if (error.kind == ErrorKind::kAbort || error.kind == ErrorKind::kBadInput) return error;
  // An owner runs whatever nobody else takes. So this node's part of the run must move, and the lead's part at once.
  if (error.code == ErrorCode::kToolUnfit) {
    if (link_.lead() == link_.self())
      link_.Abort(fmt::format("task {} cannot be run: {}", task.ToString(), error.message), error.code);
    return error;
  }
  // Likewise, by way of the parent's join. A remake has none: see Tasks::FailReaders.
  if (error.code == ErrorCode::kCannotSpill && link_.lead() != link_.self() && !is_remake) return error;
  // Without a lead no logged call can succeed, and that is no reason to give up on the task.
  const bool leaderless =
      error.code == ErrorCode::kLeadOutOfReach ||
      (link_.unanswered_since() && link_.now() - *link_.unanswered_since() > link_.peers().patience());
  int& failures = failures_[task];
  const bool gave_way = error.code == ErrorCode::kGaveWay || error.code == ErrorCode::kNoRoomForProgram;
  if (!gave_way && (!leaderless || failures < kMostFailures / 2)) ++failures;
  if (failures > kMostFailures) {
    const bool is_for_memory = error.code == ErrorCode::kCrowdedOut || error.code == ErrorCode::kTaskTooLarge;
    // The root has been tried only on this node, and another lead may do better.
    return Error{task.is_root() ? ErrorKind::kUnavailable : ErrorKind::kAbort,
                 fmt::format("task {} could not be run in {} attempts: {}", task.ToString(), failures, error.message),
                 is_for_memory ? error.code : ErrorCode::kOutOfAttempts};
  }
  ++link_.progress().retried;
  MarkAgain(task);
  retries_.emplace(link_.now() + kFirstRetryPause * (1 << std::max(failures - 1, 0)), task);
  return std::nullopt;
}

}  // namespace tine::schedule
