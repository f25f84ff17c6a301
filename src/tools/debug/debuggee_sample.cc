// The part of Debuggee that has the probe look at a paused task.
#include <sys/mman.h>

#include <csignal>

#include "tools/debug/debuggee.h"

namespace tine {

SignalProbe Debuggee::AttachProbe(const SignalProbe::Symbols& symbols) const {
  const MutableByteView memory = tracer().probe_memory();
  CHECK(madvise(memory.data(), memory.size(), MADV_REMOVE) == 0);  // An earlier one has left its variables.
  return {symbols, tracer()};
}

Result<> Debuggee::Sample(const Watched& watched, bool asks_time,
                          const std::function<Result<>(const HaltedTask&)>& look) {
  const SignalProbe::Symbols symbols = TRY(SignalProbe::Symbols::Of(program_));
  const monitor::Registers registers = tracer().registers();
  const monitor::VectorState vector_state = tracer().vector_state();
  std::set<abi::Address> lifted = progress_->tripwires();
  lifted.insert(breakpoints_.begin(), breakpoints_.end());
  for (const abi::Address address : lifted) tracer().ClearBreakpoint(address);
  tracer().SetWatches({});  // They are armed as it goes on.

  SignalProbe probe = AttachProbe(symbols);
  probe.orders().counts_evaluations = !asks_time;
  const auto sample = [&]() -> Result<> {
    TRY(probe.Watch(watched));
    TRY(RunProbe(probe));
    Halt halt = {.time = probe.shared().time};
    if (asks_time) TRY(RunProbe(probe));
    if (probe.shared().time != halt.time) {
      NoteAltered();
      return Fail(
          ErrorKind::kBadInput,
          "calling the bench's sc_time_stamp() has changed the task; give --evaluations to count those instead");
    }
    halt.simulation = TRY(symbols.ReadSimulation(reader()));
    return look({halt, reader(), probe.trace_values(), tracer()});
  };
  Result<> sampled = sample();

  probe.Detach(program_);
  for (const abi::Address address : lifted) SyncBreakpoint(address);
  tracer().registers() = registers;
  tracer().vector_state() = vector_state;
  return sampled;
}

Result<> Debuggee::RunProbe(const SignalProbe& probe) {
  tracer().registers().Set(REG_RIP, probe.demand_entry());
  Stop stop = TRY(subject_->sandbox.Continue());
  for (;; stop = TRY(subject_->sandbox.Continue())) {
    const auto* fault = std::get_if<PageFault>(&stop);
    const auto* crash = std::get_if<Crash>(&stop);
    if (const auto why = crash != nullptr && crash->signal == SIGTRAP ? probe.TakeStop() : std::nullopt) {
      if (why != probe::Why::kAltered) return {};
      NoteAltered();
      return FailToTrace();
    }
    if (std::holds_alternative<GateCall>(stop)) break;
    const bool is_harmless =
        fault != nullptr ? TRY(subject_->serve_fault(*fault)) : crash == nullptr || crash->signal == SIGINT;
    if (!is_harmless && !probe.AbandonAskingForTime()) break;
  }
  if (std::holds_alternative<GateCall>(stop)) {  // Only a trap has registers that can be put back.
    tracer().SetSteppingOnReturn(true);
    TRY(subject_->sandbox.Return(0));
  }
  NoteAltered();
  return Fail(
      ErrorKind::kAbort,
      "the task's own code for its time or its signals fails here, and may have changed it; go back to undo that");
}

}  // namespace tine
