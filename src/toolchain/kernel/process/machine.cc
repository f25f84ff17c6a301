#include "toolchain/kernel/process/machine.h"

#include <sched.h>
#include <sys/random.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/chance.h"

namespace tine::kernel {
namespace {

CallResult Uname(User<utsname> to) {
  utsname name{.sysname = "Linux", .version = "#1 SMP", .machine = "x86_64", .domainname = "(none)"};
  kHostName.copy(name.nodename, kHostName.size());
  kLinuxRelease.copy(name.release, kLinuxRelease.size());
  return to.Store(name);
}

CallResult Sysinfo(User<struct sysinfo> to) {
  return to.Store({.uptime = static_cast<long>((Now() - test_clock.boot) / kSecond),
                   .totalram = kMachineMemoryBytes,
                   .freeram = kMachineMemoryBytes,
                   .procs = static_cast<unsigned short>(AllThreads().size()),
                   .mem_unit = 1});
}

CallResult Getrandom(Address address, std::uint64_t size, unsigned flags) {
  if ((flags & ~(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE)) != 0) return Error(EINVAL);
  Buffers buffers = TRY(Buffers::Of(address, size, PROT_WRITE));
  const std::uint64_t count = TRY(buffers.Limit(size));
  // The C library asks for just one word, without blocking, for malloc and for mkstemp.
  if (count > 0 && (size != sizeof(std::uint64_t) || flags != GRND_NONBLOCK)) NoteChance();
  if (count > 0) entropy.Fill(buffers.NextPiece(count));
  return count;
}

CallResult SchedGetaffinity(int id, std::uint32_t size, Address to) {
  const std::vector<std::uint8_t>& affinity = TRY(FindProcess(id))->affinity;
  if (size < affinity.size() || size % sizeof(long) != 0) return Error(EINVAL);
  TRY(CopyToUser(to, affinity.data(), affinity.size()));
  return affinity.size();
}

// One thread runs at a time whatever it says, and all of a process's threads share it.
CallResult SchedSetaffinity(int id, std::uint32_t size, Address from) {
  std::vector<std::uint8_t>& affinity = TRY(FindProcess(id))->affinity;
  std::vector<std::uint8_t> wanted(affinity.size());
  TRY(CopyFromUser(wanted.data(), from, std::min<std::size_t>(size, wanted.size())));
  for (std::size_t cpu = launch().cpus; cpu < 8 * wanted.size(); ++cpu) wanted[cpu / 8] &= ~(1 << cpu % 8);
  if (std::ranges::count(wanted, 0) == std::ssize(wanted)) return Error(EINVAL);
  affinity = wanted;
  return 0;
}

CallResult Getcpu(User<int> cpu, User<int> node) {
  int first = 0;
  while ((ThisProcess().affinity[first / 8] >> first % 8 & 1) == 0) ++first;
  TRY(cpu.StoreUnlessNull(first));
  return node.StoreUnlessNull(0);
}

// Every thread has the ordinary policy, at priority 0.
CallResult SchedGetscheduler(int id) {
  if (id < 0) return Error(EINVAL);
  TRY(FindThread(id));
  return SCHED_OTHER;
}
CallResult SchedGetparam(int id, User<int> priority) {
  TRY(SchedGetscheduler(id));
  return priority.Store(0);
}
CallResult SchedSetparam(int id, User<int> priority) {
  TRY(SchedGetscheduler(id));
  return TRY(priority.Load()) == 0 ? CallResult(0) : Error(EINVAL);
}
CallResult SchedSetscheduler(int id, int policy, User<int> priority) {
  return policy == SCHED_OTHER ? SchedSetparam(id, priority) : Error(EPERM);
}
CallResult SchedRrGetInterval(int /*id*/, User<timespec> slice) { return slice.Store({0, 1'000'000}); }
CallResult LeastPriority(int policy) {
  if (policy < SCHED_OTHER || policy > SCHED_DEADLINE) return Error(EINVAL);
  return policy == SCHED_FIFO || policy == SCHED_RR ? 1 : 0;
}
CallResult MostPriority(int policy) { return 99 * TRY(LeastPriority(policy)); }

Result<int*> DiskPriorityOf(int kind, int id) {
  constexpr int kOfProcess = 1, kOfUser = 3;
  if (kind < kOfProcess || kind > kOfUser) return Error(EINVAL);
  return &TRY(FindProcess(kind == kOfUser ? 0 : id))->disk_priority;
}
CallResult IoprioGet(int kind, int id) { return *TRY(DiskPriorityOf(kind, id)); }
CallResult IoprioSet(int kind, int id, unsigned priority) {
  constexpr unsigned kLevelBits = 13, kRealTime = 1, kBestEffort = 2, kIdle = 3;
  const unsigned rank = priority >> kLevelBits, level = priority % (1 << kLevelBits);
  if (rank == kRealTime) return Error(EPERM);
  if (rank > kIdle || (rank != kIdle && level >= (rank == kBestEffort ? 8 : 1))) return Error(EINVAL);
  *TRY(DiskPriorityOf(kind, id)) = static_cast<int>(priority);
  return 0;
}

}  // namespace

void AddHostCalls(CallTable& table) {
  table.Add<Uname>(SYS_uname);
  table.Add<Sysinfo>(SYS_sysinfo);
  table.Add<Getrandom>(SYS_getrandom);
  table.Add<SchedGetaffinity>(SYS_sched_getaffinity);
  table.Add<SchedSetaffinity>(SYS_sched_setaffinity);
  table.Add<Getcpu>(SYS_getcpu);
  table.Add<SchedGetparam>(SYS_sched_getparam);
  table.Add<SchedSetparam>(SYS_sched_setparam);
  table.Add<SchedSetscheduler>(SYS_sched_setscheduler);
  table.Add<SchedRrGetInterval>(SYS_sched_rr_get_interval);
  table.Add<LeastPriority>(SYS_sched_get_priority_min);
  table.Add<MostPriority>(SYS_sched_get_priority_max);
  table.Add<SchedGetscheduler>(SYS_sched_getscheduler);
  table.Add<IoprioGet>(SYS_ioprio_get);
  table.Add<IoprioSet>(SYS_ioprio_set);
}

}  // namespace tine::kernel
