// Saved floating-point state has vendor-specific fields, and flags that show whether the kernel has switched tasks.
//
// stdout_like: (?s).+

#include <cfenv>
#include <cstdio>

#include "probe.h"

alignas(64) char area[16384];
volatile long double number = 3;

#define SAVE(code)                                                         \
  Probe(code, [] {                                                         \
    number = number / 7;                                                   \
    fflush(stdout);                                                        \
    asm volatile(code " (%0)" : : "r"(area), "a"(-1), "d"(-1) : "memory"); \
    Show(area);                                                            \
  })

int main() {
  SAVE("fxsave");
  SAVE("xsave");
  SAVE("xsavec");
  SAVE("xsaveopt");
  SAVE("fnsave");
  SAVE("fnstenv");
  SAVE("fnstsw");
  SAVE("stmxcsr");
  Probe("fegetenv", [] {
    fenv_t state = {};
    number = number / 7;
    fegetenv(&state);
    Show(state);
    fesetround(FE_UPWARD);
  });
}
