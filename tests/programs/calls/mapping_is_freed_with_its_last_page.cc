// munmap works on any part of a mapping, whatever its protection. The memory is reused once no page of it is mapped,
// and no sooner.

#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdint>
#include <cstring>

constexpr size_t kBytes = 1 << 20;
constexpr int kOpen = PROT_READ | PROT_WRITE, kZeros = MAP_PRIVATE | MAP_ANONYMOUS;

char* Map(char* at, size_t size_bytes, int protection, int flags, int file = -1) {
  void* pages = mmap(at, size_bytes, protection, flags, file, 0);
  assert(pages != MAP_FAILED);
  return static_cast<char*>(pages);
}

// As allocators get an aligned arena.
void ReserveAndTrim() {
  for (int i = 0; i < 20; ++i) {
    char* reserved = Map(nullptr, 2 * kBytes, PROT_NONE, kZeros);
    char* arena = reserved + (kBytes - reinterpret_cast<std::uintptr_t>(reserved) % kBytes);
    munmap(reserved, arena - reserved);
    munmap(arena + kBytes, reserved + kBytes - arena);
    mprotect(arena, kBytes, kOpen);
    arena[kBytes - 1] = 1;
    munmap(arena, kBytes);
  }
}

// As a loader puts zeros after a file's data.
void UnmapBesideFixedPages() {
  const int file = open("/tmp/data", O_RDWR | O_CREAT, 0644);
  ftruncate(file, 2 * kBytes);
  char* pages = Map(nullptr, 2 * kBytes, kOpen, MAP_PRIVATE, file);
  Map(pages + kBytes, kBytes, kOpen, kZeros | MAP_FIXED)[0] = 1;
  munmap(pages, kBytes);
  std::memset(Map(nullptr, 2 * kBytes, kOpen, kZeros), 2, 2 * kBytes);
  assert(pages[kBytes] == 1);
}

int main() {
  tine::fork(ReserveAndTrim, {.heap_bytes = 5 * kBytes}).join();
  UnmapBesideFixedPages();
}
