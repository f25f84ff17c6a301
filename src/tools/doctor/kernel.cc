#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "execute/sandbox/hand_over.h"
#include "tools/doctor/checks.h"
#include "tools/doctor/probe_run.h"

namespace tine::doctor {
namespace {

using enum Finding::Verdict;

constexpr char kMendOthers[] = "mend the other checks that failed; if none did, look in the log of SELinux or AppArmor";

Finding CheckSandbox() {
  const Result<> ran = RunProbe();
  if (ran) return {"sandbox", kOk, "a job forked and joined"};
  return {"sandbox", kFailed, "a job cannot run: " + ran.error().message, kMendOthers};
}

Finding CheckCommands() {
  const Result<> ran = RunProbeCommand();
  if (ran) return {"commands", kOk, "a command ran as a test, and started a process"};
  return {"commands", kFailed, "a command cannot run as a test: " + ran.error().message, kMendOthers};
}

Finding CheckHandOver() {
  if (HandOver::With([] {})) return {"hand-over", kOk, "a task and its node pass the turn on one core"};
  return {
      "hand-over", kWarning, "each page fault of a task must wake another core, so short tasks are slower",
      "results are the same; for speed, use Linux 6.6 or later, outside any container that intercepts system calls"};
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

Findings CheckKernel() {
  Findings findings = CheckLinux();
  findings.push_back(CheckSandbox());
  // Otherwise it would only be retried for a minute.
  if (findings.front().verdict == kOk && findings.back().verdict == kOk) findings.push_back(CheckCommands());
  findings.insert(findings.end(), {CheckHandOver(), CheckWatchpoints()});
  return findings;
}

}  // namespace tine::doctor
