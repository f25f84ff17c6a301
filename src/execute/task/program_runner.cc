#include "execute/task/program_runner.h"

#include "execute/task/attempt.h"

namespace tine {

struct ProgramRunner::State : Stage {
  using Stage::Stage;
};

Result<std::unique_ptr<ProgramRunner>> ProgramRunner::Create(const RunContext& context) {
  const Account::Scope scope(&context.cache.account());
  TRY(MakeRoom(Stage::kUncountedBytes));
  AddressMap map = TRY(AddressMap::Create(*context.program, context.job));
  auto sandbox = TRY(Sandbox::Start(
      context.program, context.cache.arena(), WritableBlocks::ScratchBytes(context.cache.account().budget()),
      PrivateBlocks::MostMappedBytes(context.cache.account().budget()),
      /*traced=*/context.inspector != nullptr, ScratchSlabs::FileBytes(context.cache.account().budget())));
  return std::unique_ptr<ProgramRunner>(
      new ProgramRunner(std::make_unique<State>(context, std::move(map), std::move(sandbox))));
}

ProgramRunner::ProgramRunner(std::unique_ptr<State> state) : state_(std::move(state)) {}
ProgramRunner::~ProgramRunner() = default;

Result<TaskResult> ProgramRunner::Run(const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                                      const Resumption* from) {
  const Account::Scope scope(&state_->context.cache.account());
  const auto run = [&]() -> Result<TaskResult> {
    const GracefulStop interrupt(host.test_window(), stop, [&] { state_->sandbox->Kill(); });
    state_->stop = stop;
    state_->peak_bytes_of_steps = 0;
    state_->blobs.Begin(task.id(), host);
    const Ref snapshot =
        task.fork ? task.fork->snapshot : TRY(InitialSnapshot(*state_->context.program, state_->trees, state_->blobs));
    CheckpointKeeper* keeper = state_->context.checkpoint_keeper;
    return Attempt(*state_, task, snapshot, host).Run(keeper != nullptr ? keeper : host.checkpoint_keeper(), from);
  };
  Result<TaskResult> result = run();
  state_->sandbox->set_wants_stop(nullptr);
  // Even if it finished, the sandbox may have been killed since.
  return stop.stop_requested() ? std::unexpected(Discard(result, task, host)) : std::move(result);
}

void ProgramRunner::Kill() { state_->sandbox->Kill(); }

ProcessorTime ProgramRunner::TakeProcessorTime() {
  ProcessorTime used = state_->sandbox->TakeProcessorTime();
  used.program += std::exchange(state_->tool_time, {});
  return used;
}

std::uint64_t ProgramRunner::MeasurePeakBytes() {
  // The bench's memory is held while its `after` runs.
  return state_->pager.MeasurePeakBytes() + state_->peak_bytes_of_steps;
}

std::uint64_t ProgramRunner::faulted_bytes() const { return state_->pager.faulted_bytes(); }

}  // namespace tine
