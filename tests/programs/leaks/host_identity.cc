// Process and user ids, the host's name, its memory and load, limits, the working folder and time zone are all fixed.
//
// stdout_like: (?s).+

#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cassert>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <ctime>

#include "probe.h"

#define CALL(type, call)                      \
  Probe(#call, [] {                           \
    type out;                                 \
    memset(&out, 0, sizeof out);              \
    Show(long(call)), Show(errno), Show(out); \
  })

using Text = char[256];

int main() {
  CALL(int, getpid());
  CALL(int, getppid());
  CALL(int, gettid());
  CALL(int, getuid() + geteuid() + getgid());
  CALL(int, sched_getcpu());
  CALL(int, syscall(SYS_getcpu, &out, nullptr, nullptr));
  CALL(int, umask(0));
  CALL(int, isatty(0) + isatty(1) + isatty(2));
  CALL(int, sysconf(_SC_PHYS_PAGES) + sysconf(_SC_AVPHYS_PAGES) + sysconf(_SC_OPEN_MAX) + sysconf(_SC_SIGSTKSZ));
  CALL(int, sbrk(0));
  CALL(double, getloadavg(&out, 1));
  CALL(Text, gethostname(out, sizeof out));
  CALL(Text, getcwd(out, sizeof out));
  CALL(Text, readlink("/proc/self/exe", out, sizeof out));
  CALL(utsname, uname(&out));
  CALL(struct sysinfo, sysinfo(&out));
  CALL(rlimit, getrlimit(RLIMIT_STACK, &out));
  CALL(rlimit, getrlimit(RLIMIT_NOFILE, &out));
  CALL(struct stat, fstat(1, &out));
  CALL(sigset_t, sigprocmask(SIG_BLOCK, nullptr, &out));
  CALL(stack_t, sigaltstack(nullptr, &out));
  CALL(struct sigaction, sigaction(SIGSEGV, nullptr, &out));
  Probe("time zone", [] {
    const time_t zero = 0;
    assert(localtime(&zero)->tm_hour == 0);
  });
  Probe("locale", [] {
    const char* name = setlocale(LC_ALL, "");
    printf("%s", name ? name : "none");
  });
}
