// Waiting for children, and what they have used.

#include <sys/wait.h>
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/process_descriptor.h"
#include "toolchain/kernel/process/stopwatch.h"

namespace tine::kernel {
namespace {

// Which children a call waits for, and for what.
struct Wanted {
  bool Matches(const Process& child) const {
    const bool is_of_kind = (options & __WALL) != 0 || (child.exit_signal != SIGCHLD) == ((options & __WCLONE) != 0);
    return child.parent == parent && is_of_kind && (type == P_ALL || id == (type == P_PID ? child.id : child.group));
  }
  bool HasNews(const Process& child) const {
    return child.news && (options & (child.has_ended()           ? WEXITED
                                     : WIFCONTINUED(*child.news) ? WCONTINUED
                                                                 : WSTOPPED)) != 0;
  }
  // Null if none has news yet.
  Result<std::shared_ptr<Process>> Find() const {
    Result<std::shared_ptr<Process>> found = Error(ECHILD);
    for (const auto& [child_id, child] : AllProcesses()) {
      if (!Matches(*child)) continue;
      if (HasNews(*child)) return child;
      found = nullptr;
    }
    return found;
  }

  const Process* parent;
  int type;
  int id;
  int options;
};

struct Collected {
  std::shared_ptr<Process> child;  // Null if there is nothing yet.
  int status = 0;
};

rusage UsageOf(Nanoseconds run_time) {
  rusage usage{};
  usage.ru_utime = ToTimeval(run_time);
  return usage;
}

Result<Collected> Collect(const Wanted& wanted, User<rusage> usage) {
  const std::shared_ptr<Process> child = TRY(wanted.Find());
  if (!child) {
    if ((wanted.options & WNOHANG) != 0) return Collected();
    return WaitUntil([wanted] { return wanted.Find().value_or(nullptr) != nullptr || !wanted.Find(); });
  }
  Collected collected = {child, *child->news};
  const Nanoseconds run_time = child->run_time + child->childrens_run_time;
  if ((wanted.options & WNOWAIT) == 0) {
    child->news.reset();
    if (child->has_ended()) {
      ThisProcess().childrens_run_time += run_time;
      AllProcesses().erase(child->id);
    }
  }
  TRY(usage.StoreUnlessNull(UsageOf(run_time)));
  return collected;
}

constexpr int kForEitherCall = WNOHANG | WSTOPPED | WCONTINUED | __WNOTHREAD | __WCLONE | __WALL;

CallResult Wait4(int id, User<int> status, int options, User<rusage> usage) {
  if ((options & ~kForEitherCall) != 0) return Error(EINVAL);
  const Wanted wanted = {&ThisProcess(),
                         id == -1 ? P_ALL
                         : id > 0 ? P_PID
                                  : P_PGID,
                         id == 0  ? ThisProcess().group
                         : id > 0 ? id
                                  : -id,
                         options | WEXITED};
  const Collected collected = TRY(Collect(wanted, usage));
  if (!collected.child) return 0;
  TRY(status.StoreUnlessNull(collected.status));
  return collected.child->id;
}

CallResult Waitid(int type, int id, User<siginfo_t> info, int options, User<rusage> usage) {
  if ((options & ~(kForEitherCall | WEXITED | WNOWAIT)) != 0 || (options & (WEXITED | WSTOPPED | WCONTINUED)) == 0 ||
      type < P_ALL || type > P_PIDFD) {
    return Error(EINVAL);
  }
  if (type == P_PGID && id == 0) id = ThisProcess().group;
  bool may_wait = true;
  if (type == P_PIDFD) {
    may_wait = (TRY(FileOf(id))->flags & O_NONBLOCK) == 0 || (options & WNOHANG) != 0;
    id = TRY(ProcessOfDescriptor(id))->id;
    type = P_PID;
  }
  const Collected collected = TRY(Collect({&ThisProcess(), type, id, options | (may_wait ? 0 : WNOHANG)}, usage));
  if (!may_wait && !collected.child) return Error(EAGAIN);
  return info.StoreUnlessNull(collected.child ? DescribeChange(*collected.child, collected.status) : siginfo_t{});
}

CallResult Getrusage(int who, User<rusage> usage) {
  if (who < RUSAGE_CHILDREN || who > RUSAGE_THREAD) return Error(EINVAL);
  NoteReadingOfClock();
  return usage.Store(UsageOf(who == RUSAGE_SELF     ? ThisProcess().run_time
                             : who == RUSAGE_THREAD ? ThisThread().run_time
                                                    : ThisProcess().childrens_run_time));
}

}  // namespace

void AddWaitCalls(CallTable& table) {
  table.Add<Wait4>(SYS_wait4);
  table.Add<Waitid>(SYS_waitid);
  table.Add<Getrusage>(SYS_getrusage);
}

}  // namespace tine::kernel
