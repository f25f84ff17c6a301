// Stands in for etcd on a node's PATH, as NODE_FOLDER/bin/etcd, and runs bin/real-etcd with its syncs delayed.
// etcd does not use the C library, so each of its syncs is passed by seccomp to a second process, which lets it go on.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstddef>
#include <filesystem>

#include "bad_disk.h"

namespace {

int ListenToSyncs() {
  sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
  };
  const sock_fprog program = {std::size(filter), filter};
  constexpr unsigned kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program);
}

// One at a time, as on a disk with a queue.
[[noreturn]] void DelaySyncs(int listener, const BadDisk& disk) {
  while (true) {
    seccomp_notif call = {};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
    disk.Wait(DiskCall::kSync);
    seccomp_notif_resp reply = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
  }
}

}  // namespace

int main(int, char** argv) {
  const std::filesystem::path bin = std::filesystem::path(argv[0]).parent_path();
  const pid_t etcd = getpid();
  const int listener = ListenToSyncs();
  if (listener < 0) return std::perror("cannot listen to etcd's syncs"), 1;
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != etcd) return 0;
    DelaySyncs(listener, BadDisk(bin.parent_path()));
  }
  execv((bin / "real-etcd").c_str(), argv);
  return std::perror("cannot run etcd"), 1;
}
