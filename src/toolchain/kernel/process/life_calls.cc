// Making and ending threads and processes.

#include <asm/prctl.h>
#include <sched.h>
#include <sys/wait.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/process_descriptor.h"
#include "toolchain/kernel/process/scheduler.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

constexpr std::uint64_t kForThread = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
constexpr std::uint64_t kForEither = CSIGNAL | CLONE_SETTLS | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID |
                                     CLONE_CHILD_CLEARTID | CLONE_SYSVSEM | CLONE_DETACHED | CLONE_UNTRACED | CLONE_IO;
constexpr std::uint64_t kClearsHandlers = std::uint64_t{1} << 32;  // CLONE_CLEAR_SIGHAND.
constexpr std::uint64_t kNamespaces =
    CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC | CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET;

Thread& AddChildProcess(std::uint64_t flags, User<int> child_id) {
  Process& parent = ThisProcess();
  Process& child = AddProcess(parent, ThisThread());
  child.parent = &parent;
  child.parent_thread = ThisThread().id;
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
  if (parent.space->has_unforked) RunInProcessOf(*child.space, [] { ThisSpace().DropUnforked(); });
  if (old) std::ignore = child_id.Store(*old);
  return *child.threads[0];
}

CallResult AwaitRelease(const Process* child) {
  if (!child->holds_parent) return child->id;
  return WaitUntil([child] { return !child->holds_parent; }, OnSignal::kGoesOn);
}

// What RLIMIT_NPROC counts.
std::uint64_t CountTasks() {
  std::uint64_t count = 0;
  for (const auto& [id, process] : AllProcesses()) count += std::max<std::size_t>(process->threads.size(), 1);
  return count;
}

CallResult AddTask(std::uint64_t flags, Address stack, User<int> parent_id, User<int> child_id, Address thread_pointer,
                   User<int> descriptor) {
  if (ThisCall().is_repeated) return AwaitRelease(static_cast<Process*>(ThisCall().state.get()));
  if ((flags & kNamespaces) != 0) FailAsUnsupported("asked for a namespace");
  const bool wants_descriptor = (flags & CLONE_PIDFD) != 0;
  if ((flags & CSIGNAL) > kLastSignal || (wants_descriptor && (flags & CLONE_THREAD) != 0)) return Error(EINVAL);
  const std::uint64_t most_tasks = ThisProcess().limits[RLIMIT_NPROC].rlim_cur;
  if (most_tasks != RLIM_INFINITY && CountTasks() >= most_tasks) return Error(EAGAIN);
  if (wants_descriptor) TRY(descriptor.Store(TRY(FreeDescriptor())));
  const bool is_thread = (flags & ~kForEither) == kForThread;
  if (flags == (CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_UNTRACED)) {
    FailTest(Text(
        ThisProcess().name,
        " started a tracer, as LeakSanitizer does, and a command cannot use ptrace; set ASAN_OPTIONS=detect_leaks=0"));
  }
  if (!is_thread && (flags & ~(kForEither | CLONE_VM | CLONE_VFORK | CLONE_PIDFD | kClearsHandlers)) != 0) {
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
  for (SignalAction& action : child.process->actions) {
    if ((flags & kClearsHandlers) != 0) action = {.handler = action.handler == kIgnore ? kIgnore : kDefault};
  }
  if (wants_descriptor) TRY(InstallDescriptorOf(child.process, 0));
  ThisCall().state = child.process;
  return AwaitRelease(child.process.get());
}

CallResult Clone(std::uint32_t flags, Address stack, User<int> parent_id, User<int> child_id, Address thread_pointer) {
  if ((flags & CLONE_PIDFD) != 0 && (flags & CLONE_PARENT_SETTID) != 0) return Error(EINVAL);
  return AddTask(flags, stack, parent_id, child_id, thread_pointer, parent_id);
}

CallResult Clone3(Address given, std::uint64_t size) {
  struct {
    std::uint64_t flags, descriptor, child_id, parent_id, exit_signal, stack, stack_size, thread_pointer, ids, id_count;
  } wanted{};
  if (ThisCall().is_repeated) return AddTask(0, 0, {}, {}, 0, {});
  if (size < offsetof(decltype(wanted), ids) || size > kPageBytes) return Error(size > kPageBytes ? E2BIG : EINVAL);
  TRY(CopyFromUser(&wanted, given, std::min(size, sizeof wanted)));
  if ((wanted.flags & CSIGNAL) != 0 || wanted.exit_signal > kLastSignal ||
      (wanted.stack == 0) != (wanted.stack_size == 0))
    return Error(EINVAL);
  if (wanted.id_count != 0) return Error(EPERM);
  return AddTask(wanted.flags | wanted.exit_signal, wanted.stack + wanted.stack_size, {wanted.parent_id},
                 {wanted.child_id}, wanted.thread_pointer, {wanted.descriptor});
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
  table.Add<Clone3>(SYS_clone3);
  table.Add<Fork>(SYS_fork);
  table.Add<Vfork>(SYS_vfork);
  table.Add<Exit>(SYS_exit);
  table.Add<ExitGroup>(SYS_exit_group);
  table.Add<SchedYield>(SYS_sched_yield);
  table.Add<ArchPrctl>(SYS_arch_prctl);
}

}  // namespace tine::kernel
