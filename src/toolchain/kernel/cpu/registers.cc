#include "toolchain/kernel/cpu/registers.h"

#include <algorithm>

namespace tine::kernel {

void VectorState::Take(const VectorState& other, std::uint64_t wanted) {
  static constexpr VectorState kFirst;
  const auto source = [&](std::uint64_t component) -> const VectorState& {
    return (other.components & component) != 0 ? other : kFirst;
  };
  if ((wanted & kX87) != 0) {
    const VectorState& from = source(kX87);
    x87_control = from.x87_control;
    x87_status = from.x87_status;
    x87_in_use = from.x87_in_use;
    x87_last_instruction = {};
    x87_stack = from.x87_stack;
    for (Lane& lane : x87_stack) std::fill(lane.begin() + 10, lane.end(), 0);
  }
  if ((wanted & (kSse | kAvx)) != 0) {
    mxcsr = other.mxcsr & kFirst.mxcsr_mask;
    mxcsr_mask = kFirst.mxcsr_mask;
  }
  if ((wanted & kSse) != 0) lower = source(kSse).lower;
  if ((wanted & kAvx) != 0) upper = source(kAvx).upper;
  components |= wanted & kAll;
  // SSE code is slow on some processors while they think that the upper halves are in use.
  if ((wanted & kAvx) != 0 && upper == kFirst.upper) components &= ~kAvx;
}

}  // namespace tine::kernel
