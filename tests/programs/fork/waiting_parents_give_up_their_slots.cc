// A tree with far more waiting parents than slots still finishes.
//
// stdout: 55

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int Fibonacci(int n) {
  if (n < 2) return n;
  auto a = tine::fork([=] { return Fibonacci(n - 1); });
  auto b = tine::fork([=] { return Fibonacci(n - 2); });
  return a.join() + b.join();
}

int main() { printf("%d\n", Fibonacci(10)); }
