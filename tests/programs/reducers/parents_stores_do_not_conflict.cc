// A reduction combines with whatever the parent holds at the join, and with other forks' reductions of any kind.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>

int main() {
  int total = 1;
  auto group = tine::fork_each(2, [&](size_t) { total += 10; }, {.reduce = {tine::sum(total)}});
  auto single = tine::fork([&] { total = 500; }, {.reduce = {tine::max(total)}});
  assert(total == 1);
  total = 100;
  group.join_next();
  assert(total == 110);
  total *= 2;
  single.join();
  group.join_next();
  assert(total == 510);
}
