// A few kilobytes of our own code in a traced sandbox, which the task calls as each evaluation of its simulator begins
// and ends. It stops the task at a time, and logs what changes, at nearly full speed. It changes no byte, tick or
// register of the task's. See journal/signals.md.
#pragma once

#include "execute/dwarf/place.h"
#include "execute/rtl/design.h"
#include "execute/sandbox/tracer.h"
#include "tools/signals/signal_value.h"

namespace tine {

// What a probe samples.
struct Watched {
  const RtlModel* model = nullptr;  // Unless all spans are at fixed addresses.
  std::size_t model_index = 0;
  bool needs_trace = false;
  std::vector<abi::Range> assembled;  // In the trace's values.
  std::vector<probe::Span> spans;
  std::vector<probe::Operation> condition;  // In place of those.

  // Has the probe work it out, if need be.
  void Prepare(const Signal& signal);
};

// For probe::Why::kAltered.
std::unexpected<Error> FailToTrace();

// Used by the sandbox's thread, while the program is stopped.
class SignalProbe {
 public:
  // What it needs of a program.
  struct Symbols {
    abi::Address simulation, context_time, ask_time, work_left, begin_hook, end_hook, exit, flush_streams;
    std::optional<abi::Address> highest_time = {}, has_several_times = {}, is_looking = {};
    probe::List<std::uint64_t> allocator = {};  // As in probe::Shared.
    // kBadInput if the program is stripped, or was built by an earlier release.
    static Result<Symbols> Of(const Program& program);

    Result<abi::Simulation> ReadSimulation(const ReadMemory& memory) const;
  };

  SignalProbe(const Symbols& symbols, Tracer& tracer);
  void Detach(const Program& program);

  probe::Orders& orders() const { return shared_->orders; }
  void StopAfter(std::uint64_t evaluation) const {
    orders() = {.until_evaluation = evaluation, .counts_evaluations = true};
  }
  // At most once. kBadInput if it is too much.
  Result<> Watch(const Watched& watched);

  // After a Crash with SIGTRAP: why the probe stopped, if it was that. The registers are then the task's own, at the
  // end of a hook, and it can go on.
  std::optional<probe::Why> TakeStop() const;
  // After any stop but a GateCall. While this is so, the registers are not the task's.
  bool is_running() const;
  // After a Crash while it runs. If the bench's function for the time has failed, makes that return 0.
  bool AbandonAskingForTime() const;
  // For Sandbox::Enter, once the task need not go on: it takes a sample, and stops.
  abi::Address demand_entry() const { return entries_.on_demand; }

  // A hostile program can change any of these at any moment.
  const probe::Shared& shared() const { return *shared_; }
  // Until the task goes on.
  std::span<const std::uint64_t> TakeLog() const;
  ByteView trace_values() const { return trace_values_; }

 private:
  Result<MutableByteView> Allocate(std::uint64_t size_bytes, abi::Address& address);
  template <class T>
  Result<> Place(const std::vector<T>& items, probe::List<T>& list);
  Result<> PreparePieces(const Watched& watched);
  Result<> PrepareTrace(const RtlTrace& trace);

  Symbols symbols_;
  Tracer* tracer_;
  probe::Entries entries_;
  probe::Shared* shared_;
  abi::Address room_ = probe::kRoom;
  ByteView log_;
  ByteView trace_values_;
};

}  // namespace tine
