// Children draw from the array that their parent gave to initstate without a conflict, and without changing its draws.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>

char state[256], other[64];

int NextAfterChildren(size_t size, int draws) {
  initstate(1, state, size);
  tine::parallel_for(3, [=](size_t i) {
    for (size_t n = 0; n < draws * (i + 1); ++n) std::rand();
    if (draws != 0 && i == 2) tine::fork([] { std::srand(9); }).join();
  });
  return std::rand();
}

int main() {
  for (const size_t size : {8, 32, 64, 128, 256}) assert(NextAfterChildren(size, 0) == NextAfterChildren(size, 100));

  // Once a child stores there, it is the program's.
  tine::fork([] {
    initstate(2, other, sizeof other);
    state[40] = state[41] = 7;
  }).join();
  assert(state[40] == 7 && state[41] == 7);
}
