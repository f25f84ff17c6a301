// A join brings the child's writes, and not before.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <memory>

int global;
thread_local int per_thread;

int main() {
  int local = 0;
  auto heap = std::make_unique<int>(0);
  auto task = tine::fork([&] { global = 1, local = 2, *heap = 3, per_thread = 4; });
  assert(global == 0 && local == 0 && *heap == 0 && per_thread == 0);
  task.join();
  assert(global == 1 && local == 2 && *heap == 3 && per_thread == 4);
}
