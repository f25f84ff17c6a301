// Pages that a task unmaps, cuts off, drops or leaves above the break are written, like a freed block. The rest are not.
//
// each: unmapped shrunk dropped break
// conflict: task=0.3 other=0.2 address=stdout
// stdout_like: 0x[0-9a-f]+\n
// stderr_like: task 0.3 freed or moved the block of 4096 bytes

#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <string>

constexpr size_t kPage = 4096;

int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "break") sbrk(-reinterpret_cast<std::uintptr_t>(sbrk(0)) % kPage);
  char* const pages = static_cast<char*>(
      how == "break" ? sbrk(4 * kPage)
                     : mmap(nullptr, 4 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const auto race = [&](size_t last_page, char* byte) {
    tine::parallel_for(2, [&](size_t i) {
      char* const page = pages + last_page * kPage;
      if (i == 0) return void(*byte = 1);
      if (how == "unmapped") munmap(page, kPage);
      if (how == "shrunk") mremap(pages, (last_page + 1) * kPage, last_page * kPage, 0);
      if (how == "dropped") madvise(page, kPage, MADV_DONTNEED);
      if (how == "break") brk(page);
    });
  };
  race(3, pages + 3 * kPage - 1);
  printf("%p\n", pages + 2 * kPage + 100);
  race(2, pages + 2 * kPage + 100);
}
