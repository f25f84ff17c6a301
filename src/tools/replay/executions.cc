#include "tools/replay/executions.h"

#include "abi/stream_indices.h"
#include "cluster/config/config.h"

namespace tine {
namespace {

constexpr std::size_t kMostParked = 64;

std::shared_ptr<const TaskResult> NeedsHeap(std::uint64_t wanted_bytes) {
  return std::make_shared<const TaskResult>(
      TaskResult{.outcome = Outcome::kNeedsHeap, .wanted_heap_bytes = wanted_bytes});
}

std::size_t CoresWithin(const MemoryBudget& budget) {
  return std::min(*NodeResources().OnThisHost()->slots, MostSlotsWithin(budget.limit_bytes()));
}

}  // namespace

std::string DescribeStep(StepNumber number, const TaskId& task) {
  return fmt::format("step {} (the join of task {})", number, task.ToString());
}

Executions::Executions(const SavedRun& saved, const RunContext& context, std::vector<TaskEvent> trail,
                       HostMaker make_host)
    : saved_(saved),
      context_(context),
      make_host_(std::move(make_host)),
      cores_(CoresWithin(context.cache.account().budget())) {
  const TaskId root = TaskId::Root();
  tasks_.reserve(saved.steps().size());
  for (TaskEvent& event : trail) {
    const auto* forked = std::get_if<event::Forked>(&event);
    const auto* joined = std::get_if<event::Joined>(&event);
    if (forked != nullptr && forked->fork->parent != root) break;
    if (joined != nullptr && !(ForkOf(root.Child(joined->child)) && saved.StepOf(root.Child(joined->child)))) break;
    if (!Compare(root, event)) break;
    Believe(event);
    trail_.Add(std::move(event));
  }
}

Executions::Executions(const SavedRun& saved, const RunContext& context, const TaskId& parent, HostMaker make_host)
    : Executions(saved, context, std::vector<TaskEvent>(), std::move(make_host)) {
  apart_ = true;
  tasks_[parent].started = true;
}

void Executions::Stop() {
  stop_.request_stop();
  threads_.Stop();
}

Result<TaskSpec> Executions::SpecOf(const TaskId& task, const Caller& caller) {
  if (task.is_root()) return TaskSpec();
  Lock lock(mutex_);
  TRY(Pursue(lock, task.Parent(), [&] { return ForkOf(task) != nullptr; }, caller, "forks no task " + task.ToString()));
  const std::shared_ptr<const ForkSpec> fork = ForkOf(task);
  return TaskSpec{fork, task.number() - fork->first_child};
}

Result<std::shared_ptr<const TaskResult>> Executions::ResultOf(const TaskId& task, std::size_t grants,
                                                               const Caller& caller) {
  Lock lock(mutex_);
  const auto& results = tasks_[task].results;
  TRY(Pursue(lock, task, [&] { return results.size() > grants; }, caller, "asks for no more heap"));
  return results[grants];
}

Result<Range> Executions::GrantTo(const TaskId& task, std::size_t grants, std::uint64_t wanted_bytes,
                                  const Caller& caller) {
  Lock lock(mutex_);
  Task& asking = tasks_[task];
  if (asking.results.size() == grants && wanted_bytes > 0) asking.results.push_back(NeedsHeap(wanted_bytes));
  asking.changed.notify_all();
  const Result<> granted = Pursue(
      lock, task.Parent(), [&] { return asking.grants.size() > grants; }, caller,
      fmt::format("never joins task {}, which needs more heap", task.ToString()));
  // No other task gets the indices of one that is never joined, so it may choose its own.
  const auto& parent_ended = tasks_[task.Parent()].ended;
  if (!granted && wanted_bytes >= abi::kWantsIndices && parent_ended && *parent_ended) return Range{};
  TRY(granted);
  return asking.grants[grants];
}

Result<> Executions::AwaitJoinOf(const TaskId& child, const Caller& caller) {
  Lock lock(mutex_);
  TRY(JournalWith(lock, child, caller));
  return {};
}

Result<std::vector<TaskEvent>> Executions::JournalThroughJoinOf(const TaskId& child, const Caller& caller) {
  Lock lock(mutex_);
  return TRY(JournalWith(lock, child, caller))->ThroughJoinOf(child);
}

Result<const Journal*> Executions::JournalWith(Lock& lock, const TaskId& child, const Caller& caller) {
  if (child.Parent().is_root() && trail_.HasJoinOf(child)) return &trail_;
  const Journal& journal = tasks_[child.Parent()].journal;
  TRY(Pursue(
      lock, child.Parent(), [&] { return journal.HasJoinOf(child); }, caller, "never joins task " + child.ToString()));
  return &journal;
}

Result<> Executions::Remake(const Ref& ref, const Caller& caller) {
  Lock lock(mutex_);
  Task& task = tasks_[ref.origin];
  // An execution that is under way, or over, may have made it already, and the cache have let it go since.
  for (const std::size_t earlier = task.executions;;) {
    const Result<> made = Pursue(
        lock, ref.origin, [&] { return context_.cache.Contains(ref.hash); }, caller,
        "does not make the block that it made in the recorded run");
    if (made || !task.ended || !*task.ended || task.executions > earlier + 1) return made;
    task.ended.reset();
    task.started = false;
    Start(ref.origin);
  }
}

Result<std::shared_ptr<const TaskResult>> Executions::Execute(const TaskId& task, const Caller& caller) {
  Lock lock(mutex_);
  const Task& state = tasks_[task];
  TRY(Pursue(lock, task, [&] { return state.ended.has_value(); }, caller, {}));
  TRY(*state.ended);
  return state.results.back();
}

std::optional<std::string> Executions::mismatch() {
  const Lock lock(mutex_);
  return mismatch_;
}

std::unexpected<Error> Executions::NoteMismatch(Error error) {
  if (!mismatch_) mismatch_ = error.message;
  return std::unexpected(std::move(error));
}

bool Executions::Wish(const TaskId& task) {
  const Lock lock(mutex_);
  if (!ForkOf(task)) return false;
  if (!std::exchange(tasks_[task].wished, true)) wishes_.push_back(task);
  tasks_[task].changed.notify_all();
  StartWishes();
  return true;
}

bool Executions::HasResult(const TaskId& task) {
  const Lock lock(mutex_);
  return !tasks_[task].results.empty();
}

void Executions::Ration(std::size_t count, TaskId exempt) {
  const Lock lock(mutex_);
  ration_ = count;
  exempt_ = std::move(exempt);
}

Result<> Executions::Charge(std::span<const TaskId> tasks) {
  const Lock lock(mutex_);
  for (const TaskId& id : tasks) {
    if (!TakeFromRation(id)) return Overdraw();
  }
  return {};
}

bool Executions::EndRation() {
  const Lock lock(mutex_);
  if (overdrawn_) return false;
  ration_.reset();
  return true;
}

void Executions::Fork(std::shared_ptr<const ForkSpec> fork) {
  const Lock lock(mutex_);
  Task& parent = tasks_[fork->parent];
  parent.forks.emplace(fork->first_child, fork);
  parent.changed.notify_all();
}

void Executions::Grant(const TaskId& child, std::size_t grants, Range grant) {
  const Lock lock(mutex_);
  if (tasks_[child].grants.size() == grants) tasks_[child].grants.push_back(grant);
  tasks_[child.Parent()].changed.notify_all();
}

Result<> Executions::Witness(const TaskId& task, TaskEvent event, const Caller& caller) {
  Lock lock(mutex_);
  if (const Result<> same = Compare(task, event); !same) return NoteMismatch(same.error());
  Task& state = tasks_[task];
  if (state.witnessed++ == state.journal.size()) state.journal.Add(std::move(event));
  state.changed.notify_all();
  lock.unlock();
  return Pace(task, caller);
}

Result<> Executions::Pace(const TaskId& task, const Caller& caller) {
  Lock lock(mutex_);
  Task& state = tasks_[task];
  if (IsWanted(state)) return {};
  if (!task.is_root()) parked_.push_back(&state);
  if (parked_.size() > kMostParked) {
    Task& oldest = *parked_.front();
    parked_.pop_front();
    if (!IsWanted(oldest)) oldest.dismissal.request_stop();
  }
  const Result<> wanted = Wait(lock, state, [&] { return IsWanted(state); }, caller);
  parked_.remove(&state);
  return wanted;
}

bool Executions::IsWanted(const Task& task) {
  return task.wished || std::ranges::any_of(task.goals, [](const Goal* goal) { return !(*goal)(); });
}

Result<> Executions::Pursue(Lock& lock, const TaskId& id, const Goal& goal, const Caller& caller,
                            std::string_view failing) {
  if (goal()) return {};
  if (!TakeFromRation(id)) return Overdraw();
  Task& task = tasks_[id];
  const auto position = task.goals.insert(task.goals.end(), &goal);
  Start(id);
  task.changed.notify_all();
  const Result<> waited = Wait(lock, task, [&] { return task.ended || goal(); }, caller);
  task.goals.erase(position);
  if (goal()) return {};
  TRY(waited);
  TRY(*task.ended);
  return Fail(ErrorKind::kNotFound, "task {} {}", id.ToString(), failing);
}

Result<> Executions::Wait(Lock& lock, Task& task, const Goal& until, const Caller& caller) {
  if (until()) return {};
  if (caller.is_execution) --running_;
  StartWishes();
  const bool done = task.changed.wait(lock, caller.stop, until);
  if (caller.is_execution) ++running_;
  if (!done) return Fail(ErrorKind::kCancelled, "stopped");
  return {};
}

bool Executions::TakeFromRation(const TaskId& id) {
  if (!ration_ || id.is_root() || tasks_[id].started || (!exempt_.empty() && exempt_.Contains(id))) return true;
  if (*ration_ == 0) return false;
  --*ration_;
  return true;
}

std::unexpected<Error> Executions::Overdraw() {
  overdrawn_ = true;
  return Fail(ErrorKind::kUnavailable, "too many tasks would have to be executed here");
}

void Executions::Start(const TaskId& id) {
  Task& task = tasks_[id];
  if (std::exchange(task.started, true)) return;
  ++running_;
  ++task.executions;
  task.witnessed = 0;
  task.dismissal = std::stop_source();
  threads_.Post([this, id, dismissal = task.dismissal] { Run(id, dismissal); });
}

void Executions::StartWishes() {
  for (; running_ < cores_ && !wishes_.empty() && TakeFromRation(wishes_.front()); wishes_.pop_front()) {
    Start(wishes_.front());
  }
}

void Executions::Run(const TaskId& id, std::stop_source dismissal) {
  const std::stop_callback stopping(stop_.get_token(), [&] { dismissal.request_stop(); });
  Result<TaskResult> result = RunOnce(id, {dismissal.get_token(), /*is_execution=*/true});
  const Lock lock(mutex_);
  Task& task = tasks_[id];
  if (!result && dismissal.stop_requested() && !stop_.stop_requested()) {
    task.started = false;
    if (IsWanted(task)) Start(id);
  } else {
    task.ended = result ? Conclude(id, *std::move(result)) : std::unexpected(result.error());
  }
  task.changed.notify_all();
  --running_;
  StartWishes();
}

Result<TaskResult> Executions::RunOnce(const TaskId& id, const Caller& caller) {
  const TaskSpec spec = TRY(SpecOf(id, caller));
  std::unique_ptr<Runner> runner;
  if (const Lock lock(mutex_); !idle_runners_.empty()) {
    runner = std::move(idle_runners_.back());
    idle_runners_.pop_back();
  }
  if (!runner) runner = TRY(Runner::Create(context_));
  TaskResult result = TRY(runner->Run(spec, *make_host_(id, caller), caller.stop));
  if (const Lock lock(mutex_); idle_runners_.size() < cores_) idle_runners_.push_back(std::move(runner));
  return result;
}

Result<> Executions::Conclude(const TaskId& id, TaskResult result) {
  auto& results = tasks_[id].results;
  if (results.empty() || results.back()->outcome == Outcome::kNeedsHeap) {
    results.push_back(std::make_shared<const TaskResult>(std::move(result)));
  } else if (EncodeFixed(*results.back()) != EncodeFixed(result)) {
    return NoteMismatch({ErrorKind::kAbort, fmt::format("{} differs from the record: the task gave another result",
                                                        DescribeStep(saved_.StepOf(id).value_or(0), id))});
  }
  return {};
}

void Executions::Believe(const TaskEvent& event) {
  const TaskId root = TaskId::Root();
  if (const auto* forked = std::get_if<event::Forked>(&event)) {
    tasks_[root].forks.emplace(forked->fork->first_child, forked->fork);
  } else if (const auto* joined = std::get_if<event::Joined>(&event)) {
    tasks_[root.Child(joined->child)].results.push_back(joined->result);
  } else if (const auto* asked = std::get_if<event::AskedForHeap>(&event)) {
    tasks_[root.Child(asked->child)].results.push_back(NeedsHeap(asked->wanted_bytes));
  } else if (const auto* granted = std::get_if<event::Granted>(&event)) {
    tasks_[root.Child(granted->child)].grants.push_back(granted->grant);
  }
}

Result<> Executions::Compare(const TaskId& id, const TaskEvent& event) const {
  const auto* joined = std::get_if<event::Joined>(&event);
  if (joined == nullptr || apart_) return {};
  const TaskId child = id.Child(joined->child);
  // The record has none of the joins of a task that was not joined itself, nor the last ones of an aborted run.
  const std::optional<StepNumber> number = saved_.StepOf(child);
  if (!number || saved_.steps()[*number - 1].digest == joined->digest) return {};
  return Fail(ErrorKind::kAbort, "{} differs from the record", DescribeStep(*number, child));
}

std::shared_ptr<const ForkSpec> Executions::ForkOf(const TaskId& id) {
  const auto& forks = tasks_[id.Parent()].forks;
  const auto after = forks.upper_bound(id.number());
  if (after == forks.begin()) return nullptr;
  const std::shared_ptr<const ForkSpec>& fork = std::prev(after)->second;
  return id.number() - fork->first_child < fork->count ? fork : nullptr;
}

}  // namespace tine
