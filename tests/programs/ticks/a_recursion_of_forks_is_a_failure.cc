// Each child has a whole cap of its own, and does next to nothing. A small tree passes, and a larger stops at one join.
//
// failure: recursion of forks

#include <tine/tine.h>

void Split(int depth) {
  if (depth > 0) tine::fork_each(2, [=](std::size_t) { Split(depth - 1); }).join_all();
}

int main() {
  if (!tine::fork_each(1, [](std::size_t) { Split(5); }, {.max_ticks = 1000}).join_all().empty()) return 0;
  tine::fork([] { Split(12); }, {.max_ticks = 1000}).join();
}
