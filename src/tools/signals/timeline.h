// A task of a past run, by its simulated time. What came before its fork, such as a shared boot, is part of it.
#pragma once

#include <future>

#include "base/mutex.h"
#include "tools/signals/probed_replay.h"

namespace tine {

struct When {
  // After the last evaluation at or before this. Without one: where the task failed, or else after its last evaluation.
  std::optional<std::uint64_t> time;
  std::optional<std::uint64_t> evaluation = {};  // Or just after this one, which has that time.
};

struct TaskMoment {
  TaskId task;                   // An ancestor, if it is before the fork.
  std::uint64_t evaluation = 0;  // It is just after this one,
  std::uint64_t time = 0;
  bool is_at_end = false;  // or else where the task fails or exits, within that one or after it.
};

// From one place at which a replay can start, up to the next.
struct TaskStretch {
  std::size_t generation = 0;  // 0 is the task itself, and 1 its parent.
  PastTask::Start start;
};

// Thread-safe.
class TaskTimeline {
 public:
  // With `counts_evaluations`, the time is the number of evaluations.
  static Result<std::unique_ptr<TaskTimeline>> Open(PastRun& past, const TaskId& task, bool counts_evaluations = false);

  const Program& program() const { return program_; }
  // kBadInput if the run was aborted before the task ended, so that a replay to its end may never return.
  // But a task ends where it asks for more than its log has.
  Result<> CheckHasEnd();
  PastTask& task_of(const TaskMoment& moment) const;

  // Calls `look` there, last of all. It may also be called at a few moments before, and errors there do not count.
  // If the task has destroyed a model that is `watched` by the time it fails, the end is after its last evaluation.
  using Look = std::function<Result<>(const HaltedTask& task)>;
  Result<TaskMoment> Visit(const When& when, const Watched& watched, const Look& look);
  // The same, for whichever models the task has.
  Result<TaskMoment> Find(const When& when, const Look& look = nullptr, const std::stop_token& stop = {});

  // Samples each evaluation, from the last at or before `from` to the last at or before `to`, and some before those.
  // Given a `start`, it takes no checkpoints, which would crowd out those of whoever found that one.
  using OnLog = decltype(ReplayPlan::on_log);
  Result<Halt> Follow(std::uint64_t from, std::uint64_t to, const Watched& watched, const OnLog& on_log,
                      const std::stop_token& stop = {}, const std::optional<TaskStretch>& start = std::nullopt);
  // Replays from as late as it can, such that `evaluation` ends on the way.
  Result<Halt> ReplayThrough(std::uint64_t evaluation, const ReplayPlan& plan, const std::stop_token& stop = {});

  // In order, up to the one in which the task comes to `time`, or to its end. For a time, they stop short
  // where checkpoints cannot show that it has never gone back.
  Result<std::vector<TaskStretch>> StretchesUntil(std::uint64_t time);
  // Up to the one in which that evaluation ends.
  Result<std::vector<TaskStretch>> StretchesThrough(std::uint64_t evaluation);
  // Up to the one that has `when`.
  Result<std::vector<TaskStretch>> StretchesUpTo(const When& when);
  // The stretches up to the last that `is_early`. The first is taken to be. The search goes back from `guess`.
  Result<std::vector<TaskStretch>> CutAfterLast(const std::function<Result<bool>(const TaskStretch&)>& is_early,
                                                const std::function<bool(const TaskStretch&)>& guess);
  // The first that ends in it.
  Result<std::uint64_t> FirstEvaluationOf(const TaskStretch& stretch);
  // Of the first that begins in it or later; probe::kNever if there is none.
  Result<std::uint64_t> FirstTimeOf(const TaskStretch& stretch);
  // It goes on into later stretches, until the plan stops it.
  Result<Halt> Replay(const TaskStretch& from, ReplayPlan plan, const std::stop_token& stop = {});

 private:
  struct Generation {
    TaskId id;
    std::unique_ptr<PastTask> task;
    std::uint64_t last_evaluation = probe::kNever;  // That ended before the fork.
  };
  using HasModel = std::function<bool(const abi::Simulation&)>;

  TaskTimeline(const Program& program, const SignalProbe::Symbols& symbols, bool counts_evaluations)
      : program_(program), symbols_(symbols), counts_evaluations_(counts_evaluations) {}

  Result<TaskMoment> Visit(const When& when, const Watched& watched, const HasModel& has_model, const Look& look,
                           const std::stop_token& stop = {});
  bool SoonPassesItsLog();
  TaskMoment MomentAt(const Halt& halt) const;
  std::vector<TaskStretch> Stretches() const;
  // At its start, or else at its first evaluation's.
  Result<Halt> Sound(const TaskStretch& stretch, bool at_start);

  const Program& program_;
  const SignalProbe::Symbols symbols_;
  const bool counts_evaluations_;
  std::vector<Generation> generations_;
  Mutex mutex_;
  std::map<std::tuple<std::size_t, Hash, bool>, std::shared_future<Result<Halt>>> soundings_ GUARDED_BY(mutex_);
};

}  // namespace tine
