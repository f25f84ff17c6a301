#pragma once

#include <xmmintrin.h>

#include <cfenv>
#include <cstdint>

namespace tine::guest {

// Rounding modes and exception flags. A task starts with the default ones, and puts its parent's back.
struct FloatingPointState {
  std::uint32_t mxcsr;
  std::uint16_t x87_control;

  static FloatingPointState Default() { return {.mxcsr = 0x1f80, .x87_control = 0x37f}; }

  static FloatingPointState Now() {
    FloatingPointState state{};
    asm volatile("fnstcw %0" : "=m"(state.x87_control));
    // The x87's exception flags are added: fetestexcept asks both units, and only this one's can be set without a trap.
    state.mxcsr = _mm_getcsr() | state.X87Flags();
    return state;
  }

  // `fnstsw` traps unless the condition bits have just been defined. But doing that would raise a pending exception.
  int X87Flags() const {
    constexpr std::uint16_t kAllMasked = 0x3f;
    if ((x87_control & kAllMasked) != kAllMasked) return std::fetestexcept(FE_ALL_EXCEPT);
    std::uint16_t status = 0;
    asm volatile("fxam; fnstsw %0" : "=a"(status));
    return status & FE_ALL_EXCEPT;
  }

  void Restore() const {
    if (_mm_getcsr() != mxcsr) _mm_setcsr(mxcsr);  // Setting it traps.
    asm volatile("fldcw %0" : : "m"(x87_control));
  }

  // The same, where the `present` state need not be the default.
  void Replace(const FloatingPointState& present) const {
    if (present.X87Flags() != 0) asm volatile("fnclex");
    Restore();
  }
};

}  // namespace tine::guest
