// Every task can use nearly 8 MiB of stack, however deep its parent's is, and no more. A huge frame cannot jump out.

#include <tine/tine.h>

#include <cassert>

[[gnu::noinline]] void WithStack(size_t bytes, void (*then)()) {
  volatile char* frame = static_cast<char*>(__builtin_alloca(bytes));
  frame[0] = 1;
  then();
  frame[0] = 2;
}

bool Fits(size_t bytes) {
  return tine::fork_each(1, [=](size_t) { WithStack(bytes, [] {}); }).join_all().empty();
}

int main() {
  WithStack(7900 << 10, [] { assert(Fits(7900 << 10) && !Fits(8200 << 10) && !Fits(100 << 20) && !Fits(1025 << 20)); });
}
