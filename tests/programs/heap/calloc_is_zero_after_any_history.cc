// Memory that was filled and freed by the parent, a child or a grandchild comes back from calloc as zeros.

#include <tine/tine.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <cstdlib>
#include <cstring>
#include <span>

constexpr size_t kSizes[] = {24, 1000, 40000, 65536, 300000, 3 << 20};

void* Filled(size_t size) {
  void* volatile block = malloc(size);
  return memset(block, 0xAB, size);
}

void CheckCalloc() {
  for (size_t size : kSizes) {
    for (int i = 0; i < 3; ++i) {
      char* volatile block = static_cast<char*>(calloc(size, 1));
      assert(std::ranges::count(std::span(block, size), 0) == ptrdiff_t(size));
    }
  }
}

int main() {
  for (size_t size : kSizes) {
    void* inherited = Filled(size);
    void* volatile kept = tine::fork([=] {
                            void* volatile own = Filled(size);
                            void* result = tine::fork([=] {
                                             free(own);
                                             free(inherited);
                                             return Filled(size);
                                           }).join();
                            CheckCalloc();
                            return result;
                          }).join();
    free(kept);
    tine::fork(CheckCalloc).join();
  }
  CheckCalloc();
}
