#pragma once

#include "compute/engine/site.h"
#include "execute/task/series_keeper.h"
#include "execute/task/test_view.h"

namespace tine::engine {

class Driver;

// For a task that has just ended on this node, after computing for so long: see RunServices::SaveTask.
void SaveIfWorthIt(Driver& driver, const std::shared_ptr<Site>& site, const TaskSpec& spec, const TaskResult& result,
                   const schedule::Answer& answer, schedule::Duration took);

// For a child of the root that ended anywhere: the same for it and for the tasks below it, but for those that `saved`
// has. `reader` brings their blobs to this node.
Result<> SaveWhatIsLacking(Driver& driver, const std::shared_ptr<Site>& site, const schedule::Finished& child,
                           bool is_of_list, const SavedTasks& saved, BlobSource& reader);

// For a test that an abort has stopped on this node. They go into a pack as if some task below it had made them.
void SaveFilesOfStoppedTest(Driver& driver, const std::shared_ptr<Site>& site, std::uint32_t test,
                            std::span<const WholeFile> files);

// The checkpoints of one attempt that may be saved with its run.
class KeptSeries {
 public:
  // With a `leader` they are those that the attempt takes anyway, for the loss of its node.
  KeptSeries(const std::filesystem::path& folder, CheckpointKeeper* leader);

  CheckpointKeeper& keeper() { return keeper_; }
  // When the task has ended: see RunServices::SaveCheckpoints.
  void SaveIfWorthIt(Driver& driver, const std::shared_ptr<Site>& site, const TaskId& task,
                     const TaskResult& result) const;

 private:
  CheckpointSeries series_;
  SeriesKeeper keeper_;
};

}  // namespace tine::engine
