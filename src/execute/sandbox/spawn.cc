#include "execute/sandbox/spawn.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>

namespace tine {
namespace {

constexpr unsigned kMemfdExec = 0x10;  // MFD_EXEC, which Linux has had since 6.3.

// A copy whose number is none of those that the files are given.
Result<Fd> CopyAbove(int last_given, const Fd& fd) {
  Fd copy(fcntl(fd.get(), F_DUPFD_CLOEXEC, last_given + 1));
  if (!copy) return FailWithErrno("cannot start a sandbox");
  return copy;
}

Result<Fd> WriteExecutable(ByteView executable) {
  Fd file(memfd_create("tine-sandbox", MFD_CLOEXEC | kMemfdExec));
  if (!file && errno == EINVAL) file = Fd(memfd_create("tine-sandbox", MFD_CLOEXEC));
  if (!file) return FailWithErrno("cannot make an executable file in memory (is vm.memfd_noexec set to 2?)");
  TRY(file.WriteAt(0, executable));
  return file;
}

}  // namespace

Result<pid_t> SpawnSandbox(ByteView executable, const std::vector<GivenFile>& files, bool own_session) {
  const int last_given = std::ranges::max_element(files, {}, &GivenFile::number)->number;
  const Fd written = TRY(WriteExecutable(executable));
  const Fd program = TRY(CopyAbove(last_given, written));
  std::vector<std::pair<int, Fd>> copies;
  for (const auto& [number, fd] : files) copies.emplace_back(number, TRY(CopyAbove(last_given, fd)));

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const auto& [number, fd] : copies) posix_spawn_file_actions_adddup2(&actions, fd.get(), number);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t all;
  sigfillset(&all);
  posix_spawnattr_setsigmask(&attributes, &all);  // Until the program has said what each one does.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | (own_session ? POSIX_SPAWN_SETSID : 0));

  pid_t pid = 0;
  char name[] = "tine-sandbox";
  char* const arguments[] = {name, nullptr};
  char* const environment[] = {nullptr};
  const std::string path = fmt::format("/proc/self/fd/{}", program.get());
  const int error = posix_spawn(&pid, path.c_str(), &actions, &attributes, arguments, environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) return FailWithErrno("cannot start a sandbox");
  return pid;
}

}  // namespace tine
