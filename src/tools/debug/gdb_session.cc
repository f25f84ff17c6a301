#include "tools/debug/gdb_session.h"

#include "tools/debug/core_file.h"
#include "tools/debug/ending.h"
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
const Pause kEndOfJump = {.why = Why::kGlance};  // gdb takes it for the end of a step.

// Its first word, and the rest.
std::pair<std::string_view, std::string_view> SplitCommand(std::string_view command) {
  const std::size_t space = std::min(command.find(' '), command.size());
  return {command.substr(0, space), command.substr(std::min(space + 1, command.size()))};
}

// The name of a function in gdb_setup.py.
std::string_view WayToUsersCode(const DebugTarget& target, const Pause& first) {
  if (first.why == Pause::Why::kFailure || first.why == Pause::Why::kEnd) return "stay";
  if (first.is_in_test) return "run_into_test";
  if (first.why == Pause::Why::kStart) return target.task.is_root() ? "run_to_main" : "run_to_closure";
  if (first.why == Pause::Why::kEvaluated) return "return_from_evaluation";
  return first.why == Pause::Why::kJoined ? "return_from_join" : "stay_in_join";
}

std::string ListCheckpoints(const PastTask& task) {
  std::string text;
  for (const auto& [position, checkpoint, blobs] : task.starts()) {
    if (!checkpoint) continue;
    text += fmt::format("{}checkpoint after {:.2f} s{}{}", text.empty() ? "" : "\n",
                        std::chrono::duration<double>(checkpoint->work).count(),
                        position.time ? fmt::format(", at time {}", *position.time) : "",
                        position.progress == TaskPosition::kFailing ? ", at the failure" : "");
  }
  return text.empty() ? "no checkpoints" : text;
}

// To go back, it has the Rewinder find the instant, and shows gdb a glimpse of that. Once gdb needs more, it ends the
// execution that it has, and brings a new one there.
class GdbDriver final : public Debuggee::Driver {
 public:
  GdbDriver(PastTask& task, const GdbSession& session) : session_(session) { SetTarget(task, session.target); }

  Result<GdbSessionEnd> Run() {
    Result<TaskResult> result =
        Debuggee::RunFromBefore(*replayer_, session_.start, session_.target, *this, ending_.Begin());
    while (true) {
      if (const std::optional<std::uint64_t> join = ending_.interrupted_join()) {
        target_.before_join = join;
        SetTarget(replayer_->task(), target_);
        is_returning_to_join_ = true;
        now_ = {};
        const PastTask::Start start = replayer_->task().LastBefore(TaskPosition::kFailing);
        result = Debuggee::RunFromBefore(*replayer_, start, target_, *this, ending_.Begin());
      } else if (const std::optional<Instant> destination = std::exchange(destination_, std::nullopt)) {
        result = search_.emplace(*replayer_, target_, *destination, ending_.Begin()).Reach(*this);
      } else if (jump_) {
        result = Jump();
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
    if (jump_) return jump_->target.IsAt(pause) ? Arrive(debuggee) : WithGlances(debuggee, {});
    if (is_returning_to_join_) return pause.why == Why::kBeforeJoin ? ShowInterruptedJoin(debuggee) : Resume();
    if (!gdb_ && session_.target.IsAt(pause)) {
      // From a failure the only way is back. So that is made short while the user looks around.
      if (session_.start.position.progress == TaskPosition::kFailing) rewinder_->Prepare(now_);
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
    ending_.SetJoin(debuggee.is_altered() || is_returning_to_join_ || jump_ ? std::nullopt : number);
  }

  bool wants_text() const override { return gdb_ && !is_returning_to_join_ && !jump_; }
  void OnText(abi::Stream stream, ByteView text) override {
    if (wants_text()) session_.on_text(stream, text);
  }

  void OnNotice(std::string_view line) override {
    OnText(abi::Stream::kStderr, AsBytes(fmt::format("tine: {}\n", line)));
  }

 private:
  void SetTarget(PastTask& task, DebugTarget target) {
    target.after_evaluation.reset();  // Only the first way there needs a probe.
    target_ = std::move(target);
    search_.reset();
    if (!replayer_ || &replayer_->task() != &task) replayer_.emplace(task, /*is_paced=*/false);
    rewinder_.emplace(task, target_);
  }

  Result<> StartGdb(Debuggee& debuggee, const Pause& first) {
    program_file_ = TRY(FileForGdb::Holding(debuggee.program().elf().file));
    gdb_ =
        TRY(GdbProcess::Start({"begin", {program_file_->path(), std::string(WayToUsersCode(session_.target, first))}},
                              session_.gdb_arguments));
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
      if (request.kind == Request::Kind::kCatchUp) return LeaveFor({.instant = now_, .pause = {.why = Why::kGlance}});
      if (request.kind == Request::Kind::kMonitor) {
        server.Reply(Monitor(debuggee, request.command));
        continue;
      }
      if (request.kind != Request::Kind::kGoBack) {
        detached_ = request.kind == Request::Kind::kDetach;
        server_.reset();
        debuggee.SetStops({});
        return RunOnAlone({.why = Why::kStep});
      }
      if (const std::optional<std::string> aim = std::exchange(aim_, std::nullopt)) {
        if (const Result<DebugMoment> found = FindDestination(debuggee, *aim); !found) {
          NoteNoArrival(found.error());
        } else {
          jump_ = *found;
          return Fail(ErrorKind::kCancelled, "gdb goes to another time");
        }
        pause = kEndOfJump;
        continue;
      }
      watched_contents_ = TRY(server.ReadWatched());
      const Result<Rewinder::Landing> landing = FindWayBack(debuggee, request.resume.step, server);
      if (landing) {
        const auto contents = landing->glimpse ? landing->glimpse->ReadWatched(stops_) : std::nullopt;
        if (!contents || debuggee.is_altered()) return LeaveFor(*landing);
        now_ = landing->instant;
        pause = WithChangedWatch(landing->pause, *contents);
        server.ShowGlimpse(landing->glimpse);
        continue;
      }
      const bool is_interrupted = landing.error().kind == ErrorKind::kCancelled;
      if (!is_interrupted) server.Say("cannot go back: " + landing.error().message);
      pause = {.why = is_interrupted ? Why::kInterrupt : Why::kNoHistory};
    }
  }

  // gdb can be interrupted only while it takes the task to be running. So for a command that moves the task,
  // gdb_setup.py says `aim`, has it step back, and then asks for its `arrival`.
  Result<std::string> Monitor(Debuggee& debuggee, std::string_view command) {
    const auto [verb, rest] = SplitCommand(command);
    aim_.reset();
    if (verb == "checkpoints") return ListCheckpoints(debuggee.task());
    if (verb == "core") return TRY(WriteCoreFile(debuggee, rest)).native();
    if (verb == "time") return TRY(session_.signals)->TellTime(debuggee);
    if (verb == "peek") return TRY(session_.signals)->Peek(debuggee, rest);
    if (verb == "place") return TRY(session_.signals)->TellPlace(debuggee, rest);
    if (verb == "arrival") return arrival_;
    if (verb == "more-hits") return debuggee.HasUnreportedHit() ? "yes" : "no";
    if (verb != "aim") return Fail(ErrorKind::kBadInput, "there is only `monitor checkpoints`; see also `help tine`");
    aim_ = rest;
    NoteNoArrival({ErrorKind::kCancelled});
    return "";
  }

  Result<DebugMoment> FindDestination(Debuggee& debuggee, std::string_view aim) {
    const auto [verb, rest] = SplitCommand(aim);
    SignalCommands& signals = *TRY(session_.signals);
    const std::stop_token stop = server_->interruption();
    DebugMoment found = TRY(verb == "time" ? signals.FindTime(rest, stop)
                                           : signals.FindCondition(debuggee, rest, verb == "until", stop));
    if (session_.run_to_end && found.target.task != target_.task) {
      return Fail(ErrorKind::kBadInput, "that is before the task was forked, which --out does not allow");
    }
    if (debuggee.is_altered()) found.description += "; all that gdb had changed in it is undone";
    return found;
  }

  void NoteNoArrival(const Error& why) {
    arrival_ = Fail(why.kind, "{}; the task stays where it was",
                    why.kind == ErrorKind::kCancelled ? "interrupted" : why.message);
  }

  // If it does not arrive, another execution is brought to where the last one was.
  Result<TaskResult> Jump() {
    const DebugMoment to = *jump_;
    PastTask& left_task = replayer_->task();
    const DebugTarget left_target = target_;
    const Instant left = std::exchange(now_, {});
    SetTarget(*to.task, to.target);
    const std::stop_token stop = ending_.Begin();
    jump_interruption_.emplace(server_->interruption(), [this] { ending_.EndThis(); });
    Result<TaskResult> result = Debuggee::RunFromBefore(*replayer_, to.start, to.target, *this, stop);
    if (!jump_interruption_) return result;
    jump_interruption_.reset();
    jump_.reset();
    NoteNoArrival(result ? Error{ErrorKind::kAbort, "two replays of the task differ; try `tine replay`"}
                         : result.error());
    SetTarget(left_task, left_target);
    replayer_.emplace(left_task, /*is_paced=*/false);  // Its sandbox may have been killed.
    return LeaveFor({.instant = left, .pause = kEndOfJump});
  }

  Result<Resume> Arrive(Debuggee& debuggee) {
    if (!server_->EndInterruptions()) return Fail(ErrorKind::kCancelled, "interrupted");
    jump_interruption_.reset();
    arrival_ = std::exchange(jump_, std::nullopt)->description;
    debuggee.SetStops(stops_);
    TRY(server_->Show(debuggee));
    return Serve(debuggee, kEndOfJump);
  }

  Result<Rewinder::Landing> FindWayBack(Debuggee& debuggee, bool by_one_step, GdbServer& server) {
    if (debuggee.is_altered()) {
      const bool has_moved = GeneralRegisters(debuggee) != registers_now_;
      server.Say(has_moved ? "the task goes back to where gdb first changed it, and all those changes are undone"
                           : "going back undoes all that gdb has changed in the task");
      if (has_moved) return Rewinder::Landing{.instant = now_, .pause = {.why = Why::kNoHistory}};
    }
    const std::stop_token interruption = server.interruption();
    return by_one_step ? rewinder_->StepBack(now_, stops_, interruption)
                       : rewinder_->ContinueBack(now_, stops_, interruption);
  }

  Pause WithChangedWatch(const Pause& shown, const std::vector<Bytes>& contents) const {
    for (std::size_t i = 0; i < contents.size() && shown.why == Why::kStep; ++i) {
      if (contents[i] != watched_contents_[i]) return {.why = Why::kWatch, .watched = stops_.watches[i].range.begin};
    }
    return shown;
  }

  std::unexpected<Error> LeaveFor(const Rewinder::Landing& landing) {
    destination_ = landing.instant;
    landing_ = landing.pause;
    return Fail(ErrorKind::kCancelled, "gdb goes back");
  }

  Result<Resume> Land(Debuggee& debuggee, const Pause& pause, const Pause& shown) {
    now_ = search_->goal();
    if (now_.sightings.empty()) now_.Advance(TRY(Sighting::Of(debuggee, pause)));
    registers_now_ = GeneralRegisters(debuggee);
    debuggee.SetStops(stops_);
    TRY(server_->Show(debuggee));
    return Serve(debuggee, WithChangedWatch(shown, TRY(debuggee.ReadWatched(stops_))));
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
  DebugTarget target_;
  Ending ending_;
  std::optional<PastTask::Replayer> replayer_;
  std::optional<Rewinder> rewinder_;
  std::optional<FileForGdb> program_file_;
  std::unique_ptr<GdbProcess> gdb_;
  std::optional<GdbServer> server_;  // While gdb is connected.
  bool detached_ = false;

  Instant now_;
  Bytes registers_now_;
  Resume resume_;  // As gdb last asked.
  bool was_on_breakpoint_ = false;
  std::optional<std::string> aim_;
  Result<std::string> arrival_;

  // Between one execution and the next.
  bool is_returning_to_join_ = false;
  std::optional<Instant> destination_;
  std::optional<Pause> landing_;  // What gdb is to be told there.
  Stops stops_;
  std::vector<Bytes> watched_contents_;
  std::optional<InstantSearch> search_;
  std::optional<DebugMoment> jump_;
  std::optional<std::stop_callback<std::function<void()>>> jump_interruption_;
};

}  // namespace

Result<GdbSessionEnd> Debug(PastTask& task, const GdbSession& session) { return GdbDriver(task, session).Run(); }

}  // namespace tine
