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

class CommandDebugger;
class Inspector;
struct Resumption;
class SharedImages;
std::shared_ptr<SharedImages> MakeSharedImages();
class InlineResults;
std::shared_ptr<InlineResults> MakeInlineResults();
class LoopEnds;
std::shared_ptr<LoopEnds> MakeLoopEnds();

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
  std::shared_ptr<SharedImages> images = MakeSharedImages();
  std::shared_ptr<InlineResults> inline_results = MakeInlineResults();
  // In a replay: an output of that test's that the run still has, by its name in the record.
  std::function<std::optional<FileRef>(const TaskId&, const std::string&)> saved_output = nullptr;
  CommandDebugger* command_debugger = nullptr;  // In place of an inspector, for a command or a step.
  std::shared_ptr<LoopEnds> loop_ends = MakeLoopEnds();
  std::function<void(std::string_view path)> on_opened = nullptr;  // See abi::command::kTraceOpens.
};

// Runs one run's tasks, one at a time. Reuse it: a sibling of the last task may then start in microseconds, with its
// working set already mapped. It may move between threads.
class Runner {
 public:
  // One for any task of the run: a test that is a command goes to a CommandRunner, and all else to a ProgramRunner.
  static Result<std::unique_ptr<Runner>> Create(const RunContext& context);
  virtual ~Runner() = default;

  // Blocks until the task ends, and leaves the blobs that it made in the run's cache. A stop request interrupts the
  // task's own code, but the host must interrupt its own calls. After an error the Runner must be destroyed.
  //
  // With `from`, the host is told again of the blobs that the task still needs and, for a root, of all that it has
  // published and witnessed. If that checkpoint is of no use the error's code is kBadCheckpoint. Nothing has then been
  // published or witnessed, but the host's log may have moved.
  virtual Result<TaskResult> Run(const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                                 const Resumption* from = nullptr) = 0;

  // Lets its processes begin to end, so that many can do so at once. It must then be destroyed.
  virtual void Kill() = 0;

  // Of its processes, since the last call.
  virtual ProcessorTime TakeProcessorTime() = 0;
  // How much of its snapshot and inputs the last task read that the one before had not.
  virtual std::uint64_t faulted_bytes() const = 0;
  // About the most memory that the last task had written at once.
  virtual std::uint64_t MeasurePeakBytes() = 0;

 protected:
  // For a task that has been stopped. If it is a test that ended all the same, it leaves the files of that result.
  static Error Discard(const Result<TaskResult>& result, const TaskSpec& task, TaskHost& host);
};

}  // namespace tine
