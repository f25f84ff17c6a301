#include "execute/command/supervisor.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <cstring>

#include "base/error_code.h"
#include "base/profile/stopwatch.h"
#include "execute/command/starter.h"

namespace tine {
namespace {

using namespace abi::command;
using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kLongestSleep = 10ms;
constexpr std::chrono::nanoseconds kBetweenCensuses = 100ms;
// Processes that have given up their turn for good may not yet have ended.
constexpr std::size_t kMostHostProcesses = 4 * kMostProcesses;
// How much processor time a kernel may take to end a test whose time is up.
constexpr std::chrono::seconds kTimeToEnd = 20s;

}  // namespace

Supervisor::Supervisor(const CommandSpec& spec, CommandHost& host, const Fd& shared_file, CommandProcesses& processes,
                       const std::atomic<bool>& is_stopped)
    : spec_(spec),
      host_(host),
      shared_file_(shared_file),
      processes_(processes),
      is_stopped_(is_stopped),
      files_(shared_file, host, spec.from ? spec.from->state.stored_pieces : StoredPieces()) {
  if (spec.from) usage_.processor_time = earlier_time_ = spec.from->state.processor_time;
}

Result<CommandOutcome> Supervisor::Run() {
  PlanCensus();
  TRY(spec_.from ? AwaitRestored() : Serve(/*may_pause=*/true));
  while (!messages_.has_ended()) {
    if (messages_.stopped_with()) {
      TRY(TellDebugger());
    } else if (std::exchange(is_pause_wanted_, false)) {
      TRY(host_.WhilePaused(*this));
    }
    TRY(status_);
    TRY(SetField(offsetof(Launch, pause_is_wanted), false));
    messages_.Reply(Reply::kGoOn, nullptr);
    TRY(Serve(/*may_pause=*/true));
  }
  Measure();
  processes_.KillAll();
  usage_.processor_time = earlier_time_ + processes_.TakeCensus().processor_time;
  TRY(files_.Deliver(messages_.outputs(), [this] { return CheckNotStopped(); }));
  CommandOutcome outcome = messages_.outcome();
  outcome.usage = usage_;
  return outcome;
}

Result<> Supervisor::Serve(bool may_pause) {
  while (!messages_.has_ended() && !messages_.paused_at() && !messages_.stopped_with()) {
    TRY(CheckNotStopped());
    if (Clock::now() >= next_census_) TRY(Watch());
    if (may_pause && Clock::now() >= next_ask_) TRY(AskForPause());
    // All that a dead process sent is in the pipe by now, so what is taken does not depend on timing.
    processes_.Reap();
    const bool is_broken = processes_.bad_status() || processes_.have_all_ended();
    const bool has_more = [&] {
      const PhaseScope phase(Phase::kProgram);
      return processes_.Receive(received_, is_broken ? 0ms : kLongestSleep);
    }();
    TRY(messages_.Take(received_));
    if (is_broken && !has_more && !messages_.has_ended()) TRY(ExplainDeath());
  }
  return {};
}

// However that fails, it is not the test's answer.
Result<> Supervisor::AwaitRestored() {
  PageRestorer restorer(shared_file_, *spec_.from);
  messages_.set_exchange(&restorer);
  TRY(Serve(/*may_pause=*/false));
  if (!messages_.has_ended()) return {};
  return Fail(ErrorKind::kBadInput, ErrorCode::kBadCheckpoint, "its checkpoint cannot be gone on from: {}",
              messages_.outcome().reason);
}

Result<> Supervisor::AskForPause() {
  next_ask_ = Clock::now() + kLongestSleep;
  if (!is_pause_wanted_) {
    if (!host_.WantsPause() && !(spec_.debugger != nullptr && TRY(spec_.debugger->WantsStop()))) return {};
    is_pause_wanted_ = true;
    TRY(SetField(offsetof(Launch, pause_is_wanted), true));
  }
  processes_.Signal(kInterruptSignal);
  return {};
}

Result<CommandState> Supervisor::Save(const SaveBlob& save) {
  TRY(status_);
  PageSaver saver(shared_file_, save);
  messages_.Reply(Reply::kSave, &saver);
  status_ = Serve(/*may_pause=*/false);
  // It would have gone on but for the checkpoint.
  if (status_ && messages_.has_ended()) {
    status_ = Fail(ErrorKind::kUnavailable, "a command ended while it was being saved: {}", messages_.outcome().reason);
  }
  TRY(status_);
  Measure();
  CommandState state = {.calls = *messages_.paused_at(),
                        .processor_time = usage_.processor_time,
                        .warnings = messages_.outcome().warnings,
                        .stored_pieces = files_.stored()};
  state.spaces = TRY(std::move(saver).Finish());
  state.shared_file = TRY(SaveSharedFile(shared_file_, [&](ByteView bytes) -> Result<Hash> {
    TRY(CheckNotStopped());
    return save(bytes);
  }));
  return state;
}

// A pause that was wanted is asked for again, if it still is.
Result<> Supervisor::TellDebugger() {
  is_pause_wanted_ = false;
  const Bytes payload = *messages_.stopped_with();
  Stop stop;
  if (payload.size() < sizeof stop) return Fail(ErrorKind::kAbort, "the test's kernel sent a malformed stop");
  std::memcpy(&stop, payload.data(), sizeof stop);
  TRY(spec_.debugger->OnStop(stop, PrintableLine(ByteView(payload).subspan(sizeof stop)), *this));
  return WriteRequest({.kind = Request::Kind::kGoOn}, {});
}

Result<Bytes> Supervisor::Ask(Request request, ByteView following) {
  TRY(WriteRequest(request, following));
  messages_.Reply(Reply::kGoOn, nullptr);
  TRY(Serve(/*may_pause=*/false));
  if (messages_.stopped_with() && !messages_.has_ended()) return *messages_.stopped_with();
  return Fail(ErrorKind::kAbort, "the command did not answer its debugger: {}", messages_.outcome().reason);
}

Result<> Supervisor::WriteRequest(Request request, ByteView following) const {
  request.following_bytes = following.size();
  TRY(shared_file_.WriteAt(kExchangeOffset, BytesOf(request)));
  return shared_file_.WriteAt(kExchangeOffset + sizeof request, following);
}

Result<> Supervisor::CheckNotStopped() const {
  return is_stopped_ ? Fail(ErrorKind::kCancelled, "the command was stopped") : Result<>();
}

std::size_t Supervisor::Measure() {
  const CommandProcesses::Census census = processes_.TakeCensus();
  struct stat file{};
  fstat(shared_file_.get(), &file);
  usage_.processor_time = std::max(usage_.processor_time, earlier_time_ + census.processor_time);
  usage_.memory_bytes = census.own_memory_bytes + file.st_blocks * S_BLKSIZE;
  usage_.long_file_bytes = files_.StoredBytes();
  usage_.peak_memory_bytes = std::max(usage_.peak_memory_bytes, usage_.memory_bytes);
  return census.processes;
}

// Its processes run one at a time, so its time cannot be up sooner.
void Supervisor::PlanCensus() {
  const std::chrono::nanoseconds left = spec_.timeout ? *spec_.timeout - usage_.processor_time : kBetweenCensuses;
  next_census_ = Clock::now() + std::clamp<std::chrono::nanoseconds>(left, kLongestSleep, kBetweenCensuses);
}

Result<> Supervisor::Watch() {
  if (Measure() > kMostHostProcesses) messages_.FailKernel("started too many processes");
  PlanCensus();
  TRY(host_.Observe(usage_));
  if (!host_.WantsEnd() && (!spec_.timeout || usage_.processor_time < *spec_.timeout)) return {};
  if (!time_was_up_at_) time_was_up_at_ = usage_.processor_time;
  if (usage_.processor_time > *time_was_up_at_ + kTimeToEnd) {
    return Fail(ErrorKind::kAbort, "a test's kernel did not stop at its `timeout`");
  }
  TRY(SetField(offsetof(Launch, time_is_up), true));
  processes_.Signal(kInterruptSignal);
  return {};
}

// Only what would happen on any host is an answer.
Result<> Supervisor::ExplainDeath() {
  const int status = processes_.bad_status().value_or(0);
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const auto exit = static_cast<StarterExit>(WIFEXITED(status) ? WEXITSTATUS(status) : 0);
  if (exit == StarterExit::kCannotStart) {
    return Fail(ErrorKind::kUnavailable, "a command could not start; `tine doctor` on its host says why");
  }
  if (exit == StarterExit::kCannotFilter) {
    return Fail(ErrorKind::kUnavailable, "a command could not be sealed; this host must allow seccomp filters");
  }
  if (signal == SIGSYS) {
    messages_.FailKernel("tried to reach the host");
  } else if (signal == 0 || signal == SIGSEGV || signal == SIGILL || signal == SIGFPE || signal == SIGTRAP) {
    messages_.FailKernel("crashed");
  } else {
    return Fail(ErrorKind::kUnavailable,
                "a command's process was killed by signal {}; if nobody meant that, the host may be out of memory",
                signal);
  }
  return {};
}

Result<> Supervisor::SetField(std::size_t offset, bool value) const {
  return shared_file_.WriteAt(kKernelBytes + offset, BytesOf(std::uint64_t{value}));
}

}  // namespace tine
