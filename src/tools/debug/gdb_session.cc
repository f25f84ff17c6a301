#include "tools/debug/gdb_session.h"

#include "base/threads.h"
#include "tools/debug/gdb_process.h"
#include "tools/debug/gdb_server.h"
#include "tools/debug/instant_search.h"
#include "tools/debug/rewinder.h"

namespace tine {
namespace {

using Why = Pause::Why;
using Request = GdbServer::Request;

constexpr std::chrono::milliseconds kShortestBetweenCheckpoints{100};
constexpr int kTimePerCheckpointCost = 30;

// Lets another thread end the execution that gdb sees. A join cannot be left half done, so to interrupt one is to end
// that execution, and bring another to just before it.
class Ending {
 public:
  std::stop_token Begin() {
    const MutexLock lock(mutex_);
    if (!is_for_good_) stop_ = {};
    join_ = interrupted_join_ = std::nullopt;
    return stop_.get_token();
  }
  void SetJoin(std::optional<std::uint64_t> number) {
    const MutexLock lock(mutex_);
    join_ = number;
  }
  std::optional<std::uint64_t> interrupted_join() {
    const MutexLock lock(mutex_);
    return interrupted_join_;
  }

  void EndAll() {
    const MutexLock lock(mutex_);
    is_for_good_ = true;
    stop_.request_stop();
  }
  void EndIfInJoin() {
    const MutexLock lock(mutex_);
    if (join_ && stop_.request_stop()) interrupted_join_ = join_;
  }

 private:
  Mutex mutex_;
  std::stop_source stop_ GUARDED_BY(mutex_);
  bool is_for_good_ GUARDED_BY(mutex_) = false;
  std::optional<std::uint64_t> join_ GUARDED_BY(mutex_);
  std::optional<std::uint64_t> interrupted_join_ GUARDED_BY(mutex_);
};

// To go back, it has the Rewinder find the instant, ends the execution that gdb sees, and brings a new one there.
class GdbDriver final : public Debuggee::Driver {
 public:
  GdbDriver(PastTask& task, const GdbSession& session)
      : session_(session), replayer_(task, /*is_paced=*/false), rewinder_(task, target_) {}

  Result<GdbSessionEnd> Run() {
    Result<TaskResult> result = Debuggee::RunFromBefore(replayer_, session_.start, target_, *this, ending_.Begin());
    while (true) {
      if (const std::optional<std::uint64_t> join = ending_.interrupted_join()) {
        target_.before_join = join;
        is_returning_to_join_ = true;
        now_ = {};
        const PastTask::Start start = replayer_.task().LastBefore(TaskPosition::kFailing);
        result = Debuggee::RunFromBefore(replayer_, start, target_, *this, ending_.Begin());
      } else if (const std::optional<Instant> destination = std::exchange(destination_, std::nullopt)) {
        result = search_.emplace(replayer_, target_, *destination, ending_.Begin()).Reach(*this);
      } else {
        break;
      }
    }
    if (server_) server_->ReportEnd(result);
    server_.reset();
    const bool gdb_succeeded = gdb_ && gdb_->AwaitSuccess();
    if (!result && result.error().kind == ErrorKind::kCancelled) return GdbSessionEnd{gdb_succeeded};
    if (result && !gdb_) return Fail(ErrorKind::kAbort, "the task ended before that step; try `tine replay`");
    return GdbSessionEnd{gdb_succeeded, TRY(std::move(result))};
  }

  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override {
    if (landing_) return Land(debuggee, pause, *std::exchange(landing_, std::nullopt));
    if (!gdb_ || server_) TRY(Follow(debuggee, pause));
    if (is_returning_to_join_) return pause.why == Why::kBeforeJoin ? ShowInterruptedJoin(debuggee) : Resume();
    if (!gdb_ && session_.target.IsAt(pause)) {
      target_.after_evaluation.reset();
      TRY(StartGdb(debuggee, pause));
      if (server_) return Serve(debuggee, pause);
    }
    if (!gdb_) return WithGlances(debuggee, {});
    if (!server_) return RunOnAlone(pause);
    // The place that was asked for is nothing special when the task comes by again.
    if (pause.why == Why::kGlance || (pause.is_in_call() && !resume_.step)) return WithGlances(debuggee, resume_);
    return Serve(debuggee, pause);
  }

  void OnJoin(const Debuggee& debuggee, std::optional<std::uint64_t> number) override {
    ending_.SetJoin(debuggee.is_altered() || is_returning_to_join_ ? std::nullopt : number);
  }

  bool wants_text() const override { return gdb_ && !is_returning_to_join_; }
  void OnText(abi::Stream stream, ByteView text) override {
    if (wants_text()) session_.on_text(stream, text);
  }

  void OnNotice(std::string_view line) override {
    OnText(abi::Stream::kStderr, AsBytes(fmt::format("tine: {}\n", line)));
  }

 private:
  Result<> StartGdb(Debuggee& debuggee, const Pause& first) {
    gdb_ = TRY(GdbProcess::Start(debuggee.program(), session_.target, first, session_.gdb_arguments));
    Fd socket = gdb_->TakeSocket();
    if (!socket) return {};
    return server_.emplace(
                      std::move(socket), [this] { ending_.EndAll(); }, [this] { ending_.EndIfInJoin(); })
        .Show(debuggee);
  }

  Result<Resume> ShowInterruptedJoin(Debuggee& debuggee) {
    is_returning_to_join_ = false;
    debuggee.SetStops(stops_);
    TRY(server_->Show(debuggee));
    return Serve(debuggee, {.why = Why::kInterrupt});
  }

  // Keeps `now_` up to date, for as long as the task is as it was in the run.
  Result<> Follow(Debuggee& debuggee, const Pause& pause) {
    if (debuggee.is_altered() || pause.again) return {};
    if (pause.why != Why::kWatch && pause.why != Why::kMerge) {
      // An interruption may fall in a long loop with no tick, where nothing else leads.
      const auto unsaved = pause.why == Why::kInterrupt ? std::chrono::nanoseconds() : TimeBetweenCheckpoints(debuggee);
      if (const auto taken = TRY(debuggee.CheckpointAfter(unsaved))) now_.AddShortcut(*taken, now_.sightings.size());
    }
    if (pause.why == Why::kGlance) return {};
    const Sighting seen = TRY(Sighting::Of(debuggee, pause));
    const bool may_not_have_moved = pause.why == Why::kFailure || pause.why == Why::kInterrupt || was_on_breakpoint_;
    if (!may_not_have_moved || now_.sightings.empty() || seen != now_.sightings.back()) now_.Advance(seen);
    registers_now_ = GeneralRegisters(debuggee);
    return {};
  }

  Result<Resume> Serve(Debuggee& debuggee, Pause pause) {
    for (GdbServer& server = *server_;;) {
      const Request request = TRY(server.Serve(pause));
      stops_ = debuggee.stops();
      if (request.kind == Request::Kind::kResume) {
        was_on_breakpoint_ = stops_.breakpoints.contains(debuggee.tracer().registers()[REG_RIP]);
        return WithGlances(debuggee, resume_ = request.resume);
      }
      if (request.kind != Request::Kind::kGoBack) {
        detached_ = request.kind == Request::Kind::kDetach;
        server_.reset();
        debuggee.SetStops({});
        return RunOnAlone({.why = Why::kStep});
      }
      const Result<Rewinder::Landing> landing = FindWayBack(debuggee, request.resume.step, server);
      if (landing) return LeaveFor(debuggee, *landing);
      const bool is_interrupted = landing.error().kind == ErrorKind::kCancelled;
      if (!is_interrupted) server.Say("cannot go back: " + landing.error().message);
      pause = {.why = is_interrupted ? Why::kInterrupt : Why::kNoHistory};
    }
  }

  Result<Rewinder::Landing> FindWayBack(Debuggee& debuggee, bool by_one_step, GdbServer& server) {
    if (debuggee.is_altered()) {
      const bool has_moved = GeneralRegisters(debuggee) != registers_now_;
      server.Say(has_moved ? "the task goes back to where gdb first changed it, and all those changes are undone"
                           : "going back undoes all that gdb has changed in the task");
      if (has_moved) return Rewinder::Landing{.instant = now_, .pause = {.why = Why::kNoHistory}};
    }
    const std::stop_token interruption = server.interruption();
    return by_one_step ? rewinder_.StepBack(now_, interruption)
                       : rewinder_.ContinueBack(now_, debuggee.stops(), interruption);
  }

  Result<Resume> LeaveFor(Debuggee& debuggee, const Rewinder::Landing& landing) {
    watched_contents_ = TRY(debuggee.ReadWatched(stops_));
    destination_ = landing.instant;
    landing_ = landing.pause;
    return Fail(ErrorKind::kCancelled, "gdb goes back");
  }

  Result<Resume> Land(Debuggee& debuggee, const Pause& pause, Pause shown) {
    now_ = search_->goal();
    if (now_.sightings.empty()) now_.Advance(TRY(Sighting::Of(debuggee, pause)));
    registers_now_ = GeneralRegisters(debuggee);
    debuggee.SetStops(stops_);
    const std::vector<Bytes> contents = TRY(debuggee.ReadWatched(stops_));
    for (std::size_t i = 0; i < contents.size() && shown.why == Why::kStep; ++i) {
      if (contents[i] != watched_contents_[i]) shown = {.why = Why::kWatch, .watched = stops_.watches[i].range.begin};
    }
    TRY(server_->Show(debuggee));
    return Serve(debuggee, shown);
  }

  // Once gdb has left.
  Result<Resume> RunOnAlone(const Pause& pause) const {
    if (pause.why == Why::kInterrupt) return Fail(ErrorKind::kCancelled, "interrupted");
    if (!detached_ && !session_.run_to_end) return Fail(ErrorKind::kCancelled, "gdb has left");
    return Resume();
  }

  static std::chrono::nanoseconds TimeBetweenCheckpoints(const Debuggee& debuggee) {
    return std::max<std::chrono::nanoseconds>(kShortestBetweenCheckpoints,
                                              kTimePerCheckpointCost * debuggee.checkpoint_cost());
  }

  static Resume WithGlances(const Debuggee& debuggee, Resume resume) {
    if (!debuggee.is_altered()) resume.glance_after = TimeBetweenCheckpoints(debuggee);
    return resume;
  }

  static Bytes GeneralRegisters(const Debuggee& debuggee) {
    return ToBytes(BytesOf(debuggee.tracer().registers()).first(REG_EFL * sizeof(greg_t)));
  }

  const GdbSession& session_;
  DebugTarget target_ = session_.target;
  Ending ending_;
  PastTask::Replayer replayer_;
  Rewinder rewinder_;
  std::unique_ptr<GdbProcess> gdb_;
  std::optional<GdbServer> server_;  // While gdb is connected.
  bool detached_ = false;

  Instant now_;
  Bytes registers_now_;
  Resume resume_;  // As gdb last asked.
  bool was_on_breakpoint_ = false;

  // Between one execution and the next.
  bool is_returning_to_join_ = false;
  std::optional<Instant> destination_;
  std::optional<Pause> landing_;  // What gdb is to be told there.
  Stops stops_;
  std::vector<Bytes> watched_contents_;
  std::optional<InstantSearch> search_;
};

}  // namespace

Result<GdbSessionEnd> Debug(PastTask& task, const GdbSession& session) {
  // From a failure the only way is back. So that is made short while the user looks around.
  std::jthread preparing;
  if (session.start.position.progress == TaskPosition::kFailing) {
    preparing = StartThread([&task](const std::stop_token& stop) { task.PrepareLastStretch(stop); });
  }
  return GdbDriver(task, session).Run();
}

}  // namespace tine
