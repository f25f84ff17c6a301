// One task of a past run, executed again under a debugger's control. See journal/debugger.md.
#pragma once

#include <set>

#include "execute/task/inspector.h"
#include "tools/debug/split_join.h"
#include "tools/debug/watchpoints.h"
#include "tools/replay/past_run.h"

namespace tine {

// Where a task first pauses: before its first instruction, or else just after it has joined its child `after_join`.
struct DebugTarget {
  TaskId task;
  std::optional<std::uint32_t> after_join;
};

// Paging, system calls and calls to the node are never a reason to pause.
struct Pause {
  enum class Why : std::uint8_t {
    kStart,
    kJoined,      // At `after_join`, and the task's call to join will now just return.
    kJoinedPart,  // The same, but the call has more children to join, or a failure to throw.
    kStep,
    kBreakpoint,
    kWatch,  // The last instruction or system call touched `watched`.
    kMerge,  // A join changed `watched`.
    kInterrupt,
    kFailure,  // It is about to fail. Its stack is still as the cause left it.
  };
  Why why;
  abi::Address watched = 0;
  bool again = false;       // The task has not moved since it paused for another watched place.
  int signal = 0;           // kFailure.
  std::string reason;       // kFailure.
  bool is_in_test = false;  // kStart: of a list.
};

// The signal that a task's exit code stands for, if any.
std::optional<int> SignalFor(std::int64_t exit_code, std::string_view reason);

struct Resume {
  bool step = false;
  bool retry = false;  // After a crash: run on from the registers as they are, rather than fail.
};

class Debuggee final : private Inspector {
 public:
  // Called on the thread that calls Run. An error ends the task, and Run returns it.
  class Driver {
   public:
    virtual ~Driver() = default;
    virtual Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) = 0;
    virtual Result<> OnEvent(Debuggee& /*debuggee*/, const TaskEvent& /*event*/) { return {}; }
    virtual void OnText(abi::Stream /*stream*/, ByteView /*text*/) {}  // The task's own, once it is flushed.
    virtual void OnNotice(std::string_view /*line*/) {}
  };

  // The result's blobs are in `past`.
  static Result<TaskResult> Run(PastRun& past, const DebugTarget& target, Driver& driver, const std::stop_token& stop);

  const Program& program() const { return program_; }
  Tracer& tracer() const { return subject_->sandbox.tracer(); }
  Watchpoints& watchpoints() { return *watchpoints_; }
  abi::Address thread_pointer() const { return subject_->sandbox.thread_pointer(); }

  // Any of the task's memory, mapped or not, up to the first byte that it could not read itself.
  Result<Bytes> ReadSome(abi::Address address, std::uint64_t size_bytes) const;
  ReadMemory reader() const;
  // False if the task could not write there.
  Result<bool> Write(abi::Address address, ByteView bytes);
  // Call this on changing its memory or registers. See AlteredHost for what follows.
  void NoteAltered() { altered_ = true; }

  // One that is not in the code is hit by a jump to it. That is how gdb regains control from a function that it calls.
  void SetBreakpoint(abi::Address address);
  void ClearBreakpoint(abi::Address address);
  // For OnEvent, which comes during a gate call. At a pause, use watchpoints().
  void WatchFromReturn(const Tracer::Watch& watch);
  void ClearAll();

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

  Debuggee(PastRun& past, const DebugTarget& target, Driver& driver);

  void Begin(const Subject& subject) override;
  Next Intercept(const Stop& stop) override;
  Result<Children::Joined> Join(const abi::Join& join) override;

  Next OnCall(const GateCall& call);
  Result<std::optional<Pause>> PauseBefore(const GateCall& call);
  Result<std::optional<Pause>> PauseBefore(const abi::Exit& exit) const;
  Next PutOffLastCall(Pause pause);
  Next OnCrash(const Crash& crash);
  Next OnTrap();
  void ShowTextInOutbox();
  void ShowUnsentText();
  Result<Resume> AskDriver(const Pause& pause);
  Next PauseFor(const Pause& pause);
  Next GoOn();

  const Program& program_;
  const TaskId task_;
  const bool runs_main_;  // It is the root, or a test of a list.
  Driver& driver_;
  std::optional<SplitJoin> split_join_;
  std::optional<Subject> subject_;
  std::optional<Watchpoints> watchpoints_;
  std::set<abi::Address> breakpoints_;
  std::size_t outbox_bytes_shown_ = 0;
  std::optional<abi::Address> unsent_text_;
  std::uint64_t unsent_bytes_shown_ = 0;

  bool started_ = false;
  bool altered_ = false;
  bool stepping_ = false;
  bool returning_ = false;  // From the gate, step by step.
  bool failing_ = false;    // The driver has seen the failure, and let it go ahead.
  GateCall last_call_;
  std::optional<PutOffCall> put_off_;
  Hits unreported_;
  std::optional<abi::Address> lifted_;  // A breakpoint, for one instruction.
};

}  // namespace tine
