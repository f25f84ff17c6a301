#include "execute/tool/confinement.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <ranges>
#include <set>

#include "base/fd.h"
#include "base/mutex.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kAllAccess = 2 * LANDLOCK_ACCESS_FS_MAKE_SYM - 1;  // Of Landlock's first version.
constexpr std::uint64_t kRunFile = LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE;
constexpr std::array kSystemFolders = {
    "/bin",       "/lib",         "/lib64",         "/usr/bin",       "/usr/lib",
    "/usr/lib64", "/usr/libexec", "/usr/local/bin", "/usr/local/lib", "/usr/local/lib64"};

// With any arguments, these reach only the process itself, its children, and what Landlock allows.
constexpr std::string_view kHarmlessCalls =
    "read readv pread64 write writev lseek close close_range dup dup2 dup3 pipe pipe2 poll ppoll select pselect6 "
    "epoll_create1 epoll_ctl epoll_wait epoll_pwait eventfd2 fadvise64 "
    "stat lstat fstat newfstatat statx access faccessat faccessat2 readlink readlinkat getdents64 getcwd chdir umask "
    "brk mmap mremap munmap mprotect madvise futex set_robust_list set_tid_address rseq arch_prctl "
    "fork vfork execve wait4 waitid exit exit_group "
    "rt_sigaction rt_sigprocmask rt_sigreturn rt_sigsuspend rt_sigtimedwait sigaltstack pause restart_syscall "
    "alarm setitimer getitimer timer_create timer_settime timer_gettime timer_delete nanosleep clock_nanosleep "
    "time gettimeofday clock_gettime clock_getres times getrusage getrlimit getrandom sched_yield sched_getaffinity "
    "getpid getppid gettid getpgrp getuid geteuid getgid getegid getgroups uname sysinfo";

// A path that is not there is passed over.
Result<> Allow(const Fd& rules, const fs::path& path, std::uint64_t access) {
  const Fd file(open(path.c_str(), O_PATH | O_CLOEXEC));
  const landlock_path_beneath_attr rule{.allowed_access = access, .parent_fd = file.get()};
  if (!file || syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0) == 0) return {};
  return FailWithErrno("Landlock takes no rule for " + path.native());
}

Result<> AllowLibrariesIn(const Fd& rules, const fs::path& folder) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    const bool is_library = entry.path().extension() == ".so" || entry.path().filename().native().contains(".so.");
    if (is_library && entry.is_regular_file(ignored)) TRY(Allow(rules, entry.path(), kRunFile));
  }
  return {};
}

Result<> ConfineFiles(const fs::path& program) {
  const landlock_ruleset_attr handled{.handled_access_fs = kAllAccess};
  const Fd rules(static_cast<int>(syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0)));
  if (!rules) return FailWithErrno("this host gives no Landlock to keep it from the node's files");
  for (const char* folder : kSystemFolders) TRY(Allow(rules, folder, kRunFile | LANDLOCK_ACCESS_FS_READ_DIR));
  for (const char* file : {"/etc/ld.so.cache", "/dev/zero", "/dev/urandom"}) {
    TRY(Allow(rules, file, LANDLOCK_ACCESS_FS_READ_FILE));
  }
  TRY(Allow(rules, "/dev/null", LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE));
  TRY(Allow(rules, program, kRunFile));
  std::error_code ignored;
  if (const fs::path folder = fs::canonical(program, ignored).parent_path(); folder.filename() == "bin") {
    for (const char* name : {"lib", "lib64"}) TRY(AllowLibrariesIn(rules, folder.parent_path() / name));
  }
  if (syscall(SYS_landlock_restrict_self, rules.get(), 0) != 0) return FailWithErrno("Landlock refuses to confine it");
  return {};
}

Result<> ConfineCalls() {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  bool is_made = filter != nullptr;
  const auto add = [&](std::uint32_t action, int call, std::initializer_list<scmp_arg_cmp> conditions) {
    is_made = is_made && seccomp_rule_add_array(filter.get(), action, call, conditions.size(), conditions.begin()) == 0;
  };
  const auto allow_if = [&](int call, unsigned argument, std::uint32_t mask, std::uint32_t value) {
    add(SCMP_ACT_ALLOW, call, {{argument, SCMP_CMP_MASKED_EQ, mask, value}});
  };
  for (const auto name : std::views::split(kHarmlessCalls, ' ')) {
    add(SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(std::string(name.begin(), name.end()).c_str()), {});
  }
  // Before Linux 6.2, Landlock lets O_RDONLY | O_TRUNC empty a file that may only be read.
  for (const auto& [call, flags] : {std::pair(SYS_open, 1U), std::pair(SYS_openat, 2U)}) {
    allow_if(call, flags, O_TRUNC, 0);
    for (const int mode : {O_WRONLY, O_RDWR}) allow_if(call, flags, O_ACCMODE, mode);
  }
  for (const int command : {F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL}) {
    allow_if(SYS_fcntl, 1, ~0U, command);
  }
  for (const int request : {TCGETS, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX}) allow_if(SYS_ioctl, 1, ~0U, request);
  allow_if(SYS_prlimit64, 0, ~0U, 0);
  allow_if(SYS_clone, 0, CLONE_NEWUSER | CLONE_PARENT, 0);
  add(SCMP_ACT_ERRNO(ENOSYS), SYS_clone3, {});  // A filter cannot see its flags. The C library then uses clone.
  if (!is_made || seccomp_load(filter.get()) != 0) {
    return Fail(ErrorKind::kUnavailable, "this host allows no seccomp filter to keep it from the network");
  }
  return {};
}

// A tool is a child of the process, whichever of its nodes or replays starts it.
struct KeptPaths {
  Mutex mutex;
  std::set<fs::path> all GUARDED_BY(mutex);
};

KeptPaths& Kept() {
  static KeptPaths kept;
  return kept;
}

// As Landlock does, it goes by what the folders above it are, and not by their names.
Result<> CheckOutOfReach(const fs::path& path) {
  std::error_code error;
  for (fs::path above; const fs::path& part : fs::canonical(path, error)) {
    above /= part;
    for (const char* folder : kSystemFolders) {
      if (!fs::equivalent(above, folder, error)) continue;
      return Fail(ErrorKind::kUnavailable, "it could read {}, which lies in {}; move that elsewhere", path.native(),
                  folder);
    }
  }
  return {};
}

}  // namespace

std::string WhyToolsCannotBeConfined() {
  if (syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) >= 0) return "";
  if (errno == ENOSYS) return "the kernel has no Landlock, which came with Linux 5.13 and with RHEL 9.6";
  if (errno == EOPNOTSUPP) return "the kernel has no Landlock until it is booted with `landlock` among those of `lsm=`";
  return "there is no Landlock until the container's or the service's seccomp filter allows its three calls";
}

void KeepFromTools(const fs::path& path) {
  std::error_code error;
  const MutexLock lock(Kept().mutex);
  if (!path.empty()) Kept().all.insert(fs::absolute(path, error));
}

Result<> CheckKeptFromTools() {
  const MutexLock lock(Kept().mutex);
  for (const fs::path& path : Kept().all) {
    TRY(CheckOutOfReach(path));
    std::error_code error;
    for (fs::directory_iterator entry(path, error); !error && entry != end(entry); entry.increment(error)) {
      if (std::error_code ignored; entry->is_symlink(ignored)) TRY(CheckOutOfReach(*entry));
    }
  }
  return {};
}

Result<> ConfineTo(const fs::path& program) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || syscall(SYS_capset, &header, none.data()) != 0) {
    return FailWithErrno("cannot take away its privileges");
  }
  TRY(ConfineFiles(program));
  return ConfineCalls();
}

}  // namespace tine
