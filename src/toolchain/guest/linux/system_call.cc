#include "toolchain/guest/linux/system_call.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/marked_places.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/ticks.h"
#include "toolchain/guest/timeout.h"

namespace tine::guest {
namespace {

constexpr long kEndOfSlice = INT64_MAX;  // From entry.S, in place of a call's number.

constexpr std::pair<long, const char*> kNames[] = {
#include "system_call_names.inc"
};

// Kernels are built or confined without these, so a caller has another way, or does without.
constexpr long kOptional[] = {
    SYS_splice,        SYS_openat2,       SYS_preadv2,    SYS_pwritev2,       SYS_sync_file_range, SYS_readahead,
    SYS_getxattr,      SYS_lgetxattr,     SYS_fgetxattr,  SYS_listxattr,      SYS_llistxattr,      SYS_flistxattr,
    SYS_inotify_init,  SYS_inotify_init1, SYS_io_setup,   SYS_io_uring_setup, SYS_perf_event_open, SYS_userfaultfd,
    SYS_membarrier,    SYS_mincore,       SYS_mbind,      SYS_get_mempolicy,  SYS_set_mempolicy,   SYS_move_pages,
    SYS_pkey_alloc,    SYS_personality,   SYS_ptrace,     SYS_capget,         SYS_seccomp,         SYS_process_vm_readv,
    SYS_sched_getattr, SYS_sched_setattr, SYS_ioprio_get, SYS_ioprio_set,     SYS_pidfd_open,      SYS_getdents,
    SYS_setxattr,      SYS_lsetxattr,     SYS_fsetxattr,  SYS_sched_setparam, SYS_adjtimex,        SYS_clock_adjtime};

// Streams and allocators make these half way through a change. A handler that used the same stream there, or the flush
// of a task that ended there, would write its buffer twice.
constexpr long kWithinOperations[] = {SYS_write, SYS_writev, SYS_read,   SYS_lseek,      SYS_openat,
                                      SYS_close, SYS_fstat,  SYS_ioctl,  SYS_newfstatat, SYS_fcntl,
                                      SYS_dup3,  SYS_mmap,   SYS_munmap, SYS_mremap,     SYS_brk};
// Only a loop of a library's makes so many of those with no tick between. Flushing every stream takes fewer.
constexpr int kMostCallsWithSignalPutOff = 1 << 14;
constinit int calls_with_signal_put_off = 0;

bool HasLiveSignal() { return (PendingSignals() & LiveSignals()) != 0; }

void DeliverSignalsNow() {
  if (calls_with_signal_put_off != 0) calls_with_signal_put_off = 0;
  DeliverSignals();
}

long AnswerCall(const SystemCall& call) {
  for (const auto answerer : {AnswerSpawnCall, AnswerClockCall, AnswerWaitingCall, AnswerDescriptorCall, AnswerPathCall,
                              AnswerMemoryCall, AnswerSignalCall, AnswerTimerCall, AnswerProcessCall}) {
    if (const Answer answer = answerer(call)) return *answer;
  }
  const auto* known = std::ranges::find(kNames, call.number, &std::pair<long, const char*>::first);
  if (known == std::end(kNames)) return Decline("system call " + NumberText(call.number), ENOSYS);
  if (std::ranges::count(kOptional, call.number) != 0) return Decline(known->second, ENOSYS);
  Refuse(PrivateString("the system call ") + known->second, "docs/environment.md lists those that a task has");
}

}  // namespace

long Decline(std::string_view what, int error) {
  Warn(PrivateString(what) + " is not supported, and returned " + strerrorname_np(error));
  return -error;
}

void Refuse(std::string_view what, std::string_view remedy) {
  FailTask(PrivateString(what).append(" is not supported: ").append(remedy), SIGSYS);
}

void DeliverSignalsThatCameDue() {
  if (!HasUsedTimers() && !HasLiveSignal()) return;
  CutSlice(0);
  CheckTimers();
  CutTimeoutSlice();
  DeliverSignalsNow();
}

// A signal is delivered at a tick of compiled code, or at a call that is not one of kWithinOperations.
extern "C" long __tine_answer_syscall(const SystemCall& call) {
  const bool is_call = call.number != kEndOfSlice;
  const auto is_within_operation = [&] { return std::ranges::count(kWithinOperations, call.number) != 0; };
  if (is_call && HasLiveSignal() &&
      (!is_within_operation() || ++calls_with_signal_put_off > kMostCallsWithSignalPutOff)) {
    DeliverSignalsThatCameDue();
  }
  // A call is a tick, since the loop that makes it may be a library's.
  const std::uint64_t work = is_call ? abi::kWorkPerTick : -std::exchange(__tine_work_left, 0);
  UncutTimeoutSlice();
  SpendWork(work);
  CheckTimeout();  // Not after a write, or the flush of a failing task would repeat it.
  const long result = is_call ? AnswerCall(call) : 0;
  CheckTimers();
  const bool puts_off = HasLiveSignal() && result != -EPIPE && is_within_operation();
  if (puts_off) CutSlice(0);
  CutTimeoutSlice();
  if (puts_off) return result;
  const abi::MarkedPlace* marked = __tine_marked_places;
  DeliverSignalsNow();
  if (!is_call) CheckNeedsNoMoreMarksThan(marked);
  return result;
}

}  // namespace tine::guest
