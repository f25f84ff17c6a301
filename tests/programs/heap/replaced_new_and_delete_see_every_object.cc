// Each default operator new and delete ends in the one that the standard says, so replacing those sees every object.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>
#include <new>

long live, live_aligned;

void* operator new(size_t size) { return ++live, malloc(size); }
void operator delete(void* object) noexcept { live -= object != nullptr, free(object); }
void* operator new(size_t size, std::align_val_t to) { return ++live_aligned, aligned_alloc(size_t(to), size); }
void operator delete(void* object, std::align_val_t) noexcept { live_aligned -= object != nullptr, free(object); }

template <class... Alignment>
void UseEveryForm(long& count, size_t size, Alignment... to) {
  const long before = count;
  void* const single[] =
      {operator new(size, to...), operator new(size, to...), operator new(size, to..., std::nothrow)};
  void* const array[] =
      {operator new[](size, to...), operator new[](size, to...), operator new[](size, to..., std::nothrow)};
  assert(count == before + 6);
  operator delete(single[0], to...);
  operator delete(single[1], size, to...);
  operator delete(single[2], to..., std::nothrow);
  operator delete[](array[0], to...);
  operator delete[](array[1], size, to...);
  operator delete[](array[2], to..., std::nothrow);
  assert(count == before);
}

void UseEverySize() {
  for (const size_t size : {64, 8192, 131072, 1 << 20}) {
    UseEveryForm(live, size);
    UseEveryForm(live_aligned, size, std::align_val_t{64});
  }
}

int main() {
  UseEverySize();
  tine::fork(UseEverySize).join();
}
