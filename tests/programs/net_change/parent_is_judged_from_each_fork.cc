// The parent's change is undone as seen from the first fork, but is a change as seen from the second.
//
// conflict: task=0.1 other=0 symbol=counter

#include <tine/tine.h>
#include <unistd.h>

#include <atomic>

std::atomic<char> counter;

int main() {
  auto first = tine::fork([] { counter += 0; });
  counter += 1;
  auto second = tine::fork([] { counter = 9; });
  counter -= 1;
  first.join();
  second.join();
}
