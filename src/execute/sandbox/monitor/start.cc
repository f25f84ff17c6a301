// Turns a freshly executed process into an empty, sealed one.

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/prctl.h>
#include <time.h>

#include <initializer_list>

#include "execute/sandbox/monitor/monitor.h"
#include "execute/sandbox/outside_signals.h"

namespace tine::monitor {
namespace {

// The kernel's own form, which is not the C library's.
struct SignalAction {
  long handler;
  unsigned long flags;
  void (*restorer)();
  std::uint64_t mask;
};
constexpr unsigned long kHasRestorer = 0x0400'0000;

long Must(long result) {
  if (result < 0) Quit(Exit::kCannotStart);
  return result;
}

// Not PR_SET_PDEATHSIG, which fires when the thread that started us ends, though the node lives on. If the node is
// already dead, the first report will find that out.
void DieWithNode() {
  Must(Syscall(SYS_fcntl, kLifelinePipe, F_SETOWN, Syscall(SYS_getpid)));
  Must(Syscall(SYS_fcntl, kLifelinePipe, F_SETSIG, SIGKILL));
  Must(Syscall(SYS_fcntl, kLifelinePipe, F_SETFL, O_ASYNC));
}

// A sandbox costs only a retry, so a host that is out of memory should take it rather than the node.
void VolunteerForOomKiller() {
  const long file = Syscall(SYS_open, "/proc/self/oom_score_adj", O_WRONLY);
  if (file < 0) return;
  Syscall(SYS_write, file, "1000", 4);
  Syscall(SYS_close, file);
}

// That includes the first stack and the vDSO.
void UnmapAllButMonitor() {
  const abi::Address end = (reinterpret_cast<abi::Address>(&control + 1) + kPageBytes - 1) / kPageBytes * kPageBytes;
  Must(Syscall(SYS_munmap, 0, abi::kMonitor.begin));
  Must(Syscall(SYS_munmap, end, kAddressLimit - end));
}

void SetAction(int signal, long handler, unsigned long flags = 0) {
  // No signal is ever blocked, so that a handler can be abandoned without returning from it.
  const SignalAction action = {handler, flags | SA_SIGINFO | SA_ONSTACK | SA_NODEFER | kHasRestorer, &ReturnFromSignal,
                               0};
  Must(Syscall(SYS_rt_sigaction, signal, &action, 0, sizeof action.mask));
}

void TakeSignals() {
  const stack_t stack = {
      .ss_sp = signal_stack, .ss_flags = 0, .ss_size = static_cast<std::size_t>(signal_stack_top - signal_stack)};
  Must(Syscall(SYS_sigaltstack, &stack));
  for (int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS}) {
    SetAction(signal, reinterpret_cast<long>(&OnSignal));
  }
  for (int signal : kOutsideSignals) SetAction(signal, reinterpret_cast<long>(SIG_IGN));
  if (control.traced) SetAction(SIGINT, reinterpret_cast<long>(&OnSignal), SA_RESTART);
  SetAction(SIGPROF, reinterpret_cast<long>(&OnSignal), SA_RESTART);
  const std::uint64_t none = 0;
  Must(Syscall(SYS_rt_sigprocmask, SIG_SETMASK, &none, 0, sizeof none));
}

// On the thread's clock, since a timer on the process's would make that clock coarse for the node.
bool MakeTimer() {
  static constexpr sigevent kEvent = {
      .sigev_value = {}, .sigev_signo = SIGPROF, .sigev_notify = SIGEV_SIGNAL, ._sigev_un = {}};
  int timer = -1;
  return Syscall(SYS_timer_create, CLOCK_THREAD_CPUTIME_ID, &kEvent, &timer) == 0 && timer == kTimer;
}

}  // namespace

void Start() {
  DieWithNode();
  VolunteerForOomKiller();
  Must(Syscall(SYS_prctl, PR_SET_NAME, "tine-sandbox"));
  Must(Syscall(SYS_mmap, &control, sizeof control, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_SHARED, kControlFile, 0));
  Must(Syscall(SYS_arch_prctl, ARCH_SET_GS, abi::kMarksOffset));
  Must(Syscall(SYS_prctl, PR_SET_TSC, PR_TSC_SIGSEGV));  // For any `rdtsc` that the scan does not see.
  TakeSignals();
  control.has_timer = MakeTimer();

  UnmapAllButMonitor();
  MakeChanges();  // The program's code and constants.
  Must(Syscall(SYS_close_range, 0, kOrdersPipe - 1));
  Must(Syscall(SYS_close_range, kImageFile, ~0U));
  Syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY);  // kFaultsFile.

  if (!InstallFilter()) Quit(Exit::kCannotFilter);
  for (;;) ReportAndWait(Report::Event::kWaiting);
}

}  // namespace tine::monitor
