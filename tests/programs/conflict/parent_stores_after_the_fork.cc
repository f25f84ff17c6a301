// The parent's store conflicts, even of the value already there, and even if other forks and joins came since.
//
// conflict: task=0.0 other=0 symbol=table+12
// steps: 0.1 0.2 0.0

#include <tine/tine.h>
#include <unistd.h>

volatile int table[8];

int main() {
  auto task = tine::fork([] { table[3] = 1; });
  tine::fork([] {}).join();
  table[3] = 0;
  tine::fork([] {}).join();
  task.join();
}
