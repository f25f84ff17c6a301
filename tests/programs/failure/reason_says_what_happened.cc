// A reason has the exception's what(), the failed assertion, or the kind of fault.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <cstring>
#include <new>
#include <stdexcept>

volatile int zero;

int Recurse(int depth) {
  volatile char frame[100] = {};
  return Recurse(depth + 1) + frame[depth % 100];
}

void Expect(const char* words, void (*body)()) {
  try {
    tine::fork(body, {.max_ticks = 10000000}).join();
  } catch (const tine::TaskFailed& failed) {
    if (strstr(failed.what(), words)) return;
    throw;
  }
  abort();
}

int main() {
  Expect("bus timeout", [] { throw std::out_of_range("bus timeout"); });
  Expect("bad_alloc", [] { throw std::bad_alloc(); });
  Expect("zero == 1", [] { assert(zero == 1); });
  Expect("abort", [] { abort(); });
  Expect("37", [] { exit(37); });
  Expect("zero", [] { zero = 5 / zero; });
  Expect("stack overflow", [] { zero = Recurse(0); });
  Expect("ticks", [] {
    while (zero == 0) {
    }
  });
}
