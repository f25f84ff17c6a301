// A global far larger than the memory budget costs only what is touched.

#include <tine/tine.h>

#include <cassert>

char huge[1 << 30];

int main() {
  tine::parallel_for(16, [](size_t i) { huge[(i << 26) + i] = 1; });
  for (size_t i = 0; i < 16; ++i) assert(huge[(i << 26) + i] == 1 && huge[(i << 26) + 100000] == 0);
}
