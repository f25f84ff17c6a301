// Two children both initialise it, and the message says what to do.
//
// conflict: task=0.1 other=0.0
// stderr_like: before the fork

#include <tine/tine.h>

volatile int seed = 3;

int Cached() {
  static const int value = seed * 2;
  return value;
}

int results[2];

int main() {
  tine::parallel_for(2, [](size_t i) { results[i] = Cached(); });
}
