// A sibling's join brought the byte, and then the parent stored to it.
//
// each: store unmarked
// conflict: task=0.1 other=0 symbol=shared

#include <tine/tine.h>

#include <atomic>
#include <cstring>

std::atomic<char> shared;

int main(int, char** argv) {
  auto group = tine::fork_each(2, [](size_t) { shared = 1; });
  group.join_next();
  if (!strcmp(argv[1], "store"))
    shared = 1;
  else
    shared += 1;
  group.join_next();
}
