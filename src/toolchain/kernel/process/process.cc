#include "toolchain/kernel/process/process.h"

#include <sys/wait.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/files/terminal.h"
#include "toolchain/kernel/process/futex.h"
#include "toolchain/kernel/process/leftovers.h"
#include "toolchain/kernel/process/scheduler.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/simulators.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostThreads = 32768;

constinit int next_id = kFirstProcessId;

std::size_t CountLiveProcesses() {
  return std::ranges::count_if(AllProcesses(), [](const auto& entry) { return !entry.second->has_ended(); });
}

void EndThread(Thread& thread) {
  ReleaseFutexes(thread);
  thread.has_ended = true;
  thread.call = {};
  for (auto& [id, posix] : thread.process->posix_timers) {
    static constexpr Nanoseconds kStoppedClock = 0;
    if (posix.timer->GoesBy(thread.run_time)) posix.timer = std::make_unique<Timer>(nullptr, kStoppedClock);
  }
  std::erase(thread.process->threads, &thread);
}

void GiveAwayChildren(Process& process) {
  Process* heir = process.parent;
  while (heir != nullptr && !heir->reaps_orphans) heir = heir->parent;
  std::vector<Process*> children;
  for (const auto& [id, other] : AllProcesses()) {
    if (other->parent == &process) children.push_back(other.get());
  }
  for (Process* child : children) {
    child->parent = heir;
    child->exit_signal = SIGCHLD;
    if (child->parent_death_signal != 0) SendSignal(*child, SignalFrom(process, child->parent_death_signal, SI_USER));
    if (child->has_ended()) ReportToParent(*child, *child->news);
  }
}

}  // namespace

std::map<int, std::shared_ptr<Process>>& AllProcesses() {
  static std::map<int, std::shared_ptr<Process>> processes;
  return processes;
}

std::vector<std::unique_ptr<Thread>>& AllThreads() {
  static std::vector<std::unique_ptr<Thread>> threads;
  return threads;
}

Result<Process*> FindProcess(int id) {
  if (const auto found = AllProcesses().find(id); found != AllProcesses().end()) return found->second.get();
  return TRY(FindThread(id))->process.get();
}

Result<Thread*> FindThread(int id) {
  if (id == 0) return this_thread;
  for (const auto& thread : AllThreads()) {
    if (thread->id == id && !thread->has_ended) return thread.get();
  }
  return Error(ESRCH);
}

Process& AddProcess(const Inherited& inherited, const Thread& model) {
  if (CountLiveProcesses() >= abi::command::kMostProcesses) {
    FailAsUnsupported(Text("tried to have more than ", abi::command::kMostProcesses, " processes at once"));
  }
  const auto process = std::make_shared<Process>(inherited);
  process->id = AddThread(process, model).id;
  process->start_time = Now();
  process->threads[0]->signal_stack = model.signal_stack;
  ApplyRunTimeLimit(*process);
  return *(AllProcesses()[process->id] = process);
}

Thread& AddThread(const std::shared_ptr<Process>& process, const Thread& model) {
  if (AllThreads().size() >= kMostThreads)
    FailAsUnsupported(Text("tried to have more than ", kMostThreads, " threads at once"));
  Thread& thread = *AllThreads().emplace_back(new Thread{
      .registers = model.registers, .id = next_id++, .process = process, .name = model.name, .mask = model.mask});
  process->threads.push_back(&thread);
  return thread;
}

void EndThisThread(int exit_status) {
  if (ThisProcess().threads.size() == 1) return EndThisProcess(W_EXITCODE(exit_status, 0));
  EndThread(ThisThread());
  EndTurn();
}

void EndOtherThreads() {
  for (Thread* thread : std::vector(ThisProcess().threads)) {
    if (thread != this_thread) EndThread(*thread);
  }
}

void EndThisProcess(int wait_status, std::string_view cause) {
  Process& process = ThisProcess();
  if (IsDebugged()) StopAtEndOfProcess(wait_status);
  if ((launch().options & abi::command::kHashMemory) != 0) tally.digest = Mix(tally.digest, ThisSpace().HashContents());
  NoteEndOfSimulator(wait_status);
  if (Process* const parent = process.parent; parent != nullptr && process.has_asked_time_of_file) {
    parent->has_asked_time_of_file = true;
  } else if (parent != nullptr) {
    parent->last_read_calendar = std::max(parent->last_read_calendar, process.last_read_calendar);
  }
  if (process.id == kFirstProcessId) BeginEndOfTest(wait_status, cause);
  if (CountLiveProcesses() == 1) EndTestIfFirstProcessHas();
  EndOtherThreads();
  EndThread(ThisThread());
  EndTurn();
  process.descriptors.CloseAll(process.id);
  if (const auto terminal = process.terminal.lock(); terminal && process.session == process.id) LoseSession(*terminal);
  process.space = nullptr;
  process.next_program = nullptr;
  process.program = process.interpreter = nullptr;
  process.holds_parent = false;
  process.interval_timers = {};
  process.run_time_limit = nullptr;
  process.posix_timers.clear();
  GiveAwayChildren(process);
  ReportToParent(process, wait_status);
}

siginfo_t DescribeChange(const Process& process, int wait_status) {
  siginfo_t info = SignalFrom(process, SIGCHLD, CLD_EXITED);
  info.si_status = WEXITSTATUS(wait_status);
  info.si_utime = static_cast<clock_t>(process.run_time / (kSecond / 100));
  if (WIFCONTINUED(wait_status)) {
    info.si_code = CLD_CONTINUED;
    info.si_status = SIGCONT;
  } else if (WIFSTOPPED(wait_status)) {
    info.si_code = CLD_STOPPED;
  } else if (WIFSIGNALED(wait_status)) {
    info.si_code = WCOREDUMP(wait_status) ? CLD_DUMPED : CLD_KILLED;
    info.si_status = WTERMSIG(wait_status);
  }
  return info;
}

void ReportToParent(Process& process, int wait_status) {
  process.news = wait_status;
  bool is_wanted = process.parent != nullptr;
  if (is_wanted) {
    const SignalAction& action = process.parent->actions[SIGCHLD];
    siginfo_t info = DescribeChange(process, wait_status);
    if (process.has_ended()) info.si_signo = process.exit_signal;
    const bool is_ignored = info.si_signo == SIGCHLD && action.handler == kIgnore;
    process.parent->first_for_child_signal = process.parent_thread;
    if (!is_ignored && (process.has_ended() || (action.flags & SA_NOCLDSTOP) == 0)) SendSignal(*process.parent, info);
    is_wanted = !is_ignored && (info.si_signo != SIGCHLD || (action.flags & SA_NOCLDWAIT) == 0);
  }
  if (process.has_ended() && !is_wanted) AllProcesses().erase(process.id);
}

void ApplyRunTimeLimit(Process& process) {
  process.run_time_limit = nullptr;
  const rlimit limit = process.limits[RLIMIT_CPU];
  if (limit.rlim_cur >= kNever / 2 / kSecond) return;
  const auto on_expiry = [&process, limit](std::uint64_t) {
    SendSignal(process, KernelSignal(process.run_time / kSecond >= limit.rlim_max ? SIGKILL : SIGXCPU));
  };
  process.run_time_limit = std::make_unique<Timer>(on_expiry, process.run_time);
  process.run_time_limit->Set({std::max(limit.rlim_cur * kSecond, process.run_time + 1) - process.run_time, kSecond});
}

}  // namespace tine::kernel
