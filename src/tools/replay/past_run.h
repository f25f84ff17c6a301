// Reaches any task or step of a saved run, in this process.
//
//   auto past = TRY(PastRun::Open(saved));
//   const TaskSpec spec = TRY(past->Reach(task));
//   auto runner = TRY(Runner::Create(past->context()));
//   TRY(runner->Run(spec, *past->HostFor(task, stop), stop));
//
// What the run's trail has is read from there. The rest is made again by executing the tasks that made it, on this
// host's cores, and no more of them than is needed. If one of them differs from the record, the error is kAbort.
#pragma once

#include "tools/replay/omissions.h"
#include "tools/replay/past_host.h"

namespace tine {

// Of an execution with the record.
struct ReplayComparison {
  std::optional<std::string> mismatch;  // The first.
  Omissions omissions;
};

// Thread-safe. It must outlive every Runner, host and Blob that comes of it.
class PastRun {
 public:
  // `saved` must outlive it. Calls that are executing tasks fail with kCancelled once `stop` is requested.
  // By default its cache may take half of the host's memory.
  static Result<std::unique_ptr<PastRun>> Open(SavedRun& saved, std::stop_token stop = {},
                                               std::optional<std::uint64_t> memory_bytes = {});
  // The same with the trail of an excerpt of the run, whose files `source` has, in place of the run's own.
  static Result<std::unique_ptr<PastRun>> Open(SavedRun& saved, const Trail& trail, std::shared_ptr<BlobSource> source);
  ~PastRun();

  SavedRun& saved() const;
  // The job, the program, and the cache.
  const RunContext& context() const;
  // The memory that the root starts with.
  const Ref& first_snapshot() const;
  BlobSource& blobs() const;
  const GivenLog& log() const;

  // kNotFound if there is no such task. It need never have been joined. Its host supplies its grants of heap.
  Result<TaskSpec> Reach(const TaskId& task);
  Result<TaskSpec> Reach(const TaskId& task, std::stop_token stop);
  // For one attempt at a task, with a Runner of the caller's own: its blobs, its logged values and its children's
  // results. `on_event` is called on the Runner's thread, while the task is inside a gate call, and may block it. Step
  // K has just been joined when it is given an event::Joined for the child saved().StepAt(K)->task.
  std::unique_ptr<PastHost> HostFor(const TaskId& task, std::stop_token stop, PastHost::OnEvent on_event = {});
  // The same for the forks of an attempt that has left the record: its children are executed from its own snapshots.
  // The last such host must be gone.
  std::unique_ptr<TaskHost> HostApartFor(const TaskId& task, std::stop_token stop);

  // The events of the task that joined `child`, as Journal::ThroughJoinOf gives them.
  Result<std::vector<TaskEvent>> EventsThroughJoinOf(const TaskId& child);
  // Executes what that would, and no more.
  Result<> AwaitJoinOf(const TaskId& child);
  Result<> AwaitJoinOf(const TaskId& child, std::stop_token stop);
  // All of it, even if its result is known.
  Result<std::shared_ptr<const TaskResult>> Execute(const TaskId& task);
  // A hint that all of a reached task's events will be wanted.
  void ExecuteSoon(const TaskId& task);
  // Executes a task and all that it joined, up to a step, and compares each of those steps with the record; and, if
  // its own join is among them, its text and files.
  Result<ReplayComparison> Verify(const TaskId& task, StepNumber last);
  // The same for one that has no step. See FindUnjoined.
  Result<ReplayComparison> VerifyUnjoined(const Leftover& child);

  // Whether an execution has taken what a test's `before` left from the record.
  bool has_spared_before() const;

  // See Executions::Ration and Executions::EndRation.
  void Ration(std::size_t count, TaskId exempt);
  bool EndRation();
  // Charges the ration for the tasks that reading all of a task's fork snapshot would execute first.
  Result<> ChargeForSnapshot(const TaskId& task);

 private:
  struct State;
  static Result<std::unique_ptr<PastRun>> Open(std::unique_ptr<State> state);
  explicit PastRun(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tine
