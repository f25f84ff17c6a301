// A child finds no trace of the sibling that ran before it: not in memory, the libraries, files, or processor state.
//
// input: data=abc
// stdout_like: (?s).+

#include <fcntl.h>
#include <immintrin.h>
#include <tine/tine.h>

#include <cassert>
#include <cerrno>
#include <cfenv>
#include <cstdlib>
#include <cstring>

#include "probe.h"

char global[300000];
thread_local int per_thread;

int main() {
  char* heap = static_cast<char*>(calloc(1 << 20, 1));
  auto group = tine::fork_each(
      60,
      [=](size_t i) {
        char* volatile own = static_cast<char*>(malloc(200000));
        assert(global[i * 4000] == 0 && global[299999] == 0 && heap[900000] == 0 && per_thread == 0);
        assert(_mm_getcsr() == 0x1F80 && fegetround() == FE_TONEAREST);
        Show(own, 200000), Show(rand()), Show(errno), Show(open("/in/data", O_RDONLY)), Show(tine::ticks());
        memset(global, 1, sizeof global), memset(own, 2, 200000);
        heap[900000] = per_thread = errno = 3;
        fesetround(FE_UPWARD);
        _mm_setcsr(0xFFFF);
        asm volatile("fld1; fld1; fld1");
        if (i % 4 == 1) asm volatile("std; ud2");
      },
      {.keep = tine::only()});
  assert(group.join_all().size() == 15);
}
