// What qsort and inline assembly write carries no marks, and arrives all the same.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>

int rows[2][4] = {{3, 1, 4, 2}, {8, 7, 6, 5}};
int by_assembly[2];

int main() {
  tine::parallel_for(2, [](size_t i) {
    qsort(rows[i], 4, sizeof(int),
          [](const void* a, const void* b) { return *static_cast<const int*>(a) - *static_cast<const int*>(b); });
    asm volatile("movl $9, (%0)" : : "r"(&by_assembly[i]) : "memory");
  });
  for (int i = 0; i < 8; ++i) assert(rows[i / 4][i % 4] == i + 1 && by_assembly[i / 4] == 9);
}
