// Thousands of guard pages hold, and the pages beside them work, however often their blocks leave the window.
//
// failure: protected page

#include <sys/mman.h>

#include <cassert>
#include <cstddef>
#include <initializer_list>

int main() {
  constexpr size_t kPage = 4096, kStack = 3 * kPage, kStacks = 10000;
  char* all =
      static_cast<char*>(mmap(nullptr, kStacks * kStack, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  volatile char* bytes = all;
  for (size_t i = 0; i < kStacks; ++i) assert(mprotect(all + i * kStack, kPage, PROT_NONE) == 0);
  for (char round = 0; round < 2; ++round) {
    for (size_t i = 0; i < kStacks; ++i) {
      for (const size_t at : {i * kStack + kPage, i * kStack + kStack - 1}) {
        assert(bytes[at] == round);
        bytes[at] = static_cast<char>(round + 1);
      }
    }
  }
  return bytes[(kStacks - 2) * kStack];
}
