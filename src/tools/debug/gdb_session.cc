#include "tools/debug/gdb_session.h"

#include "tools/debug/gdb_process.h"
#include "tools/debug/gdb_server.h"

namespace tine {
namespace {

class GdbDriver final : public Debuggee::Driver {
 public:
  explicit GdbDriver(const GdbSession& session) : session_(session) {}

  Result<GdbSessionEnd> Run(PastRun& past) {
    Result<TaskResult> result = Debuggee::Run(past, session_.target, *this, stop_.get_token());
    if (server_) server_->ReportEnd(result);
    server_.reset();
    const bool gdb_succeeded = gdb_ && gdb_->AwaitSuccess();
    if (!result && result.error().kind == ErrorKind::kCancelled) return GdbSessionEnd{gdb_succeeded};
    if (result && !gdb_) return Fail(ErrorKind::kAbort, "the task ended before that step; try `tine replay`");
    return GdbSessionEnd{gdb_succeeded, TRY(std::move(result))};
  }

  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override {
    if (!gdb_) {
      // Before the place that was asked for, there is nothing to do but go on.
      if (pause.why == Pause::Why::kInterrupt || pause.why == Pause::Why::kFailure) return Resume();
      TRY(StartGdb(debuggee, pause));
    }
    if (server_) {
      if (const std::optional<Resume> resume = TRY(server_->Serve(pause))) return *resume;
      detached_ = server_->detached();
      server_.reset();
      debuggee.ClearAll();
    } else if (pause.why == Pause::Why::kInterrupt) {
      return Fail(ErrorKind::kCancelled, "interrupted");
    }
    if (!detached_ && !session_.run_to_end) return Fail(ErrorKind::kCancelled, "gdb has left");
    return Resume();
  }

  void OnText(abi::Stream stream, ByteView text) override {
    if (gdb_) session_.on_text(stream, text);
  }

  void OnNotice(std::string_view line) override {
    OnText(abi::Stream::kStderr, AsBytes(fmt::format("tine: {}\n", line)));
  }

 private:
  Result<> StartGdb(Debuggee& debuggee, const Pause& first) {
    std::optional<Process> sandbox = Process::Find(debuggee.tracer().pid());
    if (!sandbox) return FailWithErrno("cannot find the task's sandbox");
    gdb_ = TRY(GdbProcess::Start(debuggee.program(), session_.target, first, session_.gdb_arguments));
    if (Fd socket = gdb_->TakeSocket()) {
      server_.emplace(std::move(socket), debuggee, *std::move(sandbox), [this] { stop_.request_stop(); });
    }
    return {};
  }

  const GdbSession& session_;
  std::stop_source stop_;
  std::unique_ptr<GdbProcess> gdb_;
  std::optional<GdbServer> server_;  // While gdb is connected.
  bool detached_ = false;
};

}  // namespace

Result<GdbSessionEnd> Debug(PastRun& past, const GdbSession& session) { return GdbDriver(session).Run(past); }

}  // namespace tine
