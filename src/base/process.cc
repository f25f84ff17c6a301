#include "base/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include <csignal>

// The C library's clone, by a name that sanitizers do not intercept: they would take it for a fork.
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace tine {
namespace {

constexpr std::size_t kLaunchStackBytes = 256 << 10;

// What the new process needs between clone and exec, during which it shares our memory and may allocate none.
struct Launch {
  const Command& command;
  char* const* arguments;
  char* const* environment;
  int input;
  int log;
  pid_t parent;
  int error = 0;
};

// Raw system calls where a sanitizer would otherwise take this for a thread of ours.
[[clang::disable_sanitizer_instrumentation]] int Become(void* argument) {
  Launch& launch = *static_cast<Launch*>(argument);
  const std::uint64_t zeros[4] = {};  // As the kernel's sigaction, the default action; as a set of signals, none.
  for (int number = 1; number < NSIG; ++number) syscall(SYS_rt_sigaction, number, zeros, nullptr, sizeof *zeros);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, zeros, nullptr, sizeof *zeros);
  if (launch.command.own_session) setsid();
  if (launch.command.die_with_thread) {
    syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != launch.parent) return 1;
  }
  if (launch.log >= 0) {
    syscall(SYS_dup2, launch.input, STDIN_FILENO);
    syscall(SYS_dup2, launch.log, STDOUT_FILENO);
    syscall(SYS_dup2, launch.log, STDERR_FILENO);
  }
  constexpr int kThird = STDERR_FILENO + 1;
  const bool has_third = launch.command.third >= 0;
  if (has_third) {
    syscall(SYS_dup2, launch.command.third, kThird);
    syscall(SYS_fcntl, kThird, F_SETFD, 0);  // In case it had that number already.
  }
  close_range(kThird + has_third, ~0U, 0);
  execve(launch.arguments[0], launch.arguments, launch.environment);
  launch.error = errno;
  return 1;
}

std::vector<char*> Pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

std::filesystem::path SupportFile(std::string_view name) {
  return ThisProgram().parent_path().parent_path() / "lib/tine" / name;
}

std::filesystem::path ThisProgram() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/exe", ignored);
}

Result<std::string> FindProgram(std::string_view name, std::string_view package) {
  if (std::string bundled = SupportFile("root/usr/bin") / name; access(bundled.c_str(), X_OK) == 0) return bundled;
  const char* path = std::getenv("PATH");
  std::istringstream folders(path == nullptr ? "/usr/bin" : path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (std::string program = fmt::format("{}/{}", folder, name); access(program.c_str(), X_OK) == 0) return program;
  }
  return Fail(ErrorKind::kBadInput, "there is no {} on PATH; install it, as with `apt install {}`", name, package);
}

std::optional<Bytes> InBoundedProcess(std::uint64_t most_bytes, std::chrono::milliseconds most_time,
                                      const std::function<Bytes()>& work) {
  const Fd answer(memfd_create("tine-answer", MFD_CLOEXEC));
  std::uint64_t data_pages = 0;
  std::ifstream sizes("/proc/self/statm");
  for (int field = 0; field < 6; ++field) sizes >> data_pages;
  const pid_t pid = answer && sizes ? fork() : -1;
  if (pid < 0) return std::nullopt;
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_DUMPABLE, 0);
    close_range(0, answer.get() - 1, 0);
    close_range(answer.get() + 1, ~0U, 0);
    const rlim_t limit_bytes = data_pages * getpagesize() + most_bytes;
    const rlimit limit = {limit_bytes, limit_bytes};
    setrlimit(RLIMIT_DATA, &limit);  // It fails if the limit is lower already.
    // The rest of this process must never run: not by a library's call of `exit`, nor by an exception.
    if (std::atexit([] { _exit(1); }) != 0) _exit(1);
    const Bytes made = [&]() noexcept { return work(); }();
    _exit(write(answer.get(), made.data(), made.size()) == std::ssize(made) ? 0 : 1);
  }
  const Fd handle(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  pollfd end{.fd = handle.get(), .events = POLLIN};
  if (!handle || TEMP_FAILURE_RETRY(poll(&end, 1, static_cast<int>(most_time.count()))) <= 0) kill(pid, SIGKILL);
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) != pid || status != 0) return std::nullopt;
  Bytes made(lseek(answer.get(), 0, SEEK_END));
  return answer.ReadAt(0, made) ? std::optional(std::move(made)) : std::nullopt;
}

// Not posix_spawn, which cannot tie the process's life to ours; nor fork, which would copy a busy node's page tables.
Result<Process> Process::Start(const Command& command) {
  const Fd input = TRY(Fd::Open("/dev/null", O_RDONLY));
  const Fd log = command.log.empty() ? Fd() : TRY(Fd::Open(command.log, O_WRONLY | O_CREAT | O_APPEND));
  std::vector<std::string> arguments = command.arguments;
  std::vector<std::string> environment = command.environment.value_or(std::vector<std::string>());
  const std::vector<char*> argv = Pointers(arguments);
  const std::vector<char*> envp = Pointers(environment);
  Launch launch{command, argv.data(), command.environment ? envp.data() : environ, input.get(), log.get(), getpid()};

  Bytes stack(kLaunchStackBytes);
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  int handle = -1;
  const pid_t pid =
      __clone(Become, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | CLONE_PIDFD | SIGCHLD, &launch, &handle);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (pid < 0) return FailWithErrno("cannot start " + arguments[0]);

  Process process(pid, Fd(handle));
  if (launch.error == 0) return process;
  waitpid(pid, nullptr, 0);
  errno = launch.error;
  return FailWithErrno("cannot start " + arguments[0]);
}

std::optional<Process> Process::Find(pid_t pid) {
  Fd handle(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!handle) return std::nullopt;
  return Process(pid, std::move(handle));
}

void Process::Signal(int number) const { syscall(SYS_pidfd_send_signal, handle_.get(), number, nullptr, 0); }

bool Process::AwaitEnd(std::chrono::milliseconds timeout) const {
  pollfd wanted{.fd = handle_.get(), .events = POLLIN};
  const int ready = TEMP_FAILURE_RETRY(poll(&wanted, 1, static_cast<int>(timeout.count())));
  siginfo_t ignored;
  if (ready > 0) waitid(P_PIDFD, handle_.get(), &ignored, WEXITED | WNOHANG);
  return ready > 0;
}

bool Process::AwaitSuccess() const {
  siginfo_t end{};
  const int waited = TEMP_FAILURE_RETRY(waitid(P_PIDFD, handle_.get(), &end, WEXITED));
  return waited == 0 && end.si_code == CLD_EXITED && end.si_status == 0;
}

}  // namespace tine
