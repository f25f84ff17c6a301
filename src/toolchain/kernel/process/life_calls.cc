// Making and ending threads and processes.

#include <asm/prctl.h>
#include <sched.h>
#include <sys/wait.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/scheduler.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

constexpr std::uint64_t kForThread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
constexpr std::uint64_t kForEither = CSIGNAL | CLONE_SETTLS | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID |
                                     CLONE_CHILD_CLEARTID | CLONE_SYSVSEM | CLONE_DETACHED | CLONE_UNTRACED | CLONE_IO;
constexpr std::uint64_t kNamespaces =
    CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC | CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET;

Thread& AddChildProcess(std::uint64_t flags, User<int> child_id) {
  Process& parent = ThisProcess();
  Process& child = AddProcess(parent, ThisThread());
  child.parent = &parent;
  child.exit_signal = flags & CSIGNAL;
  child.holds_parent = (flags & CLONE_VFORK) != 0;
  if ((flags & CLONE_VM) != 0) {
    child.space = parent.space;
    std::ignore = child_id.StoreUnlessNull(child.id);
    return *child.threads[0];
  }
  // The child's memory is a copy of this, as it is at the fork.
  const Result<int> old = child_id.Load();
  std::ignore = child_id.StoreUnlessNull(child.id);
  child.space = std::make_shared<AddressSpace>(*parent.space);
  ForkHostProcess(*child.space);
  if (old) std::ignore = child_id.Store(*old);
  return *child.threads[0];
}

CallResult AwaitRelease(const Process* child) {
  if (!child->holds_parent) return child->id;
  return WaitUntil([child] { return !child->holds_parent; }, OnSignal::kGoesOn);
}

CallResult Clone(std::uint32_t flags, Address stack, User<int> parent_id, User<int> child_id, Address thread_pointer) {
  if (ThisCall().is_repeated) return AwaitRelease(static_cast<Process*>(ThisCall().state.get()));
  if ((flags & kNamespaces) != 0) FailAsUnsupported("asked for a namespace");
  if ((flags & CLONE_PIDFD) != 0 || (flags & CSIGNAL) > kLastSignal) return Error(EINVAL);
  const bool is_thread = (flags & ~kForEither) == kForThread;
  if (flags == (CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_UNTRACED)) {
    FailTest(Text(
        ThisProcess().name,
        " started a tracer, as LeakSanitizer does, and a command cannot use ptrace; set ASAN_OPTIONS=detect_leaks=0"));
  }
  if (!is_thread && (flags & ~(kForEither | CLONE_VM | CLONE_VFORK)) != 0) {
    FailAsUnsupported(Text("called clone for something between a thread and a process (flags 0x", Hex(flags), ")"));
  }
  if ((flags & CLONE_SETTLS) != 0 && thread_pointer >= kUserEnd) return Error(EPERM);
  const User<int> set_id = (flags & CLONE_CHILD_SETTID) != 0 ? child_id : User<int>();
  Thread& child = is_thread ? AddThread(ThisThread().process, ThisThread()) : AddChildProcess(flags, set_id);
  if (is_thread) std::ignore = set_id.StoreUnlessNull(child.id);
  if ((flags & CLONE_PARENT_SETTID) != 0) std::ignore = parent_id.Store(child.id);
  if ((flags & CLONE_CHILD_CLEARTID) != 0) child.clear_id_at = child_id.address;
  if ((flags & CLONE_SETTLS) != 0) child.registers.thread_pointer = thread_pointer;
  if (stack != 0) child.registers[kRsp] = stack;
  child.registers[kRax] = 0;
  if (is_thread) return child.id;
  ThisCall().state = child.process;
  return AwaitRelease(child.process.get());
}

CallResult Fork() { return Clone(SIGCHLD, 0, {}, {}, 0); }
CallResult Vfork() { return Clone(CLONE_VM | CLONE_VFORK | SIGCHLD, 0, {}, {}, 0); }

CallResult Exit(std::uint8_t status) {
  EndThisThread(status);
  return Error(kNoResult);
}

CallResult ExitGroup(std::uint8_t status) {
  EndThisProcess(W_EXITCODE(status, 0));
  return Error(kNoResult);
}

CallResult SchedYield() {
  EndTurn();
  return 0;
}

CallResult ArchPrctl(int request, Address address) {
  Address& thread_pointer = ThisThread().registers.thread_pointer;
  switch (request) {
    case ARCH_SET_FS:
      if (address >= kUserEnd) return Error(EPERM);
      thread_pointer = address;
      return 0;
    case ARCH_GET_FS:
      return User<Address>{address}.Store(thread_pointer);
    case ARCH_GET_GS:
      return User<Address>{address}.Store(0);
    case ARCH_SET_GS:
      FailAsUnsupported("set the base of %gs");
    default:
      return Error(EINVAL);
  }
}

}  // namespace

void AddLifeCalls(CallTable& table) {
  table.Add<Clone>(SYS_clone);
  table.Add<Fork>(SYS_fork);
  table.Add<Vfork>(SYS_vfork);
  table.Add<Exit>(SYS_exit);
  table.Add<ExitGroup>(SYS_exit_group);
  table.Add<SchedYield>(SYS_sched_yield);
  table.Add<ArchPrctl>(SYS_arch_prctl);
}

}  // namespace tine::kernel
