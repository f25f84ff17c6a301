// The test's processes and threads. They are plain data, in memory that all share.
#pragma once

#include <sys/resource.h>
#include <algorithm>
#include <optional>
#include "toolchain/kernel/cpu/registers.h"
#include "toolchain/kernel/files/descriptors.h"
#include "toolchain/kernel/memory/address_space.h"
#include "toolchain/kernel/process/pending_signals.h"
#include "toolchain/kernel/process/timer.h"

namespace tine::kernel {

inline constexpr int kFirstProcessId = 100;
inline constexpr int kInitId = 1;  // The parent of the first process and of orphans. There is no such process.

struct Process;
struct ProgramToLoad;
class Terminal;

// What becomes of a waiting call when a signal has a handler to run.
enum class OnSignal : std::uint8_t { kMayRestart, kFails, kGoesOn };

// What a system call keeps from one attempt to the next.
struct Call {
  bool is_repeated = false;  // Between attempts: the thread is waiting.
  std::function<bool()> is_ready;
  Nanoseconds deadline = kNever;
  OnSignal on_signal = OnSignal::kMayRestart;
  long done = 0;                // Its result so far.
  FilePointer file;             // What its descriptor meant at first.
  std::shared_ptr<void> state;  // The handler's own.
};

struct SignalAction {  // As the system call has it.
  Address handler = 0;
  std::uint64_t flags = 0;
  Address restorer = 0;
  SignalSet mask = 0;
};

struct Thread {
  Registers registers;
  int id = 0;
  std::shared_ptr<Process> process;
  std::string name;
  bool has_ended = false;
  Call call;
  Nanoseconds run_time = 0;

  SignalSet mask = 0;
  std::optional<SignalSet> mask_after_call;  // While a call such as ppoll has put in one of its own.
  PendingSignals pending;
  stack_t signal_stack = {.ss_sp = nullptr, .ss_flags = SS_DISABLE, .ss_size = 0};

  std::uint64_t fault_error = 0;  // The processor's code for its last page fault.

  Address clear_id_at = 0;  // As it ends.
  Address robust_futexes = 0;
};

// What a child starts with from its parent, and keeps through exec.
struct Inherited {
  // As under a script, the first process leads neither, and so may start its own.
  int group = kFirstProcessId - 1;
  int session = kFirstProcessId - 1;
  std::weak_ptr<Terminal> terminal;
  Descriptors descriptors;
  InodePointer folder;
  std::uint32_t umask = 022;
  int niceness = 0;
  int disk_priority = 0;  // It is only kept, since nothing waits for a disk.
  std::uint32_t personality = 0;
  std::array<rlimit, RLIM_NLIMITS> limits{};
  std::vector<std::uint8_t> affinity;  // A bit for each processor that it is told of.
  std::array<SignalAction, kLastSignal + 1> actions{};

  InodePointer program;
  std::string program_path;  // Empty unless it was started by another name than its inode's own.
  InodePointer interpreter;  // Its ld.so, if it has one.
  std::string name;
  std::shared_ptr<const std::string> arguments, environment, auxiliary_vector;  // As /proc has them.
};

struct PosixTimer {
  int clock = 0;
  std::unique_ptr<Timer> timer;
  int overruns = 0;
};

struct Process : Inherited {
  int id = 0;
  Process* parent = nullptr;
  int parent_thread = 0;  // Which forked it.
  int exit_signal = SIGCHLD;
  int parent_death_signal = 0;
  bool reaps_orphans = false;
  bool has_run_program = false;  // Since its fork.
  bool holds_parent = false;     // From vfork until it execs or ends.
  bool is_driver = false;        // A child of it has become another program.
  Nanoseconds start_time = 0;

  std::shared_ptr<AddressSpace> space;
  std::shared_ptr<ProgramToLoad> next_program;  // From exec until it next has a turn.
  std::vector<Thread*> threads;                 // In order of creation. None, once it has ended.

  bool is_stopped = false;
  std::optional<int> news;  // A wait status that its parent has yet to collect.
  PendingSignals pending;
  int first_for_child_signal = 0;  // The thread that forked the child of the last SIGCHLD.

  Nanoseconds run_time = 0;
  Nanoseconds childrens_run_time = 0;
  bool has_worked_uncounted = false;
  // A child such as `date` has read the calendar for its parent, unless it or a child of its own asked a file's time.
  Nanoseconds last_read_calendar = 0;
  bool has_asked_time_of_file = false;
  std::array<std::unique_ptr<Timer>, 3> interval_timers;
  std::unique_ptr<Timer> run_time_limit;
  std::map<int, PosixTimer> posix_timers;

  bool has_ended() const { return threads.empty(); }
};

inline constinit Thread* this_thread = nullptr;
inline Thread& ThisThread() { return *this_thread; }
inline Process& ThisProcess() { return *this_thread->process; }
inline Call& ThisCall() { return this_thread->call; }

// By id. It has those that have ended, until they are waited for.
std::map<int, std::shared_ptr<Process>>& AllProcesses();
// In order of creation.
std::vector<std::unique_ptr<Thread>>& AllThreads();

// Zero stands for the caller. ESRCH if there is none.
Result<Process*> FindProcess(int id);
Result<Thread*> FindThread(int id);

// It has one thread, which is a copy of `model`, and no space yet.
Process& AddProcess(const Inherited& inherited, const Thread& model);
Thread& AddThread(const std::shared_ptr<Process>& process, const Thread& model);

// These end the running thread, or its process. `cause` may say more of a signal.
void EndThisThread(int exit_status);
void EndThisProcess(int wait_status, std::string_view cause = {});
void EndOtherThreads();

// Tells the parent that it has ended, stopped or gone on, with that wait status.
void ReportToParent(Process& process, int wait_status);
// What SIGCHLD and waitid say of that.
siginfo_t DescribeChange(const Process& process, int wait_status);

// Starts, moves or stops the timer for its RLIMIT_CPU.
void ApplyRunTimeLimit(Process& process);

}  // namespace tine::kernel
