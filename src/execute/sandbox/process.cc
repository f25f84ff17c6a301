#include "execute/sandbox/process.h"

#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <mutex>

#include "base/affinity.h"
#include "base/threads.h"
#include "execute/sandbox/spawn.h"
#include "execute/sandbox/turn_watch.h"
#include "execute/sandbox/vsyscall.h"

extern "C" const std::uint8_t tine_monitor_begin[], tine_monitor_end[];

namespace tine {
namespace {

// The low bits of the id of a process's clock, in Linux.
constexpr clockid_t kAllTicksClock = 0;
constexpr clockid_t kUserTicksClock = 1;
constexpr clockid_t kExactClock = 2;
constexpr std::chrono::milliseconds kLeastCpuBetweenSamples{1};  // So that tiny tasks seldom pay for one.
constexpr std::chrono::milliseconds kEnoughTicks{40};

std::chrono::nanoseconds ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// A task that waits for its children keeps a thread and a sandbox. If such tasks could take the last threads that the
// host allows, nothing would be left to run those children, or even to stop the run. So each few sandboxes more need
// proof that there is room for them, and for the node's own work besides.
class SandboxCount {
 public:
  Result<> Add() {
    const std::lock_guard lock(mutex_);
    if ((count_ + 1) % kBetweenChecks == 0 && !HasSpareThreads(2 * kBetweenChecks + kThreadsKeptForNode)) {
      return Fail(ErrorKind::kUnavailable,
                  "the host allows too few threads for more than {} sandboxes; fork less deeply, or raise the limit "
                  "that `tine doctor` names",
                  count_);
    }
    ++count_;
    return {};
  }
  void Remove() {
    const std::lock_guard lock(mutex_);
    --count_;
  }

 private:
  static constexpr std::size_t kBetweenChecks = 8;
  static constexpr std::size_t kThreadsKeptForNode = 24;

  std::mutex mutex_;
  std::size_t count_ = 0;
};
constinit SandboxCount sandbox_count;

std::string_view DescribeExit(monitor::Exit status) {
  switch (status) {
    case monitor::Exit::kCannotStart:
      return "could not start; `tine doctor` on its host says why";
    case monitor::Exit::kCannotFilter:
      return "could not be sealed; this host must allow seccomp filters";
    case monitor::Exit::kCannotMap:
      return "could not map memory; check the host's free memory and vm.max_map_count";
    case monitor::Exit::kSignalled:
      return "was sent a signal by another process";
    default:
      return "ended unexpectedly";
  }
}

std::string DescribeEnd(const siginfo_t& end) {
  if (end.si_code == CLD_EXITED) return std::string(DescribeExit(static_cast<monitor::Exit>(end.si_status)));
  if (end.si_status == SIGKILL) return "was killed; if nobody meant that, the host may be out of memory";
  return fmt::format("was killed by signal {}", end.si_status);
}

}  // namespace

Result<MonitorProcess::Pipe> MonitorProcess::Pipe::Make() {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return FailWithErrno("cannot make a pipe for a sandbox");
  return Pipe{Fd(ends[0]), Fd(ends[1])};
}

Result<std::unique_ptr<MonitorProcess>> MonitorProcess::Spawn(const Files& files, monitor::Control& control) {
  static const bool is_unfit = HostLetsVsyscallPageBeRead();
  if (is_unfit) {
    return Fail(ErrorKind::kUnavailable,
                "a task could read this host's vsyscall page, and so get an answer that other hosts do not give; {}",
                kIfVsyscallPageCanBeRead);
  }
  Pipe orders = TRY(Pipe::Make());
  Pipe reports = TRY(Pipe::Make());
  Pipe lifeline = TRY(Pipe::Make());
  fcntl(orders.writer.get(), F_SETFL, O_NONBLOCK);  // A hostile program need never read it.
  Result<pid_t> pid;
  const auto spawn = [&](bool hands_over) {
    control.hands_over = hands_over;
    pid = SpawnSandbox({tine_monitor_begin, tine_monitor_end}, {{monitor::kOrdersPipe, orders.reader},
                                                                {monitor::kReportsPipe, reports.writer},
                                                                {monitor::kLifelinePipe, lifeline.reader},
                                                                {monitor::kArenaFile, files.arena},
                                                                {monitor::kScratchFile, files.scratch},
                                                                {monitor::kImageFile, files.image},
                                                                {monitor::kControlFile, files.control}});
  };
  TRY(sandbox_count.Add());
  std::optional<HandOver> hand_over = HandOver::With([&] { spawn(true); });
  if (!hand_over) spawn(false);
  if (!pid) sandbox_count.Remove();
  TRY(pid);
  std::unique_ptr<MonitorProcess> process(new MonitorProcess(control));
  process->pid_ = *pid;
  clock_getcpuclockid(*pid, &process->cpu_clock_);
  process->hand_over_ = std::move(hand_over);
  process->orders_ = std::move(orders);
  process->reports_ = std::move(reports.reader);
  process->lifeline_ = std::move(lifeline.writer);
  return process;
}

MonitorProcess::~MonitorProcess() {
  Kill();
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  sandbox_count.Remove();
}

void MonitorProcess::Ring() {
  if (hand_over_) {
    // Linux may keep a process that has just gone to sleep in its core's queue, and then wakes it there. That core may
    // have another task by now, and this thread would follow.
    const int core = sched_getcpu();
    if (core != control_.report_bell.ringer_core()) MoveToCore(pid_, core);
    return hand_over_->Give();
  }
  const char byte = 0;
  if (control_.order_bell.Ring()) std::ignore = write(orders_.writer.get(), &byte, 1);
}

Result<> MonitorProcess::Wait(const std::function<void()>& meanwhile, std::chrono::milliseconds period) {
  const TurnWatch::Turn turn(*this);
  monitor::Doorbell& bell = control_.report_bell;
  char byte = 0;
  const auto sleep = [&] {
    pollfd reports = {reports_.get(), POLLIN, 0};
    while (poll(&reports, 1, static_cast<int>(period.count())) <= 0) meanwhile();
    return TEMP_FAILURE_RETRY(read(reports_.get(), &byte, 1)) == 1;
  };
  if (hand_over_ ? hand_over_->Await(bell, reports_, period, meanwhile) : listener_.Wait(bell, sleep)) return {};
  return FailAsEnded();
}

std::unexpected<Error> MonitorProcess::FailAsEnded() const {
  siginfo_t end{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &end, WEXITED | WNOWAIT));
  // Only the filter kills with SIGSYS, and it would do so again.
  if (end.si_code != CLD_EXITED && end.si_status == SIGSYS) {
    return Fail(ErrorKind::kAbort, "a task was killed for trying to reach the host through its sandbox's own code");
  }
  return Fail(ErrorKind::kUnavailable, "a task's sandbox process {}", DescribeEnd(end));
}

void MonitorProcess::Kill() const { kill(pid_, SIGKILL); }

std::chrono::nanoseconds MonitorProcess::cpu_time() const { return ReadClock(cpu_clock_); }

ProcessorTime MonitorProcess::TakeProcessorTime() {
  const std::chrono::nanoseconds now = std::max(cpu_time(), cpu_taken_);
  if (now - cpu_at_sample_ >= kLeastCpuBetweenSamples) {
    cpu_at_sample_ = now;
    const auto user = ReadClock(cpu_clock_ ^ kExactClock ^ kUserTicksClock);
    const ProcessorTime ticks{.program = user, .kernel = ReadClock(cpu_clock_ ^ kExactClock ^ kAllTicksClock) - user};
    const std::chrono::duration<double> lately = ticks.total() - ticks_before_.total();
    if (lately.count() > 0) kernel_share_ = std::clamp((ticks.kernel - ticks_before_.kernel) / lately, 0.0, 1.0);
    if (lately >= kEnoughTicks) ticks_before_ = ticks;
  }
  const std::chrono::nanoseconds used = now - std::exchange(cpu_taken_, now);
  const auto kernel = std::chrono::duration_cast<std::chrono::nanoseconds>(used * kernel_share_);
  return {.program = used - kernel, .kernel = kernel};
}

}  // namespace tine
