// One replay of a task with a probe in it, until that stops it for good or the task comes to its end.
#pragma once

#include "execute/dwarf/place.h"
#include "tools/replay/past_task.h"
#include "tools/signals/probe.h"

namespace tine {

// Where a replay is.
struct Halt {
  enum class Why : std::uint8_t {
    kStart,
    kBegin,  // These four are as in probe::Why.
    kMissed,
    kEnd,
    kNear,
    kFlushed,   // See probe::Orders::flush_evaluation.
    kStore,     // To a place that `on_halt` has had the Tracer watch.
    kEndOfLog,  // It had not ended in the run, and asks for more than was logged.
    kExit,      // It has called exit(0), or returned. No exit handler has run.
    kFailure,   // Or any other status.
  };
  Why why = Why::kStart;
  abi::Simulation simulation;
  std::uint64_t time = 0;                   // Of the evaluation that last began; or, at the task's end, the present.
  std::optional<std::uint64_t> ended_time;  // Of the last that ended in this replay.
  probe::Matches matches;
  std::uint64_t highest_time = 0;  // See abi::kHighestTimeSymbol.

  // As an evaluation begins: whether no earlier one can have had a later time than `highest_time`.
  bool knows_highest_time() const { return highest_time != probe::kNever && highest_time != 0 && highest_time >= time; }
  bool is_end_of_task() const { return why >= Why::kEndOfLog; }
  // Of the last evaluation, whether or not that has ended.
  std::uint64_t last_time() const { return simulation.is_evaluating != 0 ? time : ended_time.value_or(time); }
  // kBadInput if the task has ended, and never advanced its time.
  Result<> CheckHasTime() const;
  std::uint64_t evaluations_ended() const { return simulation.evaluations - (simulation.is_evaluating != 0 ? 1 : 0); }
};

// For a question about what came after a halt at kEndOfLog.
std::unexpected<Error> FailAsLogEnds(const Halt& halt);
// kBadInput if the time is still 0 after more than a few evaluations.
Result<> CheckTimeHasMoved(std::uint64_t time, std::uint64_t evaluations);

// A replay that stands still.
struct HaltedTask : Halt {
  ReadMemory memory;
  ByteView trace_values;  // If they are watched; at kEnd, kNear and the task's end.
  Tracer& tracer;

  // kBadInput if it has no such model now.
  Result<abi::Address> RootOf(const RtlModel& model, std::size_t model_index) const;
  // Of a variable's offset, which may be in one of its blocks.
  Result<abi::Address> AddressIn(const RtlModel& model, std::size_t model_index, std::uint64_t offset) const;
};

struct ReplayPlan {
  probe::Orders orders;
  Watched watched;
  bool ends_at_start = false;
  bool samples_any_failure = false;  // An end within an evaluation is always sampled.
  std::function<Result<>(std::span<const std::uint64_t> log)> on_log;
  std::function<Result<>(const HaltedTask& task)> on_halt;  // At each, and the last.
  // After each flush. Returns whether that is the last halt.
  std::function<Result<bool>(const Halt& halt, const Inspector::Subject& task)> on_flushed;
  bool takes_checkpoints = true;
  bool needs_rising_time = false;
};

// Returns the last halt.
Result<Halt> ReplayWithProbe(PastTask& task, const PastTask::Start& start, const SignalProbe::Symbols& symbols,
                             const ReplayPlan& plan, const std::stop_token& stop);

}  // namespace tine
