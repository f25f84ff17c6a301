// Replays one task of a saved run under an Inspector, from its beginning or from any checkpoint of it.
//
//   auto task = TRY(PastTask::Open(past, id));
//   TRY(task->Replay(task->starts().back(), inspector, stop));
//
// The checkpoints are those that were saved with the run, those in this host's CheckpointCache, and those that replays
// take as they go. See journal/kept-checkpoints.md.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "execute/task/inspector.h"
#include "execute/task/series_keeper.h"
#include "tools/replay/past_run.h"

namespace tine {

// Thread-safe: any number of replays may run at once. `past` must outlive it.
class PastTask {
 public:
  struct Start {
    TaskPosition position;
    std::optional<Checkpoint> checkpoint;  // Nothing, for the task's beginning.
    std::shared_ptr<BlobSource> blobs;
  };
  class Replayer;

  // kNotFound if there is no such task. Checkpoints that cannot be read are passed over.
  static Result<std::unique_ptr<PastTask>> Open(PastRun& past, const TaskId& task);
  // Leaves some of the checkpoints that its replays took in this host's cache.
  ~PastTask();

  PastRun& past() const { return past_; }
  const TaskId& id() const { return id_; }

  // In the order in which the task passed them, so the first is its beginning. The list changes as replays run, but a
  // Start stays usable.
  std::vector<Start> starts() const;
  // The last whose progress is less than that, or else the beginning.
  Start LastBefore(std::uint64_t progress) const;

  // On this thread, until the task ends or the inspector gives an error. If the checkpoint is damaged it goes from an
  // earlier start. Either way Inspector::Begin is called once, when all memory is in place.
  Result<TaskResult> Replay(const Start& start, Inspector& inspector, const std::stop_token& stop);

 private:
  class Packs;
  PastTask(PastRun& past, TaskSpec spec);

  PastRun& past_;
  const TaskSpec spec_;
  const TaskId id_ = spec_.id();
  const std::unique_ptr<Packs> packs_;
  const std::filesystem::path scratch_folder_;
  CheckpointSeries taken_{scratch_folder_};
  std::atomic<std::int64_t> taken_count_ = 0;

  mutable Mutex mutex_;
  std::unordered_set<Hash> refused_ GUARDED_BY(mutex_);  // By Checkpoint::contents.
};

// For one replay after another, in one sandbox. It must not outlive its task.
class PastTask::Replayer final : private SeriesKeeper {
 public:
  // Unless `is_paced`, it takes checkpoints only when an inspector says.
  Replayer(PastTask& task, bool is_paced);

  PastTask& task() const { return task_; }

  // The error's code is kBadCheckpoint if that start is of no use. It is then no longer among the task's starts, and
  // the inspector has not been called, but the host cannot be used again.
  Result<TaskResult> Run(const Start& start, Inspector& inspector, TaskHost& host, const std::stop_token& stop);
  // After a Run that was ended by its inspector, at a stop, with no breakpoint or watch left.
  void KeepSandbox() { is_sandbox_sound_ = true; }

  // The checkpoint that it took last, unless that was not kept.
  std::optional<Start> last_taken() const;
  using SeriesKeeper::last_cost;

 private:
  bool IsDue(const Occasion& occasion) override { return is_paced_ && SeriesKeeper::IsDue(occasion); }
  Duration TimeOf(const Checkpoint& checkpoint) override;

  PastTask& task_;
  const bool is_paced_;
  RunContext context_;
  std::unique_ptr<Runner> runner_;
  bool is_sandbox_sound_ = false;
};

}  // namespace tine
