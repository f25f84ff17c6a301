// The report is the first in program order, wherever and whenever each part of the tree ran.
//
// conflict: task=0.3.2 other=0.3.1 symbol=table+4
// stdout: 0123

#include <tine/tine.h>

#include <cstdio>

#include "dawdle.h"

int table[6];

int main() {
  tine::parallel_for(6, [](size_t i) {
    printf(i == 3 ? "%zu\n" : "%zu", i);
    tine::parallel_for(3, [=](size_t j) {
      if (i <= 3) Dawdle();
      if (i >= 3 && j > 0) table[i == 3] = 0;
    });
  });
}
