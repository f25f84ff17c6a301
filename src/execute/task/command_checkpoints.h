#pragma once

#include "execute/command/command.h"
#include "execute/task/checkpoint_codec.h"
#include "execute/task/runner.h"
#include "execute/task/transcriber.h"

namespace tine {

// One attempt's checkpoints of a test that is a command, with its text and long files. They are for losses and
// preemption: a replay cannot stop within a command, so none is kept with the run.
class CommandCheckpoints {
 public:
  // `from` is as for Runner::Run.
  CommandCheckpoints(const RunContext& context, const TaskSpec& task, AttemptBlobs& blobs, TaskHost& host,
                     const Resumption* from);

  // Fills the files and the transcriber, which must be new. Null, if the attempt starts at the beginning.
  Result<std::shared_ptr<const CommandResumption>> Resume(OutFiles& files, Transcriber& transcriber);

  bool IsDue(const CommandUsage& usage);
  // Once one is due.
  Result<> Take(PausedCommand& command, OutFiles& files, Transcriber& transcriber);

 private:
  const RunContext& context_;
  const TaskSpec& task_;
  AttemptBlobs& blobs_;
  const Resumption* const from_;
  CheckpointKeeper* keeper_ = nullptr;
};

}  // namespace tine
