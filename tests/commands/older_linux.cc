// older_linux [CALL:ERRNO | populate]... -- COMMAND: runs it as on a kernel that answers those calls so, and with
// `populate` as on one before 5.14.
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <string>

int main(int /*argc*/, char** argv) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  for (std::string word; (word = *++argv) != "--";) {
    const std::size_t colon = word.find(':');
    const int refused = word == "populate"
                            ? seccomp_rule_add(filter, SCMP_ACT_ERRNO(EINVAL), SYS_madvise, 1,
                                               scmp_arg_cmp{2, SCMP_CMP_GE, MADV_POPULATE_READ, 0})
                            : seccomp_rule_add(filter, SCMP_ACT_ERRNO(std::stoi(word.substr(colon + 1))),
                                               seccomp_syscall_resolve_name(word.substr(0, colon).c_str()), 0);
    if (refused != 0) return 125;
  }
  if (seccomp_load(filter) == 0) execv(argv[1], argv + 1);
  return 126;
}
