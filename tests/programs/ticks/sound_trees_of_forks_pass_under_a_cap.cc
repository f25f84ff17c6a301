// The cap is on each task's own ticks. A tree that ends is no hang.

#include <tine/tine.h>

#include <cassert>

int Fibonacci(int n) {
  if (n < 2) return n;
  auto first = tine::fork([=] { return Fibonacci(n - 1); });
  auto second = tine::fork([=] { return Fibonacci(n - 2); });
  return first.join() + second.join();
}

int main() {
  assert(tine::fork([] { return Fibonacci(12); }, {.max_ticks = 1000}).join() == 144);
}
