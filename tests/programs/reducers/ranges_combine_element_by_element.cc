// Elements over many blocks combine without carrying into each other, and untouched ones keep the parent's value.

#include <tine/tine.h>

#include <cassert>
#include <cstdint>
#include <limits>
#include <vector>

int main() {
  std::vector<uint16_t> counts(200000, 0xFFFF);
  std::vector<int> lowest(100000, 5);
  tine::parallel_for(20,
                     [&](size_t i) {
                       assert(counts[199999] == 0 && lowest[50000] == std::numeric_limits<int>::max());
                       for (size_t at = 0; at < 100000; at += 2) ++counts[at];
                       lowest[i * 4000] = -int(i);
                     },
                     {.reduce = {tine::sum(counts), tine::min(lowest)}});
  for (size_t at = 0; at < 200000; ++at) assert(counts[at] == (at < 100000 && at % 2 == 0 ? 19 : 0xFFFF));
  for (int at = 0; at < 100000; ++at) assert(lowest[at] == (at % 4000 == 0 && at < 80000 ? -at / 4000 : 5));
}
