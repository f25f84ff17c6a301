// What a child merged from its own children counts as its writes.

#include <tine/tine.h>

#include <cassert>

int main() {
  int cells[3][3] = {}, sums[3] = {};
  tine::parallel_for(3, [&](size_t i) {
    int row[3] = {};
    tine::parallel_for(3, [&](size_t j) { row[j] = cells[i][j] = 10 * i + j + 1; });
    sums[i] = row[0] + row[1] + row[2];
  });
  for (int i = 0; i < 3; ++i) assert(cells[i][2] == 10 * i + 3 && sums[i] == 30 * i + 6);
}
