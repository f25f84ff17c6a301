// A grandchild's store of the value already there still counts as its parent's.
//
// conflict: task=0.1 other=0.0 symbol=shared
// steps: 0.0.0 0.0 0.1.0 0.1

#include <tine/tine.h>
#include <unistd.h>

volatile int shared;

int main() {
  tine::parallel_for(2, [](size_t) { tine::fork([] { shared = 0; }).join(); });
}
