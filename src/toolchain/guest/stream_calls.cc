#include "toolchain/guest/stream_calls.h"

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/ticks.h"
#include "toolchain/guest/timeout.h"

namespace tine::guest {
namespace {

constinit std::uint64_t open_calls = 0;
constinit bool has_grace = false;

void GrantGrace() {
  const std::uint64_t work = WorkLeft() + kGraceWork;
  ForgetTimers();
  ForgetTimeout();
  __tine_work_left = work;
  grant_grace = nullptr;
  has_grace = true;
  DoomForTicks();
}

}  // namespace

void EnterStreamCall() {
  if (open_calls++ == 0 && !IsFailing()) grant_grace = GrantGrace;
}

void LeaveStreamCall() {
  if (open_calls == 0) return;
  if (--open_calls != 0) return;
  grant_grace = nullptr;
  if (has_grace) __tine_out_of_ticks();
  EndIfTimedOut();
}

bool IsInStreamCall() { return open_calls != 0; }

void ForgetStreamCalls() {
  if (open_calls == 0 && !has_grace) return;  // Testing first leaves the page clean.
  open_calls = 0;
  has_grace = false;
  grant_grace = nullptr;
}

}  // namespace tine::guest
