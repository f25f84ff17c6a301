// One task of a past run, executed again under a debugger's control. See journal/debugger.md.
#pragma once

#include <set>

#include "execute/task/inspector.h"
#include "tools/debug/gdb_registers.h"
#include "tools/debug/insistent_timer.h"
#include "tools/debug/pause.h"
#include "tools/debug/progress_meter.h"
#include "tools/debug/split_join.h"
#include "tools/debug/watchpoints.h"
#include "tools/replay/past_task.h"
#include "tools/signals/probed_replay.h"

namespace tine {

class Debuggee final : private Inspector {
 public:
  // Called on the thread that calls Run. An error ends the task, and Run returns it.
  class Driver {
   public:
    virtual ~Driver() = default;
    virtual Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) = 0;
    virtual Result<> OnCall(Debuggee& /*debuggee*/) { return {}; }  // To the node, before it is served.
    // As it begins to wait in a join, with that call's number, and then with none.
    virtual void OnJoin(const Debuggee& /*debuggee*/, std::optional<std::uint64_t> /*number*/) {}
    virtual Result<> OnEvent(Debuggee& /*debuggee*/, const TaskEvent& /*event*/) { return {}; }
    // If it begins to during a pause, it is given only the text that follows.
    virtual bool wants_text() const { return false; }
    virtual void OnText(abi::Stream /*stream*/, ByteView /*text*/) {}  // The task's own, once it is flushed.
    virtual void OnNotice(std::string_view /*line*/) {}
  };

  // As Replayer::Run. The result's blobs are in the task's PastRun.
  static Result<TaskResult> Run(PastTask::Replayer& replayer, const PastTask::Start& start, const DebugTarget& target,
                                Driver& driver, const std::stop_token& stop);
  // The same, but from an earlier start if that one is of no use.
  static Result<TaskResult> RunFromBefore(PastTask::Replayer& replayer, const PastTask::Start& start,
                                          const DebugTarget& target, Driver& driver, const std::stop_token& stop);

  const Program& program() const { return program_; }
  const PastTask& task() const { return replayer_.task(); }
  Tracer& tracer() const { return subject_->sandbox.tracer(); }
  Watchpoints& watchpoints() { return *watchpoints_; }
  abi::Address thread_pointer() const { return subject_->sandbox.thread_pointer(); }
  RegisterHomes register_homes() const;
  const ProgressMeter& progress() const { return *progress_; }
  std::uint64_t trap_count() const { return trap_count_; }
  std::chrono::nanoseconds processor_time() const { return subject_->sandbox.cpu_time(); }

  // At a pause: takes a checkpoint, if the task has run for so long without one, and can have one here.
  Result<std::optional<PastTask::Start>> CheckpointAfter(std::chrono::nanoseconds unsaved);
  std::chrono::nanoseconds checkpoint_cost() const;

  // Any of the task's memory, mapped or not, up to the first byte that it could not read itself.
  Result<Bytes> ReadSome(abi::Address address, std::uint64_t size_bytes) const;
  ReadMemory reader() const;
  Result<std::vector<Bytes>> ReadWatched(const Stops& stops) const;
  Result<std::vector<Region>> ListRegions() const { return subject_->list_regions(); }
  Result<Bytes> ReadBlock(BlockIndex block) const;  // With zeros for pages that it has protected.
  // At a pause: has a probe work out the time and the traced signals, which changes nothing.
  Result<> Sample(const Watched& watched, bool asks_time, const std::function<Result<>(const HaltedTask&)>& look);
  // False if the task could not write there.
  Result<bool> Write(abi::Address address, ByteView bytes);
  // Call this on changing its memory or registers. See AlteredHost for what follows.
  void NoteAltered() { altered_ = true; }
  bool is_altered() const { return altered_; }

  // One that is not in the code is hit by a jump to it. That is how gdb regains control from a function that it calls.
  void SetBreakpoint(abi::Address address);
  void ClearBreakpoint(abi::Address address);
  // For OnEvent, which comes during a gate call. At a pause, use watchpoints().
  void WatchFromReturn(const Tracer::Watch& watch);
  // Whether the task will pause again before it moves, for another watchpoint.
  bool HasUnreportedHit() const;
  Stops stops() const { return {.breakpoints = breakpoints_, .watches = watchpoints_->all()}; }
  void SetStops(const Stops& stops);

 private:
  using Next = Result<std::optional<Stop>>;
  // A gate call shows no registers. So to pause at one, we return from it at once, and later have it made again.
  struct PutOffCall {
    GateCall call;
    Pause pause;
    abi::Address return_address = 0;  // 0 until the task is back there.
    abi::Address stack = 0;
  };
  // One instruction or join may touch several watched places, and a pause names only one.
  struct Hits {
    std::set<abi::Address> watched;
    Pause::Why why = Pause::Why::kWatch;
    abi::Address at = 0;
    abi::Address stack = 0;
    int pauses = 0;
  };

  Debuggee(PastTask::Replayer& replayer, const DebugTarget& target, Driver& driver);

  void Begin(const Subject& subject) override;
  Next Intercept(const Stop& stop) override;
  Result<Children::Joined> Join(const abi::Join& join) override;

  SignalProbe AttachProbe(const SignalProbe::Symbols& symbols) const;
  Result<> RunProbe(const SignalProbe& probe);

  Next OnCall(const GateCall& call);
  Result<std::optional<Pause>> PauseBefore(const GateCall& call);
  Result<std::optional<Pause>> PauseBefore(const abi::Exit& exit) const;
  Next PutOffLastCall(Pause pause);
  Next OnCrash(const Crash& crash);
  Next OnTrap();
  void ShowTextInOutbox(bool is_skipped = false);
  Next OnTimer();
  Result<> PassTripwire(abi::Address address);
  void SyncBreakpoint(abi::Address address);
  // For an error of the driver's. It leaves the sandbox fit for another replay.
  std::unexpected<Error> Leave(Error error);
  void ShowUnsentText(bool is_skipped);
  Result<Resume> AskDriver(const Pause& pause);
  Next PauseFor(const Pause& pause);
  Next GoOn();

  PastTask::Replayer& replayer_;
  const Program& program_;
  const TaskId task_;
  const bool runs_main_;  // It is the root, or a test of a list.
  const DebugTarget target_;
  Driver& driver_;
  std::optional<SplitJoin> split_join_;
  std::optional<Subject> subject_;
  std::optional<SignalProbe> probe_;  // Until `after_evaluation`.
  std::uint64_t joins_ = 0;
  std::optional<Watchpoints> watchpoints_;
  std::optional<ProgressMeter> progress_;
  std::set<abi::Address> breakpoints_;
  std::size_t outbox_bytes_shown_ = 0;
  std::optional<abi::Address> unsent_text_;
  std::uint64_t unsent_bytes_shown_ = 0;

  bool started_ = false;
  bool is_at_checkpoint_ = false;  // That it starts from.
  bool has_paused_before_join_ = false;
  bool altered_ = false;
  bool stepping_ = false;
  bool returning_ = false;  // From the gate, step by step.
  bool failing_ = false;    // The driver has seen the failure, and let it go ahead.
  GateCall last_call_;
  std::optional<PutOffCall> put_off_;
  std::set<abi::Address> hits_of_put_off_join_;  // They are told of as it returns.
  Hits unreported_;
  std::optional<abi::Address> lifted_;  // A breakpoint, for one instruction.
  std::uint64_t trap_count_ = 0;
  std::chrono::nanoseconds unsaved_{};
  std::chrono::steady_clock::time_point resumed_ = std::chrono::steady_clock::now();
  std::chrono::nanoseconds guessed_cost_{};  // Of a checkpoint.
  InsistentTimer alarm_{[this] { subject_->sandbox.Interrupt(); }};
};

}  // namespace tine
