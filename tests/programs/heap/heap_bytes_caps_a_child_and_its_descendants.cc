// The cap is on each child, counts its descendants, does not count what was inherited, and cannot be raised below.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <new>

constexpr size_t kMiB = 1 << 20;

bool CanKeep(size_t size) {
  try {
    void* volatile block = operator new(size);
    return block != nullptr;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

int main() {
  assert(CanKeep(100 * kMiB));
  const tine::ForkOptions capped = {.heap_bytes = 16 * kMiB};
  tine::parallel_for(
      3, [](size_t) { assert(!CanKeep(17 * kMiB) && CanKeep(10 * kMiB) && !CanKeep(10 * kMiB)); }, capped);
  tine::fork(
      [] {
        assert(!tine::fork([] { return CanKeep(17 * kMiB); }, {.heap_bytes = 64 * kMiB}).join());
        assert(tine::fork([] { return CanKeep(10 * kMiB); }).join());
        assert(!CanKeep(10 * kMiB));
      },
      capped)
      .join();
  tine::fork(
      [] {
        for (int i = 0; i < 100; ++i) {
          void* volatile block = operator new(10 * kMiB);
          operator delete(block);
        }
        size_t small_bytes = 0;
        while (CanKeep(1000)) small_bytes += 1000;
        assert(8 * kMiB < small_bytes && small_bytes <= 16 * kMiB);
      },
      capped)
      .join();
  assert(!tine::fork([] { return CanKeep(17 * kMiB); }, {.keep = tine::only(), .heap_bytes = 16 * kMiB}).join());
  assert(tine::fork([] { return CanKeep(100) && !CanKeep(8192); }, {.heap_bytes = 4096}).join());
  tine::fork(
      [] {
        tine::parallel_for(3, [](size_t) { assert(CanKeep(4 * kMiB)); });
        bool is_full = false;
        try {
          tine::parallel_for(3, [](size_t) { assert(CanKeep(2 * kMiB)); });  // Each fits, but not all together.
        } catch (const std::bad_alloc&) {
          is_full = true;
        }
        assert(is_full);
      },
      capped)
      .join();
}
