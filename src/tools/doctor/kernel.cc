#include <sys/ptrace.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "execute/sandbox/hand_over.h"
#include "tools/doctor/checks.h"
#include "tools/doctor/probe_run.h"

namespace tine::doctor {
namespace {

using enum Finding::Verdict;

Finding CheckSandbox() {
  utsname system{};
  uname(&system);
  const Result<> ran = RunProbe();
  if (ran) return {"sandbox", kOk, fmt::format("a job forked and joined, on Linux {}", system.release)};
  return {"sandbox", kFailed, fmt::format("a job cannot run on Linux {}: {}", system.release, ran.error().message),
          "mend any limit below first. Tine needs Linux 6.1, /proc, seccomp filters, and vm.memfd_noexec below 2"};
}

Finding CheckHandOver() {
  if (HandOver::With([] {})) return {"hand-over", kOk, "a task and its node pass the turn on one core"};
  return {"hand-over", kWarning, "each page fault of a task must wake another core, so short tasks are slower",
          "use Linux 6.6 or later, outside any container that intercepts system calls"};
}

// As `tine debug` does to reach a sandbox's debug registers.
Result<> TraceChild() {
  const pid_t child = fork();
  if (child < 0) return FailWithErrno("fork");
  if (child == 0) {
    while (true) pause();
  }
  Result<> traced;
  if (ptrace(PTRACE_SEIZE, child, nullptr, nullptr) != 0) traced = FailWithErrno("ptrace");
  kill(child, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  return traced;
}

Finding CheckWatchpoints() {
  const Result<> traced = TraceChild();
  if (traced) return {"watchpoints", kOk, "`tine debug` may use ptrace"};
  return {"watchpoints", kWarning, fmt::format("those of `tine debug` will be slow ({})", traced.error().message),
          "sysctl kernel.yama.ptrace_scope=1; in a container, allow ptrace"};
}

}  // namespace

Findings CheckKernel() { return {CheckSandbox(), CheckHandOver(), CheckWatchpoints()}; }

}  // namespace tine::doctor
