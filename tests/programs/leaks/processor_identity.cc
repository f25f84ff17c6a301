// cpuid and xgetbv are answered from one table: no core number, and nothing that only some x86-64-v3 processors have.
//
// stdout_like: (?s).+

#include <cpuid.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>

#include "probe.h"

int main() {
  tine::parallel_for(8, [](size_t) {
    unsigned r[4];
    for (unsigned base : {0u, 0x4000'0000u, 0x8000'0000u}) {
      for (unsigned leaf = base; leaf < base + 40; ++leaf) {
        for (unsigned sub = 0; sub < 4; ++sub) {
          __cpuid_count(leaf, sub, r[0], r[1], r[2], r[3]);
          Show(r);
        }
      }
    }
    __cpuid_count(7, 0, r[0], r[1], r[2], r[3]);
    assert(!(r[1] & (bit_AVX512F | bit_RDSEED | bit_SHA)));
    asm volatile("xgetbv" : "=a"(r[0]), "=d"(r[1]) : "c"(0));
    assert(r[0] == 7 && r[1] == 0);
  });
  Probe("state in use", [] {
    unsigned a, d;
    asm volatile("xgetbv" : "=a"(a), "=d"(d) : "c"(1));
    Show(a);
  });
  for (int name : {_SC_LEVEL1_DCACHE_SIZE, _SC_LEVEL2_CACHE_SIZE, _SC_LEVEL3_CACHE_SIZE}) Show(sysconf(name));
}
