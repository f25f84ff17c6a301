// heap_bytes counts what sbrk gives, in the task and in those that it joins, and no page that has been unmapped.

#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <array>
#include <cassert>

namespace {

constexpr size_t kMiB = 1 << 20, kPage = 4096;

char* Map(size_t size_bytes) {
  return static_cast<char*>(mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

void Capped() {
  std::array<char*, 40> arenas{};
  for (char*& arena : arenas) {
    arena = Map(kMiB);
    assert(arena != MAP_FAILED);
    munmap(arena + (kMiB / 2), kMiB / 2);
    tine::fork([=] { munmap(arena + kPage, (kMiB / 2) - kPage); }).join();
  }
  for (char* arena : arenas) munmap(arena, kPage);
  assert(Map(9 * kMiB) == MAP_FAILED && munmap(Map(7 * kMiB), 7 * kMiB) == 0);

  tine::fork([] { assert(sbrk(5 * kMiB) != MAP_FAILED); }).join();
  assert(sbrk(5 * kMiB) == MAP_FAILED);
}

}  // namespace

int main() { tine::fork(Capped, {.heap_bytes = 8 * kMiB}).join(); }
