#include "tools/signals/probed_replay.h"

#include <csignal>

#include "execute/dwarf/sequence.h"
#include "execute/task/inspector.h"
#include "tools/replay/altered_log.h"
#include "tools/signals/sampler.h"

namespace tine {
namespace {

using Why = Halt::Why;

constexpr std::uint64_t kDebugException = 1;

Result<> CheckIsAlone(const abi::Simulation& simulation, const RtlModel& model, std::size_t model_index) {
  if (simulation.instances[model_index].take_turns == 0) return {};
  return Fail(
      ErrorKind::kBadInput,
      "the task evaluates several objects of the class {} by turns, so an RTL name could mean any; give a C++ place",
      Printable(model.name));
}

std::unexpected<Error> FailToAskForTime() {
  return Fail(ErrorKind::kBadInput,
              "calling the bench's sc_time_stamp() would change the task; give --evaluations to count those instead");
}

class ProbedReplay final : public Inspector {
 public:
  ProbedReplay(const SignalProbe::Symbols& symbols, const ReplayPlan& plan) : symbols_(symbols), plan_(plan) {}

  const std::optional<Halt>& last() const { return last_; }

 private:
  using Next = Result<std::optional<Stop>>;

  void Begin(const Subject& subject) override {
    subject_.emplace(subject);
    probe_.emplace(symbols_, tracer());
    probe_->orders() = plan_.orders;
    tracer().SetBreakpoint(symbols_.exit);
    started_ = Start();
  }

  bool MayCheckpoint() const override {
    // Trace functions are the program's code, and may have left anything behind. And a time that only the bench keeps
    // leaves no sign in a checkpoint that it has gone back.
    if (probe_->shared().has_run_tasks_code != 0 || (probe_->shared().time_fell_from > HighestTime())) return false;
    return plan_.takes_checkpoints && !ending_ && !probe_->is_running() &&
           tracer().registers()[REG_RIP] != symbols_.exit + 1;
  }

  Result<Children::Joined> Join(const abi::Join& join) override { return subject_->children.Join(join); }

  Next Intercept(const Stop& stop) override {
    TRY(started_);
    if (const auto* crash = std::get_if<Crash>(&stop)) return OnCrash(*crash);
    if (const auto* call = std::get_if<GateCall>(&stop)) return OnCall(*call);
    return std::nullopt;
  }

  Tracer& tracer() const { return subject_->sandbox.tracer(); }

  Result<> Read(abi::Address address, MutableByteView bytes) const try {
    return subject_->memory.ForEachPiece({address, bytes.size()}, [&](ByteView piece) -> Result<> {
      bytes = {std::ranges::copy(piece, bytes.begin()).out, bytes.end()};
      return {};
    });
  } catch (const TaskFault&) {
    return Fail(ErrorKind::kNotFound, "no memory at {:#x}", address);
  }

  template <class T>
  Result<T> Read(abi::Address address) const {
    T value;
    TRY(Read(address, {reinterpret_cast<std::uint8_t*>(&value), sizeof value}));
    return value;
  }

  ReadMemory reader() const {
    return [this](abi::Address address, MutableByteView bytes) { return Read(address, bytes); };
  }

  std::uint64_t HighestTime() const {
    if (plan_.orders.counts_evaluations || !symbols_.highest_time) return 0;
    return Read<std::uint64_t>(*symbols_.highest_time).value_or(probe::kNever);
  }

  Result<> CheckHasOneTime() const {
    if (plan_.orders.counts_evaluations || !symbols_.has_several_times) return {};
    if (TRY(Read<std::uint64_t>(*symbols_.has_several_times)) == 0) return {};
    return Fail(ErrorKind::kBadInput,
                "the task's models have contexts with different times; give --evaluations to count those instead");
  }

  Result<> Start() {
    // An ancestor has nothing where its descendant's stack is.
    const auto exists = [&](const probe::Span& span) {
      return span.base != probe::Span::Base::kZero || Read<char>(span.offset);
    };
    if (std::ranges::all_of(plan_.watched.spans, exists)) TRY(probe_->Watch(plan_.watched));
    return Report(Why::kStart, plan_.ends_at_start);
  }

  Next OnCall(const GateCall& call) {
    if (probe_->shared().calling == symbols_.flush_streams) return std::nullopt;
    if (probe_->shared().calling != 0) return FailToAskForTime();
    const auto which = static_cast<abi::Call>(call.call);
    if (which == abi::Call::kConflictsIn || which == abi::Call::kExplainConflict) return End(Why::kFailure);
    if (which != abi::Call::kExit) return std::nullopt;
    return End(TRY(Read<abi::Exit>(call.arguments)).failed != 0 ? Why::kFailure : Why::kExit);
  }

  Next OnCrash(const Crash& crash) {
    if (crash.signal == SIGINT) return Fail(ErrorKind::kCancelled, "interrupted");
    if (crash.signal == SIGTRAP) {
      if (const std::optional<probe::Why> why = probe_->TakeStop()) return OnProbesStop(*why);
      if (tracer().registers()[REG_RIP] == symbols_.exit + 1) {
        return End(static_cast<int>(tracer().registers()[REG_RDI]) != 0 ? Why::kFailure : Why::kExit);
      }
      if (tracer().registers()[REG_TRAPNO] == kDebugException &&
          (tracer().registers()[REG_EFL] & monitor::kTrapFlag) == 0) {
        TRY(Report(Why::kStore, /*is_last=*/false));
        return TRY(subject_->sandbox.Continue());
      }
    }
    if (probe_->AbandonAskingForTime()) return TRY(subject_->sandbox.Continue());
    if (ending_ || probe_->shared().calling != 0)
      return Fail(ErrorKind::kAbort, "the model's signals could not be read: {}", crash.reason);
    return End(crash.signal == SIGKILL && IsEndOfLog(crash.reason) ? Why::kEndOfLog : Why::kFailure);
  }

  Next End(Why why) {
    TRY(DeliverLog());
    ending_ = why;
    return TRY(subject_->sandbox.Enter(probe_->demand_entry(), probe::kRoom, 0, 0));
  }

  Next OnProbesStop(probe::Why why) {
    if (why == probe::Why::kUnsteady) return FailToAskForTime();
    if (why == probe::Why::kAltered) return FailToTrace();
    const bool is_evaluating = TRY(Read<abi::Simulation>(symbols_.simulation)).is_evaluating != 0;
    if (!ending_ || is_evaluating || (ending_ != Why::kExit && plan_.samples_any_failure)) TRY(DeliverLog());
    if (ending_) TRY(Report(*ending_, /*is_last=*/true));
    if (plan_.on_flushed && (why == probe::Why::kFlushedAtBegin || why == probe::Why::kFlushedAtEnd)) {
      const Halt halt = TRY(HaltFor(Why::kFlushed));
      if (TRY(plan_.on_flushed(halt, *subject_))) TRY(Report(Why::kFlushed, /*is_last=*/true));
      if (halt.evaluations_ended() >= plan_.orders.until_evaluation) TRY(Report(Why::kEnd, /*is_last=*/true));
    }
    if (why == probe::Why::kBegin) TRY(Report(Why::kBegin, /*is_last=*/true));
    if (why == probe::Why::kMissed) TRY(Report(Why::kMissed, /*is_last=*/true));
    if (why == probe::Why::kEnd) TRY(Report(Why::kEnd, /*is_last=*/true));
    if (why == probe::Why::kNear) TRY(Report(Why::kNear, /*is_last=*/false));
    return TRY(subject_->sandbox.Continue());
  }

  Result<> DeliverLog() const {
    const std::span<const std::uint64_t> log = probe_->TakeLog();
    if (log.empty() || !plan_.on_log) return {};
    if (plan_.watched.model != nullptr) {
      TRY(CheckIsAlone(TRY(symbols_.ReadSimulation(reader())), *plan_.watched.model, plan_.watched.model_index));
    }
    return plan_.on_log(log);
  }

  Result<Halt> HaltFor(Why why) const {
    const probe::Shared& shared = probe_->shared();
    return Halt{why,
                TRY(symbols_.ReadSimulation(reader())),
                shared.time,
                shared.ended_evaluation != 0 ? std::optional(shared.ended_time) : std::nullopt,
                shared.matches,
                HighestTime()};
  }

  // After the last, its error ends the replay.
  Result<> Report(Why why, bool is_last) {
    const probe::Shared& shared = probe_->shared();
    if (plan_.needs_rising_time && shared.time_fell_from != 0)
      return FailAsTimeGoesBack(shared.time_fell_from, shared.time_fell_to);
    if (plan_.on_log || plan_.orders.until_time != probe::kNever) TRY(CheckHasOneTime());
    const Halt halt = TRY(HaltFor(why));
    if (why == Why::kEndOfLog && plan_.orders.until_time != probe::kNever) return FailAsLogEnds(halt);
    if (plan_.on_halt) TRY(plan_.on_halt({halt, reader(), probe_->trace_values(), tracer()}));
    if (!is_last) return {};
    last_ = halt;
    return Fail(ErrorKind::kCancelled, "arrived");
  }

  const SignalProbe::Symbols& symbols_;
  const ReplayPlan& plan_;
  std::optional<Subject> subject_;
  std::optional<SignalProbe> probe_;
  Result<> started_;
  std::optional<Why> ending_;  // The probe is taking its last sample.
  std::optional<Halt> last_;
};

}  // namespace

Result<> Halt::CheckHasTime() const {
  return is_end_of_task() ? CheckTimeHasMoved(last_time(), simulation.evaluations) : Result<>();
}

std::unexpected<Error> FailAsLogEnds(const Halt& halt) {
  return Fail(ErrorKind::kBadInput,
              "the task had not ended, and the outside input that it had logged lasts only into time {}; what came "
              "later is not known, so give an earlier time, or ask again if it is still running",
              halt.last_time());
}

Result<> CheckTimeHasMoved(std::uint64_t time, std::uint64_t evaluations) {
  constexpr std::uint64_t kMostEvaluationsAtZero = 10;
  if (time > 0 || evaluations <= kMostEvaluationsAtZero) return {};
  return Fail(ErrorKind::kBadInput,
              "the task's time stayed 0 through all of its {} evaluations; give --evaluations to count those instead",
              evaluations);
}

Result<abi::Address> HaltedTask::RootOf(const RtlModel& model, std::size_t model_index) const {
  TRY(CheckIsAlone(simulation, model, model_index));
  const abi::Address object = simulation.instances[model_index].latest;
  if (object == 0)
    return Fail(ErrorKind::kBadInput, "at that time the task has no {} that it has evaluated", Printable(model.name));
  return ReadWord(object + model.root_pointer_offset, memory);
}

Result<abi::Address> HaltedTask::AddressIn(const RtlModel& model, std::size_t model_index, std::uint64_t offset) const {
  if (abi::BlockOf(offset) == 0) return TRY(RootOf(model, model_index)) + offset;
  const PlacedBlock& block = model.placed[abi::BlockOf(offset) - 1];
  const abi::Address object = TRY(ReadWord(TRY(AddressIn(model, model_index, block.handle_offset)), memory));
  if (object == 0)
    return Fail(ErrorKind::kBadInput, "at that time the task has not made its {}", Printable(block.model));
  return TRY(ReadWord(object + block.root_pointer_offset, memory)) + abi::WithinBlock(offset);
}

Result<Halt> ReplayWithProbe(PastTask& task, const PastTask::Start& start, const SignalProbe::Symbols& symbols,
                             const ReplayPlan& plan, const std::stop_token& stop) {
  ProbedReplay replay(symbols, plan);
  const Result<TaskResult> result = task.Replay(start, replay, stop);
  if (replay.last()) return *replay.last();
  TRY(result);
  return Fail(ErrorKind::kBadInput, "the task ended inside a join, where it cannot be stopped; use --step");
}

}  // namespace tine
