// A request that cannot be met throws, or gives null, in the root and in a child. The task goes on.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <new>

bool IsNull(void* block) {
  void* volatile unknown = block;
  return unknown == nullptr;
}

void AskTooMuch() {
  for (volatile size_t size : {size_t{1} << 46, size_t{1} << 62, ~size_t{0} - 100}) {
    assert(IsNull(malloc(size)) && IsNull(calloc(size, size)));
    try {
      IsNull(operator new(size));
      abort();
    } catch (const std::bad_alloc&) {
    }
  }
  assert(!IsNull(malloc(100)));
}

int main() {
  AskTooMuch();
  tine::fork(AskTooMuch).join();
}
