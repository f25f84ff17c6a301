#pragma once

#include <xmmintrin.h>

#include <cfenv>
#include <cstdint>

namespace tine::guest {

// Rounding modes and exception flags. A task starts with the default ones, and puts its parent's back.
struct FloatingPointState {
  std::uint32_t mxcsr;
  std::uint16_t x87_control;

  static FloatingPointState Now() {
    // The x87's exception flags are added: fetestexcept asks both units, and only this one's can be set without a trap.
    FloatingPointState state = {.mxcsr = _mm_getcsr() | std::fetestexcept(FE_ALL_EXCEPT)};
    asm volatile("fnstcw %0" : "=m"(state.x87_control));
    return state;
  }

  void Restore() const {
    if (_mm_getcsr() != mxcsr) _mm_setcsr(mxcsr);  // Setting it traps.
    asm volatile("fldcw %0" : : "m"(x87_control));
  }
};

}  // namespace tine::guest
