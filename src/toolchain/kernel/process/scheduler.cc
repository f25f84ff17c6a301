#include "toolchain/kernel/process/scheduler.h"

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/process/chance.h"
#include "toolchain/kernel/process/dispatch.h"
#include "toolchain/kernel/process/leftovers.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/stopwatch.h"

namespace tine::kernel {
namespace {

constexpr Nanoseconds kTimePerTick = 8;
constexpr Nanoseconds kTimePerCall = 1000;
constexpr Nanoseconds kTimePerProgram = 1'500'000;  // About what Linux takes to start and end one.
constexpr std::uint64_t kTicksPerCall = 128;
constexpr std::uint64_t kUsualSlice = 1 << 16;
constexpr std::uint64_t kBytesPerNanosecond = 2;

constinit Random slices;
constinit std::uint64_t slice_left = 0;
constinit bool has_given_up_turn = false;

// One slice in four is shorter, by up to 512 times, so that even a brief race has several outcomes.
std::uint64_t DrawSlice() {
  const std::uint64_t word = slices.Next();
  const std::uint64_t ticks = kUsualSlice + word % kUsualSlice;
  return (word >> 16) % 4 == 0 ? ticks >> (word >> 32) % 10 : ticks;
}

// As that thread would find it, since a signalfd is ready for the signals of whichever thread asks.
bool IsReady(Thread& thread) {
  Thread* const running = std::exchange(this_thread, &thread);
  const bool is_ready = thread.call.is_ready && thread.call.is_ready();
  this_thread = running;
  return is_ready;
}

bool CanRun(Thread& thread) {
  if (thread.has_ended) return false;
  if (thread.process->is_stopped) return (thread.process->pending.set() & SetOf(SIGKILL)) != 0;
  const Call& call = thread.call;
  return !call.is_repeated || Now() >= call.deadline || WakesForSignal(thread) || IsReady(thread);
}

// Whether the end of its slice, which the seed chose, lets another thread of its process run in the midst of its work.
bool IsPreemptedBySibling(Thread& thread) {
  return !has_given_up_turn && CanRun(thread) && std::ranges::any_of(thread.process->threads, [&](Thread* other) {
    return other != &thread && CanRun(*other);
  });
}

void Spend(std::uint64_t ticks, Nanoseconds time) {
  tally.ticks += ticks;
  slice_left -= std::min(slice_left, ticks);
  test_clock.now += time;
  NoteWork(time);
  ThisThread().run_time += time;
  ThisProcess().run_time += time;
}

[[noreturn]] void FailAsDeadlocked() {
  constexpr std::size_t kMostNamed = 8;
  std::string waiters;
  std::size_t count = 0;
  for (const auto& thread : AllThreads()) {
    if (++count > kMostNamed) break;
    const std::string state =
        thread->process->is_stopped ? " is stopped" : " waits in " + CallName(thread->registers[kRax]);
    waiters += Text(count > 1 ? ", " : "", thread->name, " (", thread->id, ")", state);
  }
  FailTest(Text("deadlock: ", waiters, count > kMostNamed ? ", and more" : ""));
}

Nanoseconds NextDeadline() {
  Nanoseconds next = Timer::NextExpiry();
  for (const auto& thread : AllThreads()) {
    if (!thread->process->is_stopped) next = std::min(next, thread->call.deadline);
  }
  return next;
}

void JumpClock() {
  const auto sleeps = [](const auto& thread) { return thread->call.deadline != kNever; };
  EndTestIfNothingIsOwed(/*can_wake=*/std::ranges::any_of(AllThreads(), sleeps));
  const Nanoseconds next = NextDeadline();
  if (next == kNever) FailAsDeadlocked();
  test_clock.now = next;
  // A timer may tick for ever, and wake nobody.
  tally.ticks += kTicksPerCall;
  EndIfAtLimit();
  Timer::FireThoseDue();
}

}  // namespace

void SeedScheduler(std::uint64_t seed) {
  slices.Seed({seed});
  slice_left = DrawSlice();
}

void Schedule() {
  Timer::FireThoseDue();
  if (slice_left > 0 && CanRun(ThisThread())) return;
  if (IsPreemptedBySibling(ThisThread())) NoteChance();
  has_given_up_turn = false;
  auto& threads = AllThreads();
  std::size_t next = 0;  // Where the one after this will be.
  for (const auto& thread : threads) {
    if (!thread->has_ended) ++next;
    if (thread.get() == this_thread) break;
  }
  std::erase_if(threads, [](const auto& thread) { return thread->has_ended; });
  for (;; JumpClock()) {
    for (std::size_t i = 0; i < threads.size(); ++i) {
      this_thread = threads[(next + i) % threads.size()].get();
      if (!CanRun(ThisThread())) continue;
      slice_left = DrawSlice();
      return;
    }
  }
}

void EndTurn() {
  slice_left = 0;
  has_given_up_turn = true;
}

bool IsAlone() {
  return !Timer::AnyIsSet() && std::ranges::none_of(AllThreads(), [](const auto& thread) {
    return thread.get() != this_thread && (thread->call.deadline != kNever || CanRun(*thread));
  });
}

std::uint64_t TicksLeftInSlice() { return slice_left; }
std::uint64_t TicksToCount() { return (TimeToCount() + kTimePerTick - 1) / kTimePerTick; }
void SpendTicks(std::uint64_t ticks) { Spend(ticks, ticks * kTimePerTick); }
void SpendOnCall() { Spend(kTicksPerCall, kTimePerCall); }
void SpendOnProgram() {
  Spend(0, kTimePerProgram);
  NoteStartOfProgram();
}
void SpendOnBytes(std::uint64_t count) { Spend(0, count / kBytesPerNanosecond); }
void SpendOnUncountedWork() { Spend(0, BeginUncountedWork()); }

}  // namespace tine::kernel
