// A process's ids, groups, limits and other attributes.

#include <sys/prctl.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/loader.h"

namespace tine::kernel {
namespace {

CallResult Getpid() { return ThisProcess().id; }
CallResult Gettid() { return ThisThread().id; }
CallResult Getppid() { return ThisProcess().parent != nullptr ? ThisProcess().parent->id : kInitId; }
CallResult Getpgid(int id) { return TRY(FindProcess(id))->group; }
CallResult Getpgrp() { return ThisProcess().group; }
CallResult Getsid(int id) { return TRY(FindProcess(id))->session; }

// Any of its processes.
const Process* FindGroup(int group) {
  const auto found = std::ranges::find(AllProcesses(), group, [](const auto& entry) { return entry.second->group; });
  return found != AllProcesses().end() ? found->second.get() : nullptr;
}

CallResult Setpgid(int id, int group) {
  if (group < 0) return Error(EINVAL);
  Process& caller = ThisProcess();
  Process& process = *TRY(FindProcess(id));
  if (&process != &caller && process.parent != &caller) return Error(ESRCH);
  if (process.session != caller.session) return Error(EPERM);
  if (&process != &caller && process.has_run_program) return Error(EACCES);
  if (process.session == process.id) return Error(EPERM);
  if (group == 0) group = process.id;
  if (group != process.id && (FindGroup(group) == nullptr || FindGroup(group)->session != caller.session))
    return Error(EPERM);
  process.group = group;
  return 0;
}

CallResult Setsid() {
  Process& process = ThisProcess();
  if (FindGroup(process.id) != nullptr) return Error(EPERM);
  process.terminal.reset();
  return process.session = process.group = process.id;
}

// There is one user, with one group, and neither can be left.
CallResult GetUser() { return kUserId; }
CallResult GetThreeIds(User<int> real, User<int> effective, User<int> saved) {
  for (const User<int> id : {real, effective, saved}) TRY(id.Store(kUserId));
  return 0;
}
CallResult SetThreeIds(int real, int effective, int saved) {
  for (const int id : {real, effective, saved}) {
    if (id != -1 && id != kUserId) return Error(EPERM);
  }
  return 0;
}
CallResult SetTwoIds(int real, int effective) { return SetThreeIds(real, effective, -1); }
CallResult SetOneId(int id) { return id == -1 ? Error(EINVAL) : SetTwoIds(id, id); }

CallResult Capget(User<std::uint32_t> header, User<std::array<std::uint32_t, 6>> sets) {
  constexpr std::uint32_t kVersion = 0x2008'0522;
  if (TRY(header.Load()) == kVersion) return sets.StoreUnlessNull({});
  TRY(header.Store(kVersion));
  return sets ? Error(EINVAL) : CallResult(0);
}

CallResult Umask(std::uint32_t mask) { return std::exchange(ThisProcess().umask, mask & 0777); }

CallResult Personality(std::uint32_t wanted) {
  constexpr std::uint32_t kAsk = 0xffff'ffff, kNoRandomAddresses = 0x4'0000;
  if (wanted == kAsk) return ThisProcess().personality;
  if ((wanted & ~kNoRandomAddresses) != 0) return Error(EINVAL);
  return std::exchange(ThisProcess().personality, wanted);
}

CallResult Prlimit(int id, unsigned resource, User<rlimit> wanted, User<rlimit> old) {
  if (resource >= RLIM_NLIMITS) return Error(EINVAL);
  Process& process = *TRY(FindProcess(id));
  const rlimit before = process.limits[resource];
  if (wanted) {
    const rlimit limit = TRY(wanted.Load());
    if (limit.rlim_cur > limit.rlim_max) return Error(EINVAL);
    if (limit.rlim_max > before.rlim_max) return Error(EPERM);
    process.limits[resource] = limit;
    if (resource == RLIMIT_STACK && &process == &ThisProcess()) GrowStack();
    if (resource == RLIMIT_CPU && !process.has_ended()) ApplyRunTimeLimit(process);
  }
  return old.StoreUnlessNull(before);
}
CallResult Getrlimit(unsigned resource, User<rlimit> limit) {
  return limit ? Prlimit(0, resource, {}, limit) : Error(EFAULT);
}
CallResult Setrlimit(unsigned resource, User<rlimit> limit) {
  return limit ? Prlimit(0, resource, limit, {}) : Error(EFAULT);
}

CallResult Getpriority(int which, int id) {
  if (which < PRIO_PROCESS || which > PRIO_USER) return Error(EINVAL);
  return 20 - TRY(FindProcess(which == PRIO_USER ? 0 : id))->niceness;
}

CallResult Setpriority(int which, int id, int niceness) {
  if (20 - niceness > TRY(Getpriority(which, id))) return Error(EACCES);
  TRY(FindProcess(which == PRIO_USER ? 0 : id))->niceness = std::min(niceness, 19);
  return 0;
}

CallResult Prctl(int request, Address argument) {
  using Name = std::array<char, 16>;
  Process& process = ThisProcess();
  switch (request) {
    case PR_SET_NAME: {
      const Result<std::string> name = ReadString(argument, sizeof(Name));
      ThisThread().name = name ? *name : std::string(TRY(User<Name>{argument}.Load()).data(), sizeof(Name) - 1);
      if (ThisThread().id == process.id) process.name = ThisThread().name;
      return 0;
    }
    case PR_GET_NAME: {
      Name name{};
      ThisThread().name.copy(name.data(), name.size() - 1);
      return User<Name>{argument}.Store(name);
    }
    case PR_SET_PDEATHSIG:
      if (argument > kLastSignal) return Error(EINVAL);
      process.parent_death_signal = argument;
      return 0;
    case PR_GET_PDEATHSIG:
      return User<int>{argument}.Store(process.parent_death_signal);
    case PR_SET_CHILD_SUBREAPER:
      process.reaps_orphans = argument != 0;
      return 0;
    case PR_GET_CHILD_SUBREAPER:
      return User<int>{argument}.Store(process.reaps_orphans ? 1 : 0);
    case PR_SET_DUMPABLE:
      if (argument > 1) return Error(EINVAL);
      ThisSpace().forbids_dump = argument == 0;
      return 0;
    case PR_GET_DUMPABLE:
      return ThisSpace().forbids_dump ? 0 : 1;
    // Nothing gives privileges, and timers are exact.
    case PR_SET_NO_NEW_PRIVS:
    case PR_SET_TIMERSLACK:
    case PR_SET_THP_DISABLE:
      return 0;
    case PR_GET_NO_NEW_PRIVS:
      return 1;
    case PR_SET_SECCOMP:
      FailAsUnsupported("asked for a seccomp filter");
    default:
      return Error(EINVAL);
  }
}

}  // namespace

void AddIdentityCalls(CallTable& table) {
  table.Add<Getpid>(SYS_getpid);
  table.Add<Gettid>(SYS_gettid);
  table.Add<Getppid>(SYS_getppid);
  table.Add<Getpgid>(SYS_getpgid);
  table.Add<Getpgrp>(SYS_getpgrp);
  table.Add<Getsid>(SYS_getsid);
  table.Add<Setpgid>(SYS_setpgid);
  table.Add<Setsid>(SYS_setsid);
  for (const int number : {SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_setfsuid, SYS_setfsgid})
    table.Add<GetUser>(number);
  for (const int number : {SYS_getresuid, SYS_getresgid}) table.Add<GetThreeIds>(number);
  for (const int number : {SYS_setresuid, SYS_setresgid}) table.Add<SetThreeIds>(number);
  for (const int number : {SYS_setreuid, SYS_setregid}) table.Add<SetTwoIds>(number);
  for (const int number : {SYS_setuid, SYS_setgid}) table.Add<SetOneId>(number);
  for (const int number : {SYS_setgroups, SYS_capset, SYS_chroot, SYS_sethostname, SYS_setdomainname, SYS_syslog}) {
    table.Add<Refuse<EPERM>>(number);
  }
  table.Add<Succeed>(SYS_getgroups);
  table.Add<Capget>(SYS_capget);
  table.Add<Umask>(SYS_umask);
  table.Add<Personality>(SYS_personality);
  table.Add<Prlimit>(SYS_prlimit64);
  table.Add<Getrlimit>(SYS_getrlimit);
  table.Add<Setrlimit>(SYS_setrlimit);
  table.Add<Getpriority>(SYS_getpriority);
  table.Add<Setpriority>(SYS_setpriority);
  table.Add<Prctl>(SYS_prctl);
}

}  // namespace tine::kernel
