// The manuals leave some flags, and a few results, undefined. Only assembly can read them, and vendors may differ.
//
// flags: -march=x86-64-v3
// stdout_like: (?s).+

#include <cstdint>

#include "probe.h"

#define TRY(code)                                                                                                 \
  Probe(code, [] {                                                                                                \
    uint64_t hash = 0;                                                                                            \
    for (uint64_t seed = 1; seed < 200; ++seed) {                                                                 \
      uint64_t a = seed * 0x9e3779b97f4a7c15 >> seed % 64, c = seed, d = 0;                                       \
      uint8_t zero, sign, parity, overflow, carry;                                                                \
      asm volatile("cmp %%rax, %%rcx;" code                                                                       \
                   : "+a"(a), "+c"(c), "+d"(d), "=@ccz"(zero), "=@ccs"(sign), "=@ccp"(parity), "=@cco"(overflow), \
                     "=@ccc"(carry));                                                                             \
      hash = hash * 37 + a + (zero | sign << 1 | parity << 2 | overflow << 3 | carry << 4);                       \
    }                                                                                                             \
    Show(hash);                                                                                                   \
  })

int main() {
  TRY("imul %%rcx, %%rax");
  TRY("div %%rcx");
  TRY("bsf %%rax, %%rax");
  TRY("tzcnt %%rax, %%rax");
  TRY("shl %%cl, %%rax");
  TRY("shld %%cl, %%cx, %%ax");
  TRY("andn %%rcx, %%rax, %%rax");
  TRY("and %%rcx, %%rax; lahf");
}
