#pragma once

#include "execute/task/runner.h"

namespace tine {

// Runs tasks of the run's program, all in one sandbox process.
class ProgramRunner final : public Runner {
 public:
  static Result<std::unique_ptr<ProgramRunner>> Create(const RunContext& context);
  ~ProgramRunner() override;

  Result<TaskResult> Run(const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                         const Resumption* from) override;
  void Kill() override;
  ProcessorTime TakeProcessorTime() override;
  std::uint64_t faulted_bytes() const override;
  std::uint64_t MeasurePeakBytes() override;

 private:
  struct State;
  explicit ProgramRunner(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tine
