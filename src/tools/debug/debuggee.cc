#include "tools/debug/debuggee.h"

#include <algorithm>
#include <csignal>

#include "abi/skipping.h"
#include "base/error_code.h"
#include "execute/task/outbox.h"
#include "tools/debug/altered_host.h"

namespace tine {
namespace {

using Why = Pause::Why;

constexpr std::uint64_t kBreakpointException = 3;
constexpr std::uint64_t kMostReasonBytes = 4096;

bool Joins(const GateCall& call) {
  return call.call == std::to_underlying(abi::Call::kJoin) || call.call == std::to_underlying(abi::Call::kRunTests);
}

bool RunsMain(const JobSpec& job, const TaskId& task) { return task.depth() <= (job.tests ? 1 : 0); }

}  // namespace

Result<TaskResult> Debuggee::Run(PastTask::Replayer& replayer, const PastTask::Start& start, const DebugTarget& target,
                                 Driver& driver, const std::stop_token& stop) {
  Debuggee debuggee(replayer, target, driver);
  const auto has_other_hashes = [&] { return debuggee.split_join_ && debuggee.split_join_->has_reduced_in_parts(); };
  const auto on_event = [&](const TaskEvent& event) {
    if (debuggee.split_join_) debuggee.split_join_->Witness(event);
    return driver.OnEvent(debuggee, event);
  };
  AlteredHost host(
      replayer.task().past(), target.task, stop,
      {[&] { return debuggee.altered_; }, has_other_hashes, on_event, std::bind_front(&Driver::OnNotice, &driver)});
  return replayer.Run(start, debuggee, host, stop);
}

Result<TaskResult> Debuggee::RunFromBefore(PastTask::Replayer& replayer, const PastTask::Start& start,
                                           const DebugTarget& target, Driver& driver, const std::stop_token& stop) {
  Result<TaskResult> result = Run(replayer, start, target, driver, stop);
  if (result || result.error().code != ErrorCode::kBadCheckpoint) return result;
  return RunFromBefore(replayer, replayer.task().LastBefore(start.position.progress), target, driver, stop);
}

Debuggee::Debuggee(PastTask::Replayer& replayer, const DebugTarget& target, Driver& driver)
    : replayer_(replayer),
      program_(*replayer.task().past().context().program),
      task_(target.task),
      runs_main_(RunsMain(replayer.task().past().context().job, task_)),
      target_(target),
      driver_(driver) {
  if (target.after_join) split_join_.emplace(*target.after_join);
  const auto& symbols = program_.elf().symbols;
  const auto unsent = std::ranges::find(symbols, abi::kUnsentTextSymbol, &ElfFile::Symbol::name);
  if (unsent != symbols.end()) unsent_text_ = unsent->address;
}

Result<Bytes> Debuggee::ReadSome(abi::Address address, std::uint64_t size_bytes) const {
  Bytes bytes;
  try {
    TRY(subject_->memory.ForEachPiece({address, size_bytes}, [&](ByteView piece) -> Result<> {
      Append(bytes, piece);
      return {};
    }));
  } catch (const TaskFault&) {
    return bytes;
  }
  return bytes;
}

ReadMemory Debuggee::reader() const {
  return [this](abi::Address address, MutableByteView bytes) -> Result<> {
    const Bytes some = TRY(ReadSome(address, bytes.size()));
    if (some.size() < bytes.size()) return Fail(ErrorKind::kNotFound, "no memory at {:#x}", address + some.size());
    std::ranges::copy(some, bytes.begin());
    return {};
  };
}

Result<std::vector<Bytes>> Debuggee::ReadWatched(const Stops& stops) const {
  std::vector<Bytes> contents;
  for (const auto& [range, reads_too] : stops.watches) contents.push_back(TRY(ReadSome(range.begin, range.size())));
  return contents;
}

Result<Bytes> Debuggee::ReadBlock(BlockIndex block) const {
  Bytes bytes;
  for (std::size_t offset = 0; offset < kBlockBytes; offset += kPageBytes) {
    Append(bytes, TRY(ReadSome(StartOf(block) + offset, kPageBytes)));
    bytes.resize(offset + kPageBytes);
  }
  return bytes;
}

Result<std::optional<PastTask::Start>> Debuggee::CheckpointAfter(std::chrono::nanoseconds unsaved) {
  if (unsaved_ < unsaved || altered_ || put_off_ || failing_ || !progress_->is_counting()) return std::nullopt;
  if (!TRY(subject_->take_checkpoint())) return std::nullopt;
  unsaved_ = {};
  return replayer_.last_taken();
}

RegisterHomes Debuggee::register_homes() const {
  return {.general = {reinterpret_cast<std::uint8_t*>(&tracer().registers()), sizeof tracer().registers()},
          .vectors = tracer().vector_state().bytes,
          .thread_pointer = thread_pointer(),
          .gs_base = abi::kMarksOffset};
}

std::chrono::nanoseconds Debuggee::checkpoint_cost() const {
  const std::chrono::nanoseconds cost = replayer_.last_cost().count() > 0 ? replayer_.last_cost() : guessed_cost_;
  return std::max<std::chrono::nanoseconds>(cost, std::chrono::microseconds(200));
}

Result<bool> Debuggee::Write(abi::Address address, ByteView bytes) try {
  TRY(subject_->memory.Write(address, bytes));
  // That may have been a signal which sleeping logic uses.
  const auto& symbols = program_.elf().symbols;
  const auto epoch = std::ranges::find(symbols, abi::skip::kEpochSymbol, &ElfFile::Symbol::name);
  if (epoch == symbols.end()) return true;
  const std::uint64_t next = TRY(subject_->memory.Read<std::uint64_t>(epoch->address)) + 1;
  TRY(subject_->memory.Write(epoch->address, {reinterpret_cast<const std::uint8_t*>(&next), sizeof next}));
  return true;
} catch (const TaskFault&) {
  return false;
}

void Debuggee::SetBreakpoint(abi::Address address) {
  breakpoints_.insert(address);
  SyncBreakpoint(address);
}

void Debuggee::ClearBreakpoint(abi::Address address) {
  breakpoints_.erase(address);
  SyncBreakpoint(address);
}

void Debuggee::SyncBreakpoint(abi::Address address) {
  const bool is_wanted = breakpoints_.contains(address) || progress_->tripwires().contains(address);
  is_wanted&& program_.IsCode(address) ? tracer().SetBreakpoint(address) : tracer().ClearBreakpoint(address);
}

Result<> Debuggee::PassTripwire(abi::Address address) {
  if (!progress_->tripwires().contains(address)) return {};
  std::set<abi::Address> changed = progress_->tripwires();
  TRY(progress_->OnTripwire());
  changed.insert(progress_->tripwires().begin(), progress_->tripwires().end());
  for (const abi::Address each : changed) SyncBreakpoint(each);
  return {};
}

void Debuggee::WatchFromReturn(const Tracer::Watch& watch) {
  watchpoints_->Add(watch);
  watchpoints_->Arm();
  tracer().SetSteppingOnReturn(true);
}

bool Debuggee::HasUnreportedHit() const {
  const monitor::Registers& registers = tracer().registers();
  const auto is_watched = [&](abi::Address start) { return watchpoints_->Find(start).has_value(); };
  return registers[REG_RIP] == unreported_.at && registers[REG_RSP] == unreported_.stack &&
         std::ranges::any_of(unreported_.watched, is_watched);
}

void Debuggee::SetStops(const Stops& stops) {
  std::vector<abi::Address> changed;
  std::ranges::set_symmetric_difference(breakpoints_, stops.breakpoints, std::back_inserter(changed));
  breakpoints_ = stops.breakpoints;
  for (const abi::Address address : changed) SyncBreakpoint(address);
  watchpoints_->Clear();
  for (const Tracer::Watch& watch : stops.watches) watchpoints_->Add(watch);
}

std::unexpected<Error> Debuggee::Leave(Error error) {
  alarm_.Cancel();
  SetStops({});
  watchpoints_->Arm();
  for (const abi::Address address : progress_->tripwires()) tracer().ClearBreakpoint(address);
  if (probe_) probe_->Detach(program_);
  tracer().SetSteppingOnReturn(false);
  replayer_.KeepSandbox();
  return std::unexpected(std::move(error));
}

void Debuggee::Begin(const Subject& subject) {
  subject_.emplace(subject);
  watchpoints_.emplace(tracer(), reader());
  progress_.emplace(program_, subject.memory, /*has_own_ticks=*/subject.is_resumed || task_.is_root());
  for (const abi::Address address : progress_->tripwires()) SyncBreakpoint(address);
  // To restore one costs more than to take one, and far more if it has to be fetched.
  constexpr std::chrono::nanoseconds kMostGuessedCost = std::chrono::milliseconds(100);
  const auto created = std::exchange(resumed_, std::chrono::steady_clock::now());
  if (subject.is_resumed) guessed_cost_ = std::min((resumed_ - created) / 2, kMostGuessedCost);
  if (target_.after_evaluation) {
    if (const auto symbols = SignalProbe::Symbols::Of(program_)) {
      probe_.emplace(AttachProbe(*symbols)).StopAfter(*target_.after_evaluation);
    }
  }
  started_ = is_at_checkpoint_ = subject.is_resumed;
  if (!started_) SetBreakpoint(task_.is_root() ? program_.descriptor().start_root : program_.descriptor().start_child);
}

Debuggee::Next Debuggee::Intercept(const Stop& stop) {
  if (lifted_ && (std::holds_alternative<GateCall>(stop) || std::holds_alternative<Crash>(stop))) {
    SyncBreakpoint(*std::exchange(lifted_, std::nullopt));
  }
  if (std::holds_alternative<TimerExpired>(stop)) return OnTimer();
  const auto* call = std::get_if<GateCall>(&stop);
  const auto* crash = std::get_if<Crash>(&stop);
  if (call == nullptr && crash == nullptr) return std::nullopt;
  if (call != nullptr || failing_) ShowTextInOutbox();
  std::optional<Stop> next = TRY(call != nullptr ? OnCall(*call) : OnCrash(*crash));
  if (!next) outbox_bytes_shown_ = 0;  // The attempt now empties it.
  return next;
}

Debuggee::Next Debuggee::OnTimer() {
  if (std::exchange(is_at_checkpoint_, false)) return PauseFor({Why::kGlance});
  const abi::Address at = tracer().registers()[REG_RIP];
  if (!alarm_.is_ringing() || stepping_ || returning_ || lifted_ || put_off_ || !program_.IsCode(at))
    return std::nullopt;
  // The runtime may be half way through changing the count of ticks.
  const std::string function = program_.SymbolAt(at).value_or(Symbol()).name;
  if (function.starts_with("tine::guest::") || function.starts_with("__tine_")) return std::nullopt;
  return PauseFor({Why::kGlance});
}

Result<Children::Joined> Debuggee::Join(const abi::Join& join) {
  if (Joins(last_call_)) driver_.OnJoin(*this, ++joins_);
  auto joined = split_join_ ? split_join_->JoinRest(subject_->children, join) : subject_->children.Join(join);
  driver_.OnJoin(*this, std::nullopt);
  return joined;
}

Debuggee::Next Debuggee::OnCall(const GateCall& call) {
  last_call_ = call;
  tracer().registers().Set(REG_RIP, abi::kGate);  // Until a stop shows the real ones.
  TRY(progress_->OnCall(static_cast<abi::Call>(call.call)));
  if (const Result<> goes_on = driver_.OnCall(*this); !goes_on) return Leave(goes_on.error());
  if (std::optional<Pause> pause = TRY(PauseBefore(call))) return PutOffLastCall(*std::move(pause));
  tracer().SetSteppingOnReturn(stepping_ || !watchpoints_->empty() || alarm_.is_ringing());
  return std::nullopt;
}

Result<std::optional<Pause>> Debuggee::PauseBefore(const GateCall& call) try {
  const GuestMemory& memory = subject_->memory;
  const auto which = static_cast<abi::Call>(call.call);
  if (which == abi::Call::kWriteText) {
    const auto write = TRY(memory.Read<abi::WriteText>(call.arguments));
    const std::string text = TRY(memory.ReadText(write.text));
    driver_.OnText(JobStreamOf(write.stream),
                   AsBytes(text).subspan(std::min(text.size(), std::exchange(unsent_bytes_shown_, 0))));
  } else if (Joins(call) && joins_ + 1 == target_.before_join && !std::exchange(has_paused_before_join_, true)) {
    return Pause{Why::kBeforeJoin};
  } else if (which == abi::Call::kRunTests && split_join_) {
    split_join_.reset();  // Tests change none of the root's memory, so it is now as at each of their steps.
    return Pause{Why::kJoinedPart};
  } else if (which == abi::Call::kJoin && split_join_) {
    if (TRY(split_join_->JoinFirstPart(subject_->children, TRY(memory.Read<abi::Join>(call.arguments))))) {
      return Pause{split_join_->will_just_return() ? Why::kJoined : Why::kJoinedPart};
    }
  } else if (which == abi::Call::kExit && !failing_) {
    return PauseBefore(TRY(memory.Read<abi::Exit>(call.arguments)));
  }
  return std::nullopt;
} catch (const TaskFault&) {
  return std::nullopt;  // The attempt will find the same fault, and we will see it as a Crash.
}

Result<std::optional<Pause>> Debuggee::PauseBefore(const abi::Exit& exit) const {
  const std::optional<Pause> end = target_.at_end ? std::optional(Pause{Why::kEnd}) : std::nullopt;
  if (exit.failed == 0) return end;
  std::string reason =
      TRY(subject_->memory.ReadText({exit.reason.address, std::min(exit.reason.size, kMostReasonBytes)}));
  const std::optional<int> signal = SignalFor(exit.exit_code, reason);
  // When main has returned, there is no cause left to see.
  if (runs_main_ && !signal) return end;
  return Pause{.why = Why::kFailure, .signal = signal.value_or(SIGABRT), .reason = std::move(reason)};
}

Debuggee::Next Debuggee::PutOffLastCall(Pause pause) {
  put_off_ = {last_call_, std::move(pause)};
  tracer().SetSteppingOnReturn(true);
  return TRY(subject_->sandbox.Return(0));
}

Debuggee::Next Debuggee::OnCrash(const Crash& crash) {
  const Pause failure{.why = Why::kFailure, .signal = crash.signal, .reason = crash.reason};
  if (crash.signal == SIGSYS || (crash.signal != SIGTRAP && tracer().registers()[REG_RIP] == abi::kGate)) {
    return failing_ ? std::nullopt : PutOffLastCall(failure);  // The node refused the call.
  }
  if (crash.signal == SIGINT) return PauseFor({Why::kInterrupt});

  monitor::Registers& registers = tracer().registers();
  const abi::Address at = registers[REG_RIP];
  if (crash.signal == SIGTRAP) ++trap_count_;
  if (crash.signal == SIGTRAP && probe_ && probe_->TakeStop()) {
    probe_->Detach(program_);
    probe_.reset();
    return PauseFor({Why::kEvaluated});
  }
  if (crash.signal == SIGTRAP && registers[REG_TRAPNO] != kBreakpointException) return OnTrap();
  if (crash.signal == SIGTRAP && breakpoints_.contains(at - 1)) {
    registers.Set(REG_RIP, at - 1);
    if (std::exchange(started_, true)) return PauseFor({Why::kBreakpoint});
    ClearBreakpoint(at - 1);
    return PauseFor({.why = Why::kStart, .is_in_test = runs_main_ && !task_.is_root()});
  }
  if (crash.signal == SIGTRAP && progress_->tripwires().contains(at - 1)) {
    registers.Set(REG_RIP, at - 1);
    return PauseFor({stepping_ ? Why::kStep : Why::kGlance});
  }
  if (!program_.IsCode(at) && breakpoints_.contains(at)) return PauseFor({Why::kBreakpoint});
  if (failing_) return std::nullopt;

  const Resume resume = TRY(AskDriver(failure));
  stepping_ = resume.step && resume.retry;
  failing_ = !resume.retry;
  return failing_ ? std::nullopt : GoOn();
}

// After one step, or an access that the processor was watching.
Debuggee::Next Debuggee::OnTrap() {
  const monitor::Registers& registers = tracer().registers();
  if (abi::kMonitor.Contains(registers[REG_RIP])) {
    returning_ = registers[REG_RIP] != abi::kGate;
    tracer().SetStepping(returning_);
    return TRY(subject_->sandbox.Continue());
  }
  const bool returned = std::exchange(returning_, false);
  const bool joined = returned && last_call_.call == std::to_underlying(abi::Call::kJoin);
  if (put_off_ && put_off_->return_address == 0) {
    put_off_->return_address = registers[REG_RIP];
    put_off_->stack = registers[REG_RSP];
    hits_of_put_off_join_ = put_off_->pause.why == Why::kJoined || put_off_->pause.why == Why::kJoinedPart
                                ? watchpoints_->Hits({})
                                : std::set<abi::Address>();
    return PauseFor(Pause(put_off_->pause));
  }
  abi::Range stored = {};
  if (returned && last_call_.call == std::to_underlying(abi::Call::kStoreZeros)) {
    stored = TRY(subject_->memory.Read<abi::Range>(last_call_.arguments));
  }
  std::set<abi::Address> hits = watchpoints_->Hits(stored);
  if (joined && !put_off_) hits.merge(std::exchange(hits_of_put_off_join_, {}));
  if (hits.empty() && stepping_) return PauseFor({Why::kStep});
  if (hits.empty())
    return alarm_.is_ringing() && (returned || watchpoints_->need_steps()) ? PauseFor({Why::kGlance}) : GoOn();
  unreported_ = {hits, joined ? Why::kMerge : Why::kWatch, registers[REG_RIP], registers[REG_RSP]};
  return GoOn();
}

void Debuggee::ShowTextInOutbox(bool is_skipped) try {
  OutboxContents outbox;
  if (program_.descriptor().rules_version < 13 || !outbox.Read(subject_->memory)) return;
  std::size_t end = 0;
  for (const auto& [stream, bytes] : outbox.texts()) {
    end += bytes.size();
    if (end <= outbox_bytes_shown_) continue;
    if (!is_skipped) driver_.OnText(JobStreamOf(stream), ByteView(bytes).last(end - outbox_bytes_shown_));
    outbox_bytes_shown_ = end;
  }
} catch (const TaskFault&) {
  return;  // The attempt will find the same fault.
}

void Debuggee::ShowUnsentText(bool is_skipped) {
  ShowTextInOutbox(is_skipped);
  abi::UnsentText unsent;
  if (!unsent_text_ || !reader()(*unsent_text_, {reinterpret_cast<std::uint8_t*>(&unsent), sizeof unsent})) return;
  if (unsent.size <= unsent_bytes_shown_ || unsent.size > sizeof unsent.bytes) return;
  if (!is_skipped) {
    driver_.OnText(JobStreamOf(unsent.stream), AsBytes({unsent.bytes, unsent.size}).subspan(unsent_bytes_shown_));
  }
  unsent_bytes_shown_ = unsent.size;
}

Result<Resume> Debuggee::AskDriver(const Pause& pause) {
  tracer().SetStepping(false);
  alarm_.Cancel();
  unsaved_ += std::chrono::steady_clock::now() - resumed_;
  TRY(PassTripwire(tracer().registers()[REG_RIP]));
  const bool wanted_text = driver_.wants_text();
  if (wanted_text) ShowUnsentText(/*is_skipped=*/false);
  Result<Resume> resume = driver_.OnPause(*this, pause);
  if (!resume) return Leave(resume.error());
  if (!wanted_text && driver_.wants_text()) ShowUnsentText(/*is_skipped=*/true);
  watchpoints_->Arm();
  if (const abi::Address at = tracer().registers()[REG_RIP]; resume->passes_breakpoint && breakpoints_.contains(at)) {
    lifted_ = at;
    tracer().ClearBreakpoint(at);
  }
  resumed_ = std::chrono::steady_clock::now();
  if (resume->glance_after) alarm_.Set(*resume->glance_after);
  return resume;
}

Debuggee::Next Debuggee::PauseFor(const Pause& pause) {
  stepping_ = TRY(AskDriver(pause)).step;
  return GoOn();
}

Debuggee::Next Debuggee::GoOn() {
  monitor::Registers& registers = tracer().registers();
  // The debugger may first send the task elsewhere, to call a function.
  while (!unreported_.watched.empty() && registers[REG_RIP] == unreported_.at &&
         registers[REG_RSP] == unreported_.stack) {
    const abi::Address watched = unreported_.watched.extract(unreported_.watched.begin()).value();
    if (!watchpoints_->Find(watched)) continue;
    stepping_ = TRY(AskDriver({.why = unreported_.why, .watched = watched, .again = unreported_.pauses++ > 0})).step;
  }
  // gdb has counted a breakpoint here, but after a further pause it may forget to step over it.
  if (registers[REG_RIP] == unreported_.at && registers[REG_RSP] == unreported_.stack &&
      std::exchange(unreported_.pauses, 0) > 1 && breakpoints_.contains(unreported_.at)) {
    lifted_ = unreported_.at;
    tracer().ClearBreakpoint(*lifted_);
  }
  if (put_off_ && registers[REG_RIP] == put_off_->return_address && registers[REG_RSP] == put_off_->stack) {
    registers.Set(REG_RIP, abi::kGate);
    registers.Set(REG_RSP, put_off_->stack - sizeof(abi::Address));  // The return address is still there.
    registers.Set(REG_RDI, put_off_->call.call);
    registers.Set(REG_RSI, put_off_->call.arguments);
    failing_ |= put_off_->pause.why == Why::kFailure || put_off_->pause.why == Why::kEnd;
    put_off_.reset();
  }
  tracer().SetStepping(registers[REG_RIP] != abi::kGate && (stepping_ || watchpoints_->need_steps() || lifted_));
  return TRY(subject_->sandbox.Continue());
}

}  // namespace tine
