#pragma once

#include <chrono>
#include <memory>
#include <stop_token>

#include "base/profile/phase_times.h"
#include "data/store/cache.h"
#include "execute/program/program.h"
#include "execute/task/file_tables.h"
#include "execute/task/host.h"
#include "execute/task/shared_test_list.h"

namespace tine {

class Inspector;
struct Resumption;

// What a node has set up for a run. It must outlive the run's Runners.
struct RunContext {
  JobSpec job;
  std::shared_ptr<const Program> program;
  RunCache& cache;
  // How much memory each Runner may count on for what it keeps mapped or unsealed. It never changes an answer.
  std::uint64_t window_bytes = 256 << 20;
  Inspector* inspector = nullptr;  // If a debugger is looking.
  std::shared_ptr<FileTables> file_tables = std::make_shared<FileTables>();
  std::shared_ptr<SharedTestList> test_list = std::make_shared<SharedTestList>();
  CheckpointKeeper* checkpoint_keeper = nullptr;  // In place of the host's.
};

// Runs one run's tasks, one at a time, in one sandbox process. Reuse it: a sibling of the last task starts in
// microseconds, with its working set already mapped. It may move between threads.
class Runner {
 public:
  static Result<std::unique_ptr<Runner>> Create(const RunContext& context);
  ~Runner();

  // Blocks until the task ends, and leaves the blobs that it made in the run's cache. A stop request interrupts the
  // task's own code, but the host must interrupt its own calls. After an error the Runner must be destroyed.
  //
  // With `from`, the host is told again of the blobs that the task still needs and, for a root, of all that it has
  // published and witnessed. If that checkpoint is of no use the error's code is kBadCheckpoint. Nothing has then been
  // published or witnessed, but the host's log may have moved.
  Result<TaskResult> Run(const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                         const Resumption* from = nullptr);

  // Lets its sandbox begin to end, so that many can do so at once. It must then be destroyed.
  void Kill();

  // The sandbox's, since the last call.
  ProcessorTime TakeProcessorTime();
  // How much of its snapshot and inputs the last task read that the one before had not.
  std::uint64_t faulted_bytes() const;
  // About the most memory that the last task had written at once.
  std::uint64_t MeasurePeakBytes();

 private:
  struct State;
  explicit Runner(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tine
