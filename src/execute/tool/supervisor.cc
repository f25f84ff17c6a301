#include "execute/tool/supervisor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "base/process.h"
#include "execute/tool/confinement.h"
#include "execute/tool/process_group.h"

namespace tine::supervisor {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr std::chrono::milliseconds kLookPeriod = 50ms;
constexpr unsigned kLooksBetweenSearches = 10;  // For the tool's own children, which means reading all of /proc.
constexpr std::size_t kMostProcesses = 64;
constexpr int kCannotRun = 126, kNotFound = 127;  // From a shell, or from the dynamic linker.
constexpr int kChildWasKilled = 128;              // From a shell, plus the signal.

[[noreturn]] void KillGroup() {
  kill(0, SIGKILL);
  _exit(1);
}

void Complain(Status& status, bool is_unfit, std::string_view trouble) {
  status.is_unfit = is_unfit;
  trouble.copy(status.trouble.data(), status.trouble.size() - 1);
}

[[noreturn]] void BecomeTool(char** argv, Status& status) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  close_range(kLifeline, ~0U, 0);
  if (const Result<> confined = ConfineTo(argv[0]); !confined) {
    Complain(status, true, "is not started, since " + confined.error().message);
  } else {
    execv(argv[0], argv);
    Complain(status, true, FailWithErrno("cannot be started").error().message);
  }
  _exit(kCannotRun);
}

// Returns their resident bytes.
std::uint64_t Measure(const std::vector<pid_t>& processes, Status& status) {
  rusage ended{};
  getrusage(RUSAGE_CHILDREN, &ended);
  nanoseconds time =
      (ended.ru_utime.tv_sec + ended.ru_stime.tv_sec) * 1s + (ended.ru_utime.tv_usec + ended.ru_stime.tv_usec) * 1us;
  std::uint64_t resident_pages = 0, private_pages = 0;
  for (const pid_t pid : processes) {
    std::uint64_t mapped = 0, resident = 0, shared = 0;
    std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped >> resident >> shared;
    resident_pages += resident;
    private_pages += resident - shared;
    time += ProcessorTimeOf(pid);
  }
  status.processor_ns = std::max(status.processor_ns.load(), time.count());
  status.private_bytes = private_pages * getpagesize();
  return resident_pages * getpagesize();
}

void NoteEnd(int how, Status& status) {
  if (status.trouble[0] != '\0') return;
  const int code = WEXITSTATUS(how);
  if (WIFSTOPPED(how)) {
    Complain(status, false, "was stopped by a signal");
  } else if (WIFSIGNALED(how) || code == kChildWasKilled + SIGKILL || code == kChildWasKilled + SIGTERM) {
    Complain(status, false,
             fmt::format("was killed by signal {}", WIFSIGNALED(how) ? WTERMSIG(how) : code - kChildWasKilled));
  } else if (code == kCannotRun || code == kNotFound) {
    Complain(status, true,
             fmt::format("exited with {}: a library or program that it needs is missing, or out of its reach", code));
  } else {
    status.exit_status = code;
    status.has_exited = true;
  }
}

// Returns when the group is to be killed.
void Watch(const Process& tool, Status& status) {
  std::vector<pid_t> processes = {tool.pid()};
  for (unsigned looks = 1;; ++looks) {
    std::array<pollfd, 2> events = {{{kLifeline, POLLIN}, {tool.handle().get(), POLLIN}}};
    poll(events.data(), events.size(), kLookPeriod.count());
    if (looks % kLooksBetweenSearches == 0) processes = OthersInGroup(getpid());
    int how = 0;
    pid_t ended = 0;
    while ((ended = waitpid(-1, &how, WNOHANG | WUNTRACED)) > 0 && ended != tool.pid()) continue;
    const std::uint64_t resident_bytes = Measure(processes, status);
    if (ended == tool.pid()) return NoteEnd(how, status);
    if (events[0].revents != 0) return;
    if (resident_bytes > status.most_bytes) {
      return Complain(status, true,
                      fmt::format("took more than {} MiB, which is half of its node's memory; give the node more",
                                  status.most_bytes >> 20));
    }
    if (processes.size() > kMostProcesses) {
      return Complain(status, true, fmt::format("started more than {} processes", kMostProcesses));
    }
  }
}

}  // namespace

void Run(char** tool_argv) {
  // Only a node starts it so. Any other group must not be killed.
  const Result<Mapping> mapping = Mapping::Of(Fd(kStatusFile), sizeof(Status));
  if (!mapping || getsid(0) != getpid() || tool_argv[0] == nullptr || chdir("/") != 0) _exit(1);
  Status& status = *reinterpret_cast<Status*>(mapping->bytes().data());
  prctl(PR_SET_NAME, std::string(kName).c_str());
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t pid = fork();
  if (pid == 0) BecomeTool(tool_argv, status);
  const std::optional<Process> tool = pid > 0 ? Process::Find(pid) : std::nullopt;
  if (!tool) {
    Complain(status, false, FailWithErrno("cannot be started").error().message);
    KillGroup();
  }
  close(STDIN_FILENO);
  Watch(*tool, status);
  tool->Kill();
  tool->AwaitEnd(1s);  // Or it would be left for init, which may never reap it.
  KillGroup();
}

}  // namespace tine::supervisor
