// ticks() starts afresh in each task, grows with its own loops alone, and is the same for the same work.

#include <tine/tine.h>

#include <cassert>
#include <cstdint>

volatile int left;

uint64_t Work(int turns) {
  const uint64_t before = tine::ticks();
  for (left = turns; left > 0;) left = left - 1;
  return tine::ticks() - before;
}

int main() {
  const uint64_t cost = Work(100000);
  assert(cost > 1000 && Work(200000) > cost);
  const uint64_t before = tine::ticks();
  tine::parallel_for(4, [=](size_t) { assert(tine::ticks() < 1000 && Work(100000) == cost); }, {.keep = tine::only()});
  assert(tine::ticks() - before < 1000);
}
