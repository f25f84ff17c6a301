// Everything that Tine needs of Linux and that some farm's host lacks, each tried by itself.

#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/fd.h"
#include "base/small_file.h"
#include "execute/sandbox/vsyscall.h"
#include "tools/doctor/checks.h"

namespace tine::doctor {
namespace {

constexpr std::string_view kNewerLinux = "use Linux 5.10 or later, as RHEL 9 and Ubuntu 22.04 have";
constexpr std::string_view kAllowCall = "allow that call in the container's or the service's seccomp filter";

struct Lack {
  std::string what;
  std::string_view fix;
};

// Each call is given arguments with which it changes nothing, so a kernel that has it succeeds, or gives `harmless`.
std::optional<Lack> TryCall(std::string_view name, long result, int harmless = 0) {
  if (result >= 0 || errno == harmless) return std::nullopt;
  const bool is_refused = errno == EPERM || errno == EACCES;
  return Lack{FailWithErrno(std::string(name)).error().message, is_refused ? kAllowCall : kNewerLinux};
}

std::optional<Lack> TryProcessHandles() {
  const Fd self(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  if (auto lack = TryCall("pidfd_open", self.get())) return lack;
  if (auto lack = TryCall("pidfd_send_signal", syscall(SYS_pidfd_send_signal, self.get(), 0, nullptr, 0))) return lack;
  siginfo_t ignored;
  return TryCall("waitid of a pidfd", waitid(P_PIDFD, self.get(), &ignored, WEXITED | WNOHANG), ECHILD);
}

std::optional<Lack> TryCloseRange() { return TryCall("close_range", syscall(SYS_close_range, ~0U, ~0U, 0)); }

std::optional<Lack> TrySeccomp() {
  const std::uint32_t action = SECCOMP_RET_KILL_PROCESS;
  std::optional<Lack> lack = TryCall("seccomp", syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &action));
  if (lack && lack->fix == kNewerLinux) lack->fix = "use a kernel that was built with CONFIG_SECCOMP_FILTER";
  return lack;
}

// A sandbox's first code is run from a file in memory.
std::optional<Lack> TryProgramInMemory() {
  if (auto lack = TryCall("memfd_create", Fd(memfd_create("probe", MFD_CLOEXEC)).get())) return lack;
  if (ReadSmallFile("/proc/sys/vm/memfd_noexec").value_or("") != "2\n") return std::nullopt;
  return Lack{"a file in memory may not be run", "sysctl vm.memfd_noexec=1"};
}

std::optional<Lack> TryProc() {
  if (access("/proc/self/fd", R_OK) == 0) return std::nullopt;
  return Lack{"there is no /proc", "mount -t proc proc /proc"};
}

std::optional<Lack> TryVsyscallPage() {
  if (!HostLetsVsyscallPageBeRead()) return std::nullopt;
  return Lack{"a task could read the vsyscall page", kIfVsyscallPageCanBeRead};
}

}  // namespace

Findings CheckLinux() {
  utsname system{};
  uname(&system);
  Findings findings;
  for (const auto attempt :
       {TryProc, TryProcessHandles, TryCloseRange, TrySeccomp, TryProgramInMemory, TryVsyscallPage}) {
    if (const std::optional<Lack> lack = attempt()) {
      findings.push_back({"linux", Finding::Verdict::kFailed, fmt::format("on {}, {}", system.release, lack->what),
                          std::string(lack->fix)});
    }
  }
  if (findings.empty())
    findings.push_back({"linux", Finding::Verdict::kOk, fmt::format("{} has all that jobs need", system.release)});
  return findings;
}

}  // namespace tine::doctor
