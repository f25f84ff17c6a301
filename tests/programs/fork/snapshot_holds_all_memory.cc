// A child starts with its parent's globals, heap, stack and thread-local variables.

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <vector>

int zeroed, initialised = 1;
thread_local int per_thread = 2;

int main() {
  int local = 5;
  auto small = std::make_unique<int>(6);
  std::vector<int> large(1 << 20, 7);
  zeroed = 3, initialised = 4, per_thread = 8;
  tine::parallel_for(4, [&](size_t i) {
    assert(zeroed == 3 && initialised == 4 && local == 5 && *small == 6 && large[i << 18] == 7 && per_thread == 8);
  });
}
