#include "toolchain/guest/timeout.h"

#include "abi/timed_out.h"
#include "tine/tine.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/simulated_time.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {
namespace {

// It is never merged, and no stray pointer is likely to lead there.
static_assert(abi::kTimeoutCounter == kFaultStack.begin);

// To end a first slice is to log, which the inner tasks of a tree are spared.
constexpr std::uint64_t kMostJoinsOfFirstSlice = 8;

// Each end is what WorkLeft() will be then.
struct Slices {
  bool are_counted = false;
  std::uint64_t end = 0;
  std::uint64_t timers_end = 0;
  std::uint64_t overdue = 0;  // How many have begun since the last that it may have. See stream_calls.h.
  std::uint64_t joins = 0;    // In the first.
};
constinit Slices slices;

abi::TimeoutCounter& Counter() {
  return *reinterpret_cast<abi::TimeoutCounter*>(abi::kTimeoutCounter);  // NOLINT(performance-no-int-to-ptr)
}

void BeginSlice() { slices.end = WorkLeft() - std::min(WorkLeft(), abi::kTimeoutSlice); }

// In assembly, so that the count is stored before it is compared, and no register or flag keeps a trace of `stop_at`.
bool CountIsLast() {
  std::uint64_t count = Counter().slices + 1;
  asm volatile("mov %0, %1; cmp %2, %0; sete %b0; and $1, %0"
               : "+r"(count), "=m"(Counter().slices)
               : "m"(Counter().stop_at)
               : "cc");
  return count != 0;
}

void EndSlice(bool has_grace) {
  if (Counter().slices == 0) CallNode(Call::kStartTimeout);
  if (slices.overdue != 0 || CountIsLast()) ++slices.overdue;
  if (!has_grace || slices.overdue > kGraceWork / abi::kTimeoutSlice) EndIfTimedOut();
  BeginSlice();
}

}  // namespace

void RestartTimeout() {
  if (ThisTest().has_timeout == 0) return ForgetTimeout();
  slices.are_counted = true;
  slices.overdue = slices.joins = 0;
  if (Counter().slices != 0) Counter().slices = 0;
  BeginSlice();
  CutTimeoutSlice();
}

void ForgetTimeout() { slices.are_counted = false; }

void UncutTimeoutSlice() {
  if (!slices.are_counted || __tine_work_in_reserve != slices.end || slices.timers_end >= slices.end) return;
  __tine_work_left += slices.end - slices.timers_end;
  __tine_work_in_reserve = slices.timers_end;
}

void CutTimeoutSlice() {
  if (!slices.are_counted) return;
  slices.timers_end = __tine_work_in_reserve;
  CutSlice(std::min(__tine_work_left, WorkLeft() - std::min(WorkLeft(), slices.end)));
}

void CheckTimeout() {
  if (slices.are_counted && WorkLeft() < slices.end)
    EndSlice(/*has_grace=*/IsInStreamCall() && slices.end - WorkLeft() < kGraceWork);
}

void CheckTimeoutNow() {
  if (slices.are_counted) EndSlice(/*has_grace=*/false);
}

void CheckChildsTimeout() {
  if (slices.are_counted && (Counter().slices != 0 || WorkLeft() < slices.end)) CheckTimeoutNow();
}

void CheckTimeoutAtJoin() {
  if (!slices.are_counted) return;
  if (Counter().slices == 0 && !task.is_root() && ++slices.joins < kMostJoinsOfFirstSlice) return;
  UncutTimeoutSlice();
  EndSlice(/*has_grace=*/IsInStreamCall());
  CutTimeoutSlice();
}

void EndIfTimedOut() {
  if (slices.overdue == 0 || !slices.are_counted) return;
  static_assert(abi::TimedOut::kUnknown == kNever);
  EndInParentProcess([] { CallNode(Call::kTimedOut, abi::TimedOut{ticks(), TimeOfLastEvaluation()}); });
}

}  // namespace tine::guest
