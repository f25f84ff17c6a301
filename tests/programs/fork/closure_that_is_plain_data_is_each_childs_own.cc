// Every child of a group gets the closure as it was at the fork, and may change it without a conflict.

#include <tine/tine.h>

#include <cassert>

int seen[8];

int main() {
  auto closure = [calls = 0](size_t i) mutable { return seen[i] = ++calls; };
  tine::parallel_for(8, closure);
  for (int calls : seen) assert(calls == 1);
  assert(closure(0) == 1);
}
