// Each child of a large group runs exactly once.

#include <tine/tine.h>

#include <cassert>

unsigned runs[3000];

int main() {
  tine::parallel_for(3000, [](size_t i) { runs[i] += i + 1; });
  for (unsigned i = 0; i < 3000; ++i) assert(runs[i] == i + 1);
}
