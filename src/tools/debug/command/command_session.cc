#include "tools/debug/command/command_session.h"

#include <csignal>

#include "tools/client/interruption.h"
#include "tools/debug/command/command_server.h"
#include "tools/debug/gdb_process.h"
#include "tools/debug/installed_gdb.h"

namespace tine {
namespace {

using Kind = AttachedProcess::Kind;
using KernelStop = abi::command::Stop;
using Why = KernelStop::Why;

// One replay. Both have the kernel seek the same text, and so meet the same landmarks.
class Replay : public CommandDebugger {
 public:
  explicit Replay(const CommandSession& session) : session_(session) {}

  Result<TaskResult> Run(PastRun& past, const std::stop_token& stop) {
    RunContext context = past.context();
    context.command_debugger = this;
    if (session_.part == "before") context.saved_output = nullptr;
    const TaskSpec spec = TRY(past.Reach(session_.task));
    const std::unique_ptr<PastHost> host = past.HostFor(session_.task, {});
    return TRY(Runner::Create(context))->Run(spec, *host, stop);
  }

  bool has_stopped() const { return has_stopped_; }

 protected:
  virtual Result<> Take(const KernelStop& stop, const std::string& name, const AttachedProcess& process) = 0;

  const CommandSession& session_;

 private:
  std::string_view part() const final { return session_.part; }

  Result<> OnStop(const KernelStop& stop, const std::string& name, StoppedCommand& command) final {
    const AttachedProcess process(command);
    if (!std::exchange(has_stopped_, true))
      TRY(process.Do({.kind = Kind::kSeekText}, AsBytes(session_.choice.error_line)));
    return Take(stop, name, process);
  }

  bool has_stopped_ = false;
};

class FirstReplay final : public Replay {
 public:
  using Replay::Replay;

  Result<ProcessPlace> FindPlace(PastRun& past) {
    const Result<TaskResult> result = Run(past, {});
    if (!has_seen_enough_) TRY(result);
    if (has_stopped()) return survey_.Choose();
    const std::string what = session_.part.empty() ? "the command" : "its " + session_.part;
    return Fail(ErrorKind::kBadInput, "task {} never started {}{}", session_.task.ToString(), what,
                result->reason.empty() ? "" : ": " + result->reason.substr(0, result->reason.find('\n')));
  }

 private:
  Result<> Take(const KernelStop& stop, const std::string& name, const AttachedProcess& /*process*/) override {
    has_seen_enough_ = IsLandmark(stop) && survey_.Add(stop, name);
    return has_seen_enough_ ? Fail(ErrorKind::kCancelled, "the process is found") : Result<>();
  }
  Result<bool> WantsStop() override { return false; }
  void OnText(abi::Stream /*stream*/, ByteView /*text*/) override {}

  ProcessSurvey survey_{session_.choice};
  bool has_seen_enough_ = false;
};

class ReplayWithGdb final : public Replay {
 public:
  ReplayWithGdb(const CommandSession& session, ProcessPlace place, CopiedFiles files)
      : Replay(session), place_(std::move(place)), files_(std::move(files)) {}

  Result<GdbSessionEnd> Debug(PastRun& past) {
    Result<TaskResult> result = Run(past, interruption_.token());
    const bool has_left = !result && result.error().kind == ErrorKind::kCancelled;
    if (server_ && !result && !has_left) server_->Say(result.error().message);
    if (server_) server_->ReportEnd(SIGKILL);
    server_.reset();
    const bool gdb_succeeded = gdb_ && gdb_->AwaitSuccess();
    if (interruption_.token().stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
    if (has_left) return GdbSessionEnd{gdb_succeeded};
    if (result && !gdb_) return Differ();
    return GdbSessionEnd{gdb_succeeded, TRY(std::move(result))};
  }

 private:
  static std::unexpected<Error> Differ() {
    return Fail(ErrorKind::kAbort, "two replays of the task differ; try `tine replay`");
  }

  Result<> Take(const KernelStop& stop, const std::string& /*name*/, const AttachedProcess& process) override {
    if (!gdb_) return IsLandmark(stop) && landmarks_++ == place_.landmark ? StartGdb(stop, process) : Result<>();
    if (!server_) return {};
    const bool is_own = stop.process == place_.process;
    if (is_own && stop.why == Why::kEnded) return EndProcess(static_cast<int>(stop.value));
    return (is_own && stop.why != Why::kPrints) || stop.why == Why::kTestEnds ? Serve(stop, process) : Result<>();
  }

  Result<bool> WantsStop() override {
    const GdbLink::News news = server_ ? server_->Poll() : GdbLink::News::kNone;
    if (news == GdbLink::News::kGone) return Fail(ErrorKind::kCancelled, "gdb has left");
    return news == GdbLink::News::kInterrupt;
  }

  void OnText(abi::Stream stream, ByteView text) override {
    if (gdb_) session_.on_text(stream, text);
  }

  Result<> StartGdb(const KernelStop& stop, const AttachedProcess& process) {
    if (!TRY(process.Do({.kind = Kind::kAttach, .id = place_.process}))) return Differ();
    const std::string program = TRY(libraries_.TakeProgram(process));
    session_.on_text(abi::Stream::kStderr, AsBytes(fmt::format("tine: {}\n", place_.description)));
    gdb_ = TRY(GdbProcess::Start({"begin_command",
                                  {files_.root(), Libraries::kFolderOfRelative, program,
                                   stop.why == Why::kLoaded && !session_.choice.at_end ? "run_into_program" : "stay"}},
                                 session_.gdb_arguments));
    on_interruption_.emplace(interruption_.token(), [this] { gdb_->AskToQuit(); });
    Fd socket = gdb_->TakeSocket();
    if (!socket) return GoOnAlone();
    server_.emplace(std::move(socket), place_.process, files_, libraries_);
    TRY(Serve(stop, process));
    return server_ && stop.why == Why::kEnded ? EndProcess(static_cast<int>(stop.value)) : Result<>();
  }

  Result<> Serve(const KernelStop& stop, const AttachedProcess& process) {
    const CommandServer::Wish wish = TRY(server_->Serve(stop, process));
    if (wish == CommandServer::Wish::kResume) return {};
    server_.reset();
    TRY(process.Do({.kind = Kind::kAttach}));
    return wish == CommandServer::Wish::kDetach ? Result<>() : GoOnAlone();
  }

  Result<> EndProcess(int wait_status) {
    server_->ReportEnd(wait_status);
    server_.reset();
    return GoOnAlone();
  }

  Result<> GoOnAlone() const { return session_.run_to_end ? Result<>() : Fail(ErrorKind::kCancelled, "gdb has left"); }

  const ProcessPlace place_;
  std::uint64_t landmarks_ = 0;
  Interruption interruption_;  // So that the copies are removed even if the terminal is closed.
  CopiedFiles files_;
  Libraries libraries_{files_};
  std::unique_ptr<GdbProcess> gdb_;
  std::optional<std::stop_callback<std::function<void()>>> on_interruption_;
  std::optional<CommandServer> server_;  // While gdb is connected.
};

}  // namespace

Result<GdbSessionEnd> DebugCommand(PastRun& past, const CommandSession& session) {
  TRY(InstalledGdb::Find());  // The replays may be long.
  ProcessPlace place = TRY(FirstReplay(session).FindPlace(past));
  CopiedFiles files = TRY(CopiedFiles::Make(past.saved().manifest().spec.submit_time));
  return ReplayWithGdb(session, std::move(place), std::move(files)).Debug(past);
}

}  // namespace tine
