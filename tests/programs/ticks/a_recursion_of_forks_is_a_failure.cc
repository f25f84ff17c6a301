// Each child has a whole cap of its own, and does next to nothing. Far down, a small tree passes, and a larger stops at
// one join.
//
// failure: recursion of forks

#include <tine/tine.h>

void Split(int depth) {
  if (depth > 0) tine::fork_each(2, [=](std::size_t) { Split(depth - 1); }).join_all();
}

void SplitBelow(int levels, int depth) {
  if (levels == 0) return Split(depth);
  tine::fork([=] { SplitBelow(levels - 1, depth); }).join();
}

int main() {
  if (!tine::fork_each(1, [](std::size_t) { SplitBelow(28, 5); }, {.max_ticks = 1000}).join_all().empty()) return 0;
  tine::fork([] { SplitBelow(25, 8); }, {.max_ticks = 1000}).join();
}
