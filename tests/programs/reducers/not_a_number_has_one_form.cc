// Sums of NaNs and infinities have the same bits on every run, and subnormal numbers are not flushed.
//
// stdout_like: [0-9a-f]+ [0-9a-f]+ 3\n

#include <tine/tine.h>

#include <cassert>
#include <cmath>
#include <cstdio>

union {
  double real[3];
  unsigned long bits[3];
} sums;

int main() {
  tine::parallel_for(3,
                     [](size_t i) {
                       sums.bits[0] = 0x7ff8000000000001 + i;
                       sums.real[1] = i ? INFINITY : -INFINITY;
                       sums.bits[2] = 1;
                     },
                     {.reduce = {tine::sum(sums.real)}});
  assert(std::isnan(sums.real[0]) && std::isnan(sums.real[1]));
  printf("%lx %lx %lx\n", sums.bits[0], sums.bits[1], sums.bits[2]);
}
