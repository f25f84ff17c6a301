#pragma once

#include <condition_variable>
#include <deque>
#include <list>

#include "base/worker_pool.h"
#include "execute/task/runner.h"
#include "tools/replay/journal.h"
#include "tools/replay/saved_run.h"

namespace tine {

// What is known of a past run's tasks, and the executions that find out more. A task is executed on a thread of its
// own, and only for as long as someone is waiting for something that it has yet to do. Then it is parked, or dismissed
// if many are. It is executed again only if more is wanted of it then, or a blob that the cache has let go.
// Thread-safe.
//
// Every step that is executed is compared with the record. A difference is kAbort.
class Executions {
 public:
  // Who is waiting.
  struct Caller {
    std::stop_token stop;
    bool is_execution = false;  // Then its core is free meanwhile.
  };
  using HostMaker = std::function<std::unique_ptr<TaskHost>(const TaskId& task, const Caller& caller)>;

  // `trail` is the start of the root's journal, as it was saved. It is believed as far as it agrees with the record.
  Executions(const SavedRun& saved, const RunContext& context, std::vector<TaskEvent> trail, HostMaker make_host);
  // For the descendants of an attempt at `parent` that has left the record. Only that attempt speaks for `parent`, and
  // nothing is compared.
  Executions(const SavedRun& saved, const RunContext& context, const TaskId& parent, HostMaker make_host);
  // Ends every execution. It must be called before what the hosts use is destroyed.
  void Stop();

  // These execute what they must. kNotFound if the task ends without doing what is asked for.
  Result<TaskSpec> SpecOf(const TaskId& task, const Caller& caller);
  Result<std::shared_ptr<const TaskResult>> ResultOf(const TaskId& task, std::size_t grants, const Caller& caller);
  // If `wanted_bytes` is 0, the trail or an execution of the task says what it asked for.
  Result<Range> GrantTo(const TaskId& task, std::size_t grants, std::uint64_t wanted_bytes, const Caller& caller);
  Result<> AwaitJoinOf(const TaskId& child, const Caller& caller);
  Result<std::vector<TaskEvent>> JournalThroughJoinOf(const TaskId& child, const Caller& caller);
  Result<> Remake(const Ref& ref, const Caller& caller);
  // Executes all of the task, even if its result is known.
  Result<std::shared_ptr<const TaskResult>> Execute(const TaskId& task, const Caller& caller);

  // Executes the task when a core is idle. False, and nothing, if its fork is not known yet.
  bool Wish(const TaskId& task);
  bool HasResult(const TaskId& task);

  // From the host of any attempt at a task. The first to tell counts. `grants` is how many the child has had.
  void Fork(std::shared_ptr<const ForkSpec> fork);
  void Grant(const TaskId& child, std::size_t grants, Range grant);
  // From the host of a task's execution. Both return only once someone wants it to go on.
  Result<> Witness(const TaskId& task, TaskEvent event, const Caller& caller);
  Result<> Pace(const TaskId& task, const Caller& caller);

  // From now on only `count` more tasks are started, apart from the root, and `exempt` with its descendants. Whoever
  // waits for one beyond those fails.
  void Ration(std::size_t count, TaskId exempt);
  // Takes these out of the ration, as if they were started. An error if that overdraws it.
  Result<> Charge(std::span<const TaskId> tasks);
  // False if the ration was overdrawn, after which any call may fail.
  bool EndRation();

  // The first difference from the record that an execution has shown.
  std::optional<std::string> mismatch();

  std::size_t cores() const { return cores_; }

 private:
  using Goal = std::function<bool()>;  // Called under the lock.
  using Lock = std::unique_lock<std::mutex>;

  struct Task {
    std::map<std::uint32_t, std::shared_ptr<const ForkSpec>> forks;  // By first child.
    std::vector<Range> grants;
    std::vector<std::shared_ptr<const TaskResult>> results;  // A kNeedsHeap for each grant, and then the real one.

    bool started = false;
    bool wished = false;
    std::optional<Result<>> ended;
    std::stop_source dismissal{std::nostopstate};  // Of its latest execution.
    std::size_t executions = 0;
    std::size_t witnessed = 0;  // Events of its latest execution, which may still be behind the journal.
    Journal journal;
    std::list<const Goal*> goals;
    std::condition_variable_any changed;
  };

  // Has `id` executed until `goal` is true. `failing` says what it means if the task ends first.
  Result<> Pursue(Lock& lock, const TaskId& id, const Goal& goal, const Caller& caller, std::string_view failing);
  Result<const Journal*> JournalWith(Lock& lock, const TaskId& child, const Caller& caller);
  Result<> Wait(Lock& lock, Task& task, const Goal& until, const Caller& caller);
  static bool IsWanted(const Task& task);
  std::unexpected<Error> NoteMismatch(Error error);
  bool TakeFromRation(const TaskId& id);
  std::unexpected<Error> Overdraw();
  void Start(const TaskId& id);
  void StartWishes();
  void Run(const TaskId& id, std::stop_source dismissal);
  Result<TaskResult> RunOnce(const TaskId& id, const Caller& caller);
  Result<> Conclude(const TaskId& id, TaskResult result);

  void Believe(const TaskEvent& event);
  Result<> Compare(const TaskId& id, const TaskEvent& event) const;
  std::shared_ptr<const ForkSpec> ForkOf(const TaskId& id);

  const SavedRun& saved_;
  const RunContext& context_;
  const HostMaker make_host_;
  const std::size_t cores_;
  std::stop_source stop_;
  bool apart_ = false;

  std::mutex mutex_;
  Journal trail_;
  std::unordered_map<TaskId, Task> tasks_;
  std::deque<TaskId> wishes_;
  std::list<Task*> parked_;  // Oldest first, without the root. Each holds a thread and a sandbox.
  std::optional<std::string> mismatch_;
  std::optional<std::size_t> ration_;
  TaskId exempt_;
  bool overdrawn_ = false;
  std::size_t running_ = 0;  // Executions that are not waiting.
  std::vector<std::unique_ptr<Runner>> idle_runners_;

  WorkerPool threads_{SIZE_MAX};
};

// "step 17 (the join of task 0.16)".
std::string DescribeStep(StepNumber number, const TaskId& task);

}  // namespace tine
