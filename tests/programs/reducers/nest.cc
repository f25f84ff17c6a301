// Grandchildren reduce into their parent's contribution, or store to it plainly. Those that fail add nothing.
//
// stdout: 1360

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>

int total = 1000;

int main() {
  const tine::ForkOptions options = {.keep = tine::only(), .reduce = {tine::sum(total)}};
  auto group = tine::fork_each(
      4,
      [&](size_t i) {
        tine::fork([] { total += 100; }).join();
        tine::parallel_for(4, [](size_t) { total += 5; }, options);
        if (i == 2) abort();
      },
      options);
  assert(group.join_all().size() == 1);
  printf("%d\n", total);
}
