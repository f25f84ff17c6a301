// The parent stored to the byte, and then two later children did. The last came through a grandchild.
//
// conflict: task=0.0 other=0.2 symbol=shared

#include <tine/tine.h>
#include <unistd.h>

volatile int shared;

int main() {
  auto first = tine::fork([] { shared = 1; });
  shared = 2;
  tine::fork([] { shared = 3; }).join();
  tine::fork([] { tine::fork([] { shared = 3; }).join(); }).join();
  first.join();
}
