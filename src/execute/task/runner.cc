#include "execute/task/runner.h"

#include "execute/task/cancelled_test.h"
#include "execute/task/command_runner.h"
#include "execute/task/program_runner.h"
#include "execute/task/unfinished_files.h"

namespace tine {
namespace {

// For a list, any of whose tests may be a command. It has no sandbox until a task needs one.
class ListRunner final : public Runner {
 public:
  explicit ListRunner(const RunContext& context) : context_(context), commands_(context) {}

  Result<TaskResult> Run(const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                         const Resumption* from) override {
    last_ = &commands_;
    if (const std::optional<Cancellation> cancellation = TRY(host.FindCancellation())) {
      return ResultOfCancelledTest(context_, task.id(), *cancellation, host);
    }
    if (!TRY(commands_.CanRun(task, host))) {
      if (!program_) program_ = TRY(ProgramRunner::Create(context_));
      last_ = program_.get();
    }
    return last_->Run(task, host, stop, from);
  }

  void Kill() override {
    if (program_) program_->Kill();
  }

  ProcessorTime TakeProcessorTime() override { return last_->TakeProcessorTime(); }
  std::uint64_t faulted_bytes() const override { return last_->faulted_bytes(); }
  std::uint64_t MeasurePeakBytes() override { return last_->MeasurePeakBytes(); }

 private:
  const RunContext& context_;
  CommandRunner commands_;
  std::unique_ptr<ProgramRunner> program_;
  Runner* last_ = &commands_;
};

}  // namespace

Error Runner::Discard(const Result<TaskResult>& result, const TaskSpec& task, TaskHost& host) {
  if (TestWindow* const window = host.test_window(); window != nullptr && result && result->test) {
    window->Leave([&](const TestLook& /*look*/) { return WholeViewOf(*result); });
  }
  return {ErrorKind::kCancelled, fmt::format("task {} was stopped", task.id().ToString())};
}

Result<std::unique_ptr<Runner>> Runner::Create(const RunContext& context) {
  if (context.job.tests) return std::make_unique<ListRunner>(context);
  return TRY(ProgramRunner::Create(context));
}

}  // namespace tine
