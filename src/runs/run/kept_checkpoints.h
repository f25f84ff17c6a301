// The checkpoints that are saved with a run, so that a replay need not start at a task's beginning. Each task's are a
// pack of their own. See docs/formats/checkpoint.md and journal/kept-checkpoints.md.
#pragma once

#include <stop_token>

#include "execute/task/checkpoint_series.h"
#include "runs/run/record.h"

namespace tine {

// How long the end of a run waits for those of a task that has used so much processor time.
std::chrono::nanoseconds PatienceWithCheckpoints(std::chrono::nanoseconds work, bool passed);
// No shorter task keeps any.
inline constexpr std::chrono::seconds kShortestKeptIfFailed{1};
inline constexpr std::chrono::seconds kShortestKeptIfPassed{60};

// For a task that has used so much processor time, after compression.
std::uint64_t CheckpointBudgetBytes(std::chrono::nanoseconds work, bool passed);

// In the pack.
struct CheckpointList {
  std::vector<Checkpoint> checkpoints;
  std::vector<FileRef> outputs;  // The task's. The pack has none of their chunks.
  TINE_FIELDS(checkpoints, outputs)
  TINE_ADDED_FIELDS()
};

// What may go into a pack.
struct CheckpointsToKeep {
  TaskId task;
  std::shared_ptr<BlobSource> own_blobs;  // The task's, as far as they can still be had.
  CheckpointSeries::Ranking ranking;
  std::vector<FileRef> outputs;
  std::uint64_t budget_bytes = 0;

  std::chrono::nanoseconds work() const { return ranking.checkpoints.front()->head().work; }
};

struct CheckpointPack {
  Pack pack;
  FileRef list;
  TINE_FIELDS(pack, list)

  KeptCheckpoints Of(const TaskId& task) const { return {.task = task, .pack = pack.file, .list = list}; }
};

// Takes them in order of rank, until the budget is used or `enough` is requested. kNotFound if not even one fits.
Result<CheckpointPack> WriteCheckpointPack(const CheckpointsToKeep& offered, BlobSink& sink,
                                           const std::stop_token& enough = {});

}  // namespace tine
