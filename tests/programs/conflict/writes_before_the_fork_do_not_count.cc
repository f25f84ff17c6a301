// Only what was written or merged since that child's own fork counts, whichever older children are outstanding.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>

volatile int shared;

int main() {
  auto older = tine::fork([] { return int{shared}; });
  for (int i = 0; i < 5; ++i) {
    shared = shared + 1;
    tine::fork([] { shared = shared + 10; }).join();
  }
  assert(older.join() == 0 && shared == 55);
}
