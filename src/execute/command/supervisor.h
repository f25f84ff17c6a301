#pragma once

#include <atomic>

#include "execute/command/command_debugger.h"
#include "execute/command/kernel_messages.h"

namespace tine {

// Serves, measures and pauses a command's processes, from their start to their end.
class Supervisor final : private PausedCommand, private StoppedCommand {
 public:
  Supervisor(const CommandSpec& spec, CommandHost& host, const Fd& shared_file, CommandProcesses& processes,
             const std::atomic<bool>& is_stopped);

  // As CommandRun::Run.
  Result<CommandOutcome> Run();

 private:
  using Clock = std::chrono::steady_clock;

  // Until the kernel has paused, stopped or ended. If `may_pause`, the host is asked whether it should.
  Result<> Serve(bool may_pause);
  Result<> AwaitRestored();
  Result<> AskForPause();
  Result<CommandState> Save(const SaveBlob& save) override;
  std::uint64_t calls() const override { return *messages_.paused_at(); }
  Result<> TellDebugger();
  Result<Bytes> Ask(abi::command::Request request, ByteView following) override;
  Result<> WriteRequest(abi::command::Request request, ByteView following) const;

  Result<> CheckNotStopped() const;
  // Returns how many processes there are.
  std::size_t Measure();
  void PlanCensus();
  Result<> Watch();
  Result<> ExplainDeath();
  // One of the Launch's.
  Result<> SetField(std::size_t offset, bool value) const;

  const CommandSpec& spec_;
  CommandHost& host_;
  const Fd& shared_file_;
  CommandProcesses& processes_;
  const std::atomic<bool>& is_stopped_;
  SlotFiles files_;
  KernelMessages messages_{spec_, host_, processes_, files_};
  Bytes received_;
  Result<> status_;  // An error that came while the host was saving it.

  CommandUsage usage_;
  std::chrono::nanoseconds earlier_time_{};
  Clock::time_point next_census_;
  std::optional<std::chrono::nanoseconds> time_was_up_at_;
  Clock::time_point next_ask_;
  bool is_pause_wanted_ = false;
};

}  // namespace tine
