#include "toolchain/kernel/process/turns.h"

#include <linux/futex.h>
#include <sched.h>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/cpu/switch.h"
#include "toolchain/kernel/process/main_loop.h"

namespace tine::kernel {
namespace {

constinit void (*next_errand)() = nullptr;
constinit AddressSpace* sender_of_errand = nullptr;

// From the store on, all that is shared is the other process's.
void Wake(AddressSpace& space) {
  __atomic_store_n(&space.turn, 1, __ATOMIC_RELEASE);
  HostCall(SYS_futex, &space.turn, FUTEX_WAKE, 1);
}

void AwaitTurn() {
  for (int& turn = ThisSpace().turn;; Wake(*sender_of_errand)) {
    while (__atomic_exchange_n(&turn, 0, __ATOMIC_ACQUIRE) == 0) HostCall(SYS_futex, &turn, FUTEX_WAIT, 0);
    if (next_errand == nullptr) return;
    std::exchange(next_errand, nullptr)();
  }
}

}  // namespace

void PassTurn(AddressSpace& to) {
  Wake(to);
  if (this_space == nullptr) HostCall(SYS_exit_group, 0);
  AwaitTurn();
}

void RunInProcessOf(AddressSpace& space, void (*errand)()) {
  if (&space == this_space) return errand();
  next_errand = errand;
  sender_of_errand = this_space;
  PassTurn(space);
}

void ForkHostProcess(AddressSpace& space) {
  if (const long child = MustSucceed(HostCall(SYS_clone, CLONE_PARENT | SIGCHLD), "start another process")) {
    space.host_process = static_cast<int>(child);
    return;
  }
  this_space = &space;
  TrapEveryCall();
  // What is on this stack belongs to the parent.
  RestartStack([] {
    AwaitTurn();
    RunMainLoop();
  });
}

}  // namespace tine::kernel
