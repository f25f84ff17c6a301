// A leak checker that wraps free sees large objects too.
//
// flags: -Wl,--wrap=free

#include <cassert>
#include <cstddef>
#include <new>

void* volatile last_freed;

extern "C" void __real_free(void* object);
extern "C" void __wrap_free(void* object) {
  last_freed = object;
  __real_free(object);
}

int main() {
  void* volatile object = operator new(1 << 20);
  operator delete(object, size_t{1} << 20);
  assert(last_freed == object);
}
