#include "toolchain/kernel/cpu/x87.h"

#include <xmmintrin.h>
#include <algorithm>
#include <cstring>

namespace tine::kernel {

using Quad = __float128;

// From GCC's libquadmath, whose header only GCC finds.
extern "C" {
Quad atan2q(Quad y, Quad x);
Quad cosq(Quad x);
Quad expm1q(Quad x);
Quad log1pq(Quad x);
Quad log2q(Quad x);
Quad sinq(Quad x);
Quad tanq(Quad x);

// What it needs of libm, whose own reach through the command's thread pointer. It only asks to round to nearest.
int feholdexcept(void* /*environment*/) { return 0; }
int fesetenv(const void* /*environment*/) { return 0; }
int fesetround(int /*direction*/) { return 0; }
double scalbn(double value, int exponent) {
  for (; exponent > 0; --exponent) value *= 2;
  for (; exponent < 0; ++exponent) value /= 2;
  return value;
}
}

namespace {

constexpr Quad kLn2 = 0.693147180559945309417232121458176568Q;
constexpr std::size_t kValueBytes = 10;
constexpr std::uint16_t kC1 = 0x200, kC2 = 0x400, kTopMask = 0x3800;
constexpr unsigned kReportedExceptions = _MM_EXCEPT_INVALID | _MM_EXCEPT_DIV_ZERO | _MM_EXCEPT_INEXACT;

int Top(const VectorState& state) { return state.x87_status >> 11 & 7; }

class Stack {
 public:
  explicit Stack(VectorState& state) : state_(state) {}

  Quad Get(int index) const {
    long double value = 0;
    std::memcpy(&value, state_.x87_stack[index].data(), kValueBytes);
    return value;
  }
  void SetTop(Quad value) {
    const auto rounded = static_cast<long double>(value);
    std::memcpy(state_.x87_stack[0].data(), &rounded, kValueBytes);
  }
  void Push(Quad value) {
    Turn(7);
    state_.x87_in_use |= 1 << Top(state_);
    SetTop(value);
  }
  void ReplaceTwo(Quad value) {
    state_.x87_in_use &= ~(1 << Top(state_));
    Turn(1);
    SetTop(value);
  }

 private:
  void Turn(int by) {
    std::ranges::rotate(state_.x87_stack, state_.x87_stack.begin() + by);
    state_.x87_status = (state_.x87_status & ~kTopMask) | (Top(state_) + by) % 8 << 11;
  }

  VectorState& state_;
};

// Not inlined, so that it stays between the changes to MXCSR.
[[gnu::noinline]] void Compute(std::uint8_t modrm, VectorState& state) {
  Stack stack(state);
  const Quad x = stack.Get(0);
  switch (modrm) {
    case 0xf0:
      return stack.SetTop(expm1q(x * kLn2));
    case 0xf1:
      return stack.ReplaceTwo(stack.Get(1) * log2q(x));
    case 0xf3:
      return stack.ReplaceTwo(atan2q(stack.Get(1), x));
    case 0xf9:
      return stack.ReplaceTwo(stack.Get(1) * (log1pq(x) / kLn2));
    default:
      break;
  }
  state.x87_status &= ~kC2;
  const Quad size = __builtin_fabsf128(x);
  if (!__builtin_isnan(x) && !__builtin_isinf(x) && size >= 0x1p63Q) {
    state.x87_status |= kC2;
    return;
  }
  stack.SetTop(modrm == 0xf2 ? tanq(x) : modrm == 0xff ? cosq(x) : sinq(x));
  if (modrm == 0xf2) stack.Push(1);
  if (modrm == 0xfb) stack.Push(cosq(x));
}

}  // namespace

void RunTranscendental(std::uint8_t modrm, VectorState& state) {
  asm volatile("fninit" ::: "memory");
  _mm_setcsr(_MM_MASK_MASK);
  Compute(modrm, state);
  state.x87_status = (state.x87_status & ~kC1) | (_mm_getcsr() & kReportedExceptions);
}

std::uint16_t X87Tags(const VectorState& state) {
  enum Tag { kValid, kZero, kSpecial, kEmpty };
  std::uint16_t tags = 0;
  for (int physical = 0; physical < 8; ++physical) {
    struct {
      std::uint64_t digits;
      std::uint16_t exponent;
    } value{};
    std::memcpy(&value, state.x87_stack[(physical - Top(state)) & 7].data(), kValueBytes);
    const int exponent = value.exponent & 0x7fff;
    Tag tag = exponent != 0 && exponent != 0x7fff && value.digits >> 63 != 0 ? kValid : kSpecial;
    if (exponent == 0 && value.digits == 0) tag = kZero;
    if ((state.x87_in_use >> physical & 1) == 0) tag = kEmpty;
    tags |= tag << 2 * physical;
  }
  return tags;
}

}  // namespace tine::kernel
