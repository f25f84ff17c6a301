#pragma once

#include "execute/task/attempt_blobs.h"
#include "execute/task/runner.h"

namespace tine {

// Whether that task is a test with a `command`.
Result<bool> IsCommand(const RunContext& context, const TaskId& task, BlobSource& source);

// Runs the tests of a list that are Linux commands. Each has processes of its own, which end with it.
class CommandRunner final : public Runner {
 public:
  explicit CommandRunner(const RunContext& context) : context_(context), blobs_(context.cache) {}

  Result<bool> CanRun(const TaskSpec& task, TaskHost& host);

  Result<TaskResult> Run(const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                         const Resumption* from) override;
  void Kill() override {}
  ProcessorTime TakeProcessorTime() override { return {.program = std::exchange(processor_time_, {})}; }
  std::uint64_t faulted_bytes() const override { return faulted_bytes_; }
  std::uint64_t MeasurePeakBytes() override { return peak_bytes_; }

 private:
  const RunContext& context_;
  AttemptBlobs blobs_;
  std::chrono::nanoseconds processor_time_{};
  std::uint64_t faulted_bytes_ = 0;
  std::uint64_t peak_bytes_ = 0;
};

}  // namespace tine
