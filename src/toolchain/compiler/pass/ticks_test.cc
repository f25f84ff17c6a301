#include <gtest/gtest.h>

#include <csetjmp>
#include <stdexcept>

#include "toolchain/compiler/pass/test_bed.h"
#include "toolchain/compiler/pass/test_subjects.h"

namespace tine {
namespace {

volatile int sink;
volatile long seed = 27;  // Its Collatz sequence has 111 steps.

TEST(Ticks, EndEveryKindOfEndlessLoop) {
  EXPECT_EQ(TicksOf([] { for (;;); }), kOutOfTicks);
  EXPECT_EQ(TicksOf([] { for (unsigned i = 0, end = Opaque(7); i != end; i += 2); }), kOutOfTicks);
  EXPECT_EQ(TicksOf([] {
              for (std::uint64_t i = 1; i != 0; ++i) sink = 1;
            }),
            kOutOfTicks);
  EXPECT_EQ(TicksOf(SpinUnmarked), kOutOfTicks);
}

void SpinWithTwoEntries() {
  if (Opaque(true)) goto second;
first:
  sink = 1;
second:
  sink = 2;
  if (Opaque(true)) goto first;
}

void SpinWithComputedGoto() {
again:
  goto* Opaque(Opaque(true) ? &&again : &&done);
done:
  sink = 1;
}

void SpinWithLongjmp() {
  static std::jmp_buf again;
  setjmp(again);
  std::longjmp(again, 1);
}

void SpinWithTailCalls() {
  void (*next)() = Opaque(&SpinWithTailCalls);
  [[clang::musttail]] return next();
}

TEST(Ticks, EndCyclesThatAreNotLoops) {
  EXPECT_EQ(TicksOf(SpinWithTwoEntries), kOutOfTicks);
  EXPECT_EQ(TicksOf(SpinWithComputedGoto), kOutOfTicks);
  EXPECT_EQ(TicksOf(SpinWithLongjmp), kOutOfTicks);
  EXPECT_EQ(TicksOf(SpinWithTailCalls), kOutOfTicks);
}

void Collatz() {
  for (long n = seed; n != 1;) n = n % 2 == 0 ? n / 2 : 3 * n + 1;
}

TEST(Ticks, CountTurnsAcrossLoopsAndExceptions) {
  // Optimised code tests at the bottom of the loop, and so jumps back once less.
  EXPECT_NEAR(TicksOf(Collatz), 111, 1);
  EXPECT_NEAR(TicksOf([] {
                try {
                  Collatz();
                  throw std::exception();
                } catch (const std::exception&) {
                  Collatz();
                }
              }),
              222, 2);
}

#ifdef __OPTIMIZE__

TEST(Ticks, ChargeLittleForALoopWhoseLengthIsKnown) {
  const std::int64_t ticks = TicksOf([] {
    for (int i = 0, end = Opaque(5'000'000); i < end; ++i) sink = i;
  });
  EXPECT_GT(ticks, 0);
  EXPECT_LE(ticks, 5'000'000 / 64);
}

TEST(Ticks, DoNotChargeForTurnsThatAnEarlyExitSaves) {
  EXPECT_NEAR(TicksOf([] {
                for (std::uint64_t i = 0, end = Opaque(~0ULL); i < end && i != seed; ++i) sink = 1;
              }),
              0, 27);
}

[[gnu::noinline]] void Pong();
[[gnu::noinline]] void Ping() {
  sink = 1;
  Pong();
}
void Pong() { Ping(); }

TEST(Ticks, EndRecursionThatTheOptimiserMadeJumps) {
  EXPECT_EQ(TicksOf(Ping), kOutOfTicks);
  EXPECT_EQ(TicksOf(SpinAcrossFiles), kOutOfTicks);
}

#endif

}  // namespace

void SpinBack() { SpinAcrossFiles(); }

}  // namespace tine
