#include "execute/sandbox/hand_over.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstddef>
#include <thread>

#include "base/threads.h"
#include "execute/sandbox/control.h"

namespace tine {
namespace {

// SECCOMP_IOCTL_NOTIF_SET_FLAGS and SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP, which Linux has had since 6.6.
constexpr unsigned long kSetFlags = SECCOMP_IOW(4, __u64);
constexpr unsigned long kWakeOnThisCore = 1;

// It need not be exact: the monitor's own filter, which seals it, overrules this one.
constexpr sock_filter kNotifyOfWaits[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_read, 0, 3),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, monitor::kOrdersPipe, 0, 1),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
};

// Nothing, unless its wake-ups stay on one core. The calling thread may be left with the filter even so.
std::optional<Fd> InstallFilter() {
  const sock_fprog program = {std::size(kNotifyOfWaits), const_cast<sock_filter*>(kNotifyOfWaits)};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return std::nullopt;
  Fd listener(
      static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program)));
  if (!listener || ioctl(listener.get(), kSetFlags, kWakeOnThisCore) != 0) return std::nullopt;
  return listener;
}

}  // namespace

std::optional<HandOver> HandOver::With(const std::function<void()>& spawn) {
  // A process inherits the filters of the thread that starts it, and that thread can never shed them.
  std::optional<Fd> listener;
  TryToStart([&] {
    std::jthread([&] {
      listener = InstallFilter();
      if (listener) spawn();
    }).join();
  });
  if (!listener) return std::nullopt;
  return HandOver(*std::move(listener));
}

void HandOver::Give() const {
  // It fails if a signal has interrupted the wait. The monitor then waits anew, and Await ends that.
  seccomp_notif_resp one_byte = {.id = wait_id_, .val = 1};
  ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &one_byte);
}

bool HandOver::Await(monitor::Doorbell& bell, const Fd& reports, std::chrono::milliseconds period,
                     const std::function<void()>& meanwhile) {
  for (;; meanwhile()) {
    pollfd files[] = {{listener_.get(), POLLIN, 0}, {reports.get(), 0, 0}};
    if (poll(files, std::size(files), static_cast<int>(period.count())) <= 0) continue;
    if (((files[0].revents | files[1].revents) & POLLHUP) != 0) return false;
    seccomp_notif wait{};
    if (ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &wait) != 0) continue;
    wait_id_ = wait.id;
    if (bell.state.exchange(monitor::Doorbell::kQuiet) == monitor::Doorbell::kRung) return true;
    Give();
  }
}

}  // namespace tine
