// Most of this runs before the C library is ready, and so must not call even memcpy.
#include "toolchain/guest/tests.h"

#include "toolchain/guest/floating_point.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/timeout.h"

// `tine debug` finds a test's own code from here.
extern "C" [[gnu::noinline]] void
__tine_test_begins() {  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)
  asm volatile("");
}

namespace tine::guest {
namespace {

using enum abi::Test::Role;

constinit abi::Test test;

void LearnTest() {
  CallNode(Call::kDescribeTest, test);
  if (test.role == kNone) return;
  task.tick_cap = static_cast<std::int64_t>(std::min<std::uint64_t>(test.max_ticks, kNoTickCap));
  __tine_work_left = WorkWithin(task.tick_cap);
  __tine_work_in_reserve = 0;
  RestartTimeout();
}

// Each test comes back to the root's stack, of which its snapshot has a copy.
[[gnu::noinline]] void ForkOnThisStack() {
  void* place[5];
  if (__builtin_setjmp(place) != 0) return __tine_test_begins();
  CallNode(Call::kRunTests, AddressOf(static_cast<const void*>(place)));
  __builtin_trap();
}

}  // namespace

const abi::Test& ThisTest() { return test; }

void StartList() {
  LearnTest();
  if (test.role != kList) return;
  ForkOnThisStack();
  LearnTest();
}

void ForkTests() {
  const FloatingPointState floating_point = FloatingPointState::Now();
  FlushStreams();
  ForkOnThisStack();
  floating_point.Restore();
  LearnTest();
}

void ResumeAsTest(abi::Address argument) {
  if (test.role == kBoot) InheritProcess();
  __builtin_longjmp(reinterpret_cast<void**>(argument), 1);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace tine::guest
