#include "tools/debug/debuggee.h"

#include <algorithm>
#include <csignal>

#include "execute/task/outbox.h"
#include "tools/debug/altered_host.h"

namespace tine {
namespace {

using Why = Pause::Why;

constexpr std::uint64_t kBreakpointException = 3;
constexpr std::uint64_t kMostReasonBytes = 4096;

bool RunsMain(const JobSpec& job, const TaskId& task) { return task.depth() <= (job.tests ? 1 : 0); }

}  // namespace

std::optional<int> SignalFor(std::int64_t exit_code, std::string_view reason) {
  if (exit_code <= 128 || exit_code > 128 + SIGSYS || reason.starts_with("exit with status ")) return std::nullopt;
  return exit_code - 128;
}

Result<TaskResult> Debuggee::Run(PastRun& past, const DebugTarget& target, Driver& driver,
                                 const std::stop_token& stop) {
  const TaskSpec spec = TRY(past.Reach(target.task));
  Debuggee debuggee(past, target, driver);
  RunContext context = past.context();
  context.inspector = &debuggee;
  const auto is_altered = [&] {
    return debuggee.altered_ || (debuggee.split_join_ && debuggee.split_join_->has_reduced_in_parts());
  };
  const auto on_event = [&](const TaskEvent& event) {
    if (debuggee.split_join_) debuggee.split_join_->Witness(event);
    return driver.OnEvent(debuggee, event);
  };
  AlteredHost host(past, target.task, stop,
                   {is_altered, [&] { return debuggee.last_call_.arguments; }, on_event,
                    std::bind_front(&Driver::OnNotice, &driver)});
  return TRY(Runner::Create(context))->Run(spec, host, stop);
}

Debuggee::Debuggee(PastRun& past, const DebugTarget& target, Driver& driver)
    : program_(*past.context().program),
      task_(target.task),
      runs_main_(RunsMain(past.context().job, task_)),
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

Result<bool> Debuggee::Write(abi::Address address, ByteView bytes) try {
  TRY(subject_->memory.Write(address, bytes));
  return true;
} catch (const TaskFault&) {
  return false;
}

void Debuggee::SetBreakpoint(abi::Address address) {
  breakpoints_.insert(address);
  if (program_.IsCode(address)) tracer().SetBreakpoint(address);
}

void Debuggee::ClearBreakpoint(abi::Address address) {
  breakpoints_.erase(address);
  tracer().ClearBreakpoint(address);
}

void Debuggee::WatchFromReturn(const Tracer::Watch& watch) {
  watchpoints_->Add(watch);
  watchpoints_->Arm();
  tracer().SetSteppingOnReturn(true);
}

void Debuggee::ClearAll() {
  while (!breakpoints_.empty()) ClearBreakpoint(*breakpoints_.begin());
  watchpoints_->Clear();
}

void Debuggee::Begin(const Subject& subject) {
  subject_.emplace(subject);
  watchpoints_.emplace(tracer(), reader());
  started_ = split_join_.has_value();
  if (!started_) SetBreakpoint(task_.is_root() ? program_.descriptor().start_root : program_.descriptor().start_child);
}

Debuggee::Next Debuggee::Intercept(const Stop& stop) {
  if (lifted_ && (std::holds_alternative<GateCall>(stop) || std::holds_alternative<Crash>(stop))) {
    if (breakpoints_.contains(*lifted_)) tracer().SetBreakpoint(*lifted_);
    lifted_.reset();
  }
  const auto* call = std::get_if<GateCall>(&stop);
  const auto* crash = std::get_if<Crash>(&stop);
  if (call == nullptr && crash == nullptr) return std::nullopt;
  if (call != nullptr || failing_) ShowTextInOutbox();
  std::optional<Stop> next = TRY(call != nullptr ? OnCall(*call) : OnCrash(*crash));
  if (!next) outbox_bytes_shown_ = 0;  // The attempt now empties it.
  return next;
}

Result<Children::Joined> Debuggee::Join(const abi::Join& join) {
  return split_join_ ? split_join_->JoinRest(subject_->children, join) : subject_->children.Join(join);
}

Debuggee::Next Debuggee::OnCall(const GateCall& call) {
  last_call_ = call;
  if (std::optional<Pause> pause = TRY(PauseBefore(call))) return PutOffLastCall(*std::move(pause));
  tracer().SetSteppingOnReturn(stepping_ || !watchpoints_->empty());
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
  if (exit.failed == 0) return std::nullopt;
  std::string reason =
      TRY(subject_->memory.ReadText({exit.reason.address, std::min(exit.reason.size, kMostReasonBytes)}));
  const std::optional<int> signal = SignalFor(exit.exit_code, reason);
  // When main has returned, there is no cause left to see.
  if (runs_main_ && !signal) return std::nullopt;
  return Pause{.why = Why::kFailure, .signal = signal.value_or(SIGABRT), .reason = std::move(reason)};
}

Debuggee::Next Debuggee::PutOffLastCall(Pause pause) {
  put_off_ = {last_call_, std::move(pause)};
  tracer().SetSteppingOnReturn(true);
  return TRY(subject_->sandbox.Return(0));
}

Debuggee::Next Debuggee::OnCrash(const Crash& crash) {
  const Pause failure{.why = Why::kFailure, .signal = crash.signal, .reason = crash.reason};
  if (crash.signal == SIGSYS) return failing_ ? std::nullopt : PutOffLastCall(failure);  // The node refused the call.
  if (crash.signal == SIGINT) return PauseFor({Why::kInterrupt});

  monitor::Registers& registers = tracer().registers();
  const abi::Address at = registers[REG_RIP];
  if (crash.signal == SIGTRAP && registers[REG_TRAPNO] != kBreakpointException) return OnTrap();
  if (crash.signal == SIGTRAP && breakpoints_.contains(at - 1)) {
    registers.Set(REG_RIP, at - 1);
    if (std::exchange(started_, true)) return PauseFor({Why::kBreakpoint});
    ClearBreakpoint(at - 1);
    return PauseFor({.why = Why::kStart, .is_in_test = runs_main_ && !task_.is_root()});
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
    return PauseFor(Pause(put_off_->pause));
  }
  abi::Range stored = {};
  if (returned && last_call_.call == std::to_underlying(abi::Call::kStoreZeros)) {
    stored = TRY(subject_->memory.Read<abi::Range>(last_call_.arguments));
  }
  const std::set<abi::Address> hits = watchpoints_->Hits(stored);
  if (hits.empty()) return stepping_ ? PauseFor({Why::kStep}) : GoOn();
  unreported_ = {hits, joined ? Why::kMerge : Why::kWatch, registers[REG_RIP], registers[REG_RSP]};
  return GoOn();
}

void Debuggee::ShowTextInOutbox() try {
  OutboxContents outbox;
  if (program_.descriptor().rules_version < 13 || !outbox.Read(subject_->memory)) return;
  std::size_t end = 0;
  for (const auto& [stream, bytes] : outbox.texts()) {
    end += bytes.size();
    if (end <= outbox_bytes_shown_) continue;
    driver_.OnText(JobStreamOf(stream), ByteView(bytes).last(end - std::exchange(outbox_bytes_shown_, end)));
  }
} catch (const TaskFault&) {
  return;  // The attempt will find the same fault.
}

void Debuggee::ShowUnsentText() {
  ShowTextInOutbox();
  abi::UnsentText unsent;
  if (!unsent_text_ || !reader()(*unsent_text_, {reinterpret_cast<std::uint8_t*>(&unsent), sizeof unsent})) return;
  if (unsent.size <= unsent_bytes_shown_ || unsent.size > sizeof unsent.bytes) return;
  driver_.OnText(JobStreamOf(unsent.stream),
                 AsBytes({unsent.bytes, unsent.size}).subspan(std::exchange(unsent_bytes_shown_, unsent.size)));
}

Result<Resume> Debuggee::AskDriver(const Pause& pause) {
  tracer().SetStepping(false);
  ShowUnsentText();
  const Resume resume = TRY(driver_.OnPause(*this, pause));
  watchpoints_->Arm();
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
    if (!watchpoints_->Has(watched)) continue;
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
    failing_ |= put_off_->pause.why == Why::kFailure;
    put_off_.reset();
  }
  tracer().SetStepping(registers[REG_RIP] != abi::kGate && (stepping_ || watchpoints_->need_steps() || lifted_));
  return TRY(subject_->sandbox.Continue());
}

}  // namespace tine
