#include "execute/task/private_blocks.h"

#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "execute/sandbox/test_sandbox.h"

namespace tine {
namespace {

class PrivateBlocksTest : public SandboxTest {
 protected:
  // As the kernel does when the host is out of memory: it takes the victim's pages without waiting for it to exit.
  // The victim is left to run only when this thread does not.
  void KillAndReap() {
    const sched_param none{};
    sched_setscheduler(sandbox_->pid(), SCHED_IDLE, &none);
    cpu_set_t here;
    CPU_ZERO(&here);
    CPU_SET(sched_getcpu(), &here);
    sched_setaffinity(sandbox_->pid(), sizeof here, &here);
    const Fd process(static_cast<int>(syscall(SYS_pidfd_open, sandbox_->pid(), 0)));
    sandbox_->Kill();
    syscall(SYS_process_mrelease, process.get(), 0);
  }

  MemoryBudget budget_{1 << 30};
};

TEST_F(PrivateBlocksTest, ASandboxThatWasKilledForMemoryNeverSeemsToHaveWrittenNothing) {
  if (sandbox_->private_pages() == nullptr) GTEST_SKIP() << "this host allows none";
  for (int round = 0; round < 10; ++round) {
    Restart();
    PrivateBlocks blocks(*sandbox_, budget_, kPrivateBytes);
    blocks.Add(BlockOf(HeapBlock(1).begin), Frame());
    Expect<GateCall>(Run("Store", HeapBlock(1).begin, 1));
    KillAndReap();
    const auto ignore = [](auto&&...) { return Result<>(); };
    ASSERT_FALSE(round % 2 == 0 ? blocks.LookAndUndo(ignore, [](Range) { return false; })
                                : blocks.Look({0, abi::kMemoryLimit}, ignore));
  }
}

}  // namespace
}  // namespace tine
