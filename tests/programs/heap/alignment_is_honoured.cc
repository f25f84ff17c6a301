// Aligned allocations are aligned in children too, and their parent can free them.

#include <tine/tine.h>

#include <cassert>
#include <cstdint>
#include <cstdlib>

int main() {
  void* blocks[22];
  tine::parallel_for(22, [&](size_t i) { blocks[i] = aligned_alloc(size_t{8} << i, size_t{8} << i); });
  for (size_t i = 0; i < 22; ++i) {
    assert(blocks[i] && reinterpret_cast<uintptr_t>(blocks[i]) % (size_t{8} << i) == 0);
    free(blocks[i]);
  }
}
