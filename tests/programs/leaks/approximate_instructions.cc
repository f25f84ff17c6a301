// Intel and AMD round these differently. Each must fail naming the instruction, or give the exact result.
//
// flags: -march=x86-64-v3
// stdout_like: (?s).+

#include <immintrin.h>

#include <cassert>
#include <cmath>
#include <string>

#include "probe.h"

#define SIMD(name, code, exact)   \
  Check(name, [] {                \
    __m128 x = _mm_set1_ps(3);    \
    asm volatile(code : "+x"(x)); \
    assert(x[0] == float(exact)); \
  })
#define X87(name, exact)                                                             \
  Check(name, [] {                                                                   \
    long double x = 0.7L;                                                            \
    asm volatile("fld1; fxch;" name "; fstpt %0; fninit" : "=m"(x) : "t"(x) : "st"); \
    Show(&x, 10);                                                                    \
    assert(x == exact);                                                              \
  })

void Check(const char* name, void (*body)()) {
  const std::string reason = Probe(name, body);
  assert(reason.empty() || (reason.find(name) != reason.npos && reason.find("ssert") == reason.npos));
}

int main() {
  SIMD("rcpss", "rcpss %0, %0", 1 / 3.0);
  SIMD("rcpps", "vrcpps %0, %0", 1 / 3.0);
  SIMD("rsqrtss", "vrsqrtss %0, %0, %0", 1 / std::sqrt(3.0));
  SIMD("rsqrtps", "rsqrtps %0, %0", 1 / std::sqrt(3.0));
  X87("fsin", sinl(0.7L));
  X87("fcos", cosl(0.7L));
  X87("fsincos", cosl(0.7L));
  X87("fptan", 1);
  X87("fpatan", atan2l(1, 0.7L));
  X87("f2xm1", exp2l(0.7L) - 1);
  X87("fyl2x", log2l(0.7L));
  X87("fyl2xp1", log2l(1.7L));
}
