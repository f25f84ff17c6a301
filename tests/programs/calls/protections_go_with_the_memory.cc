// A child inherits its parent's page protections, and its join brings those that it set on memory that is kept. A
// sibling has none of them, and a join writes through any.

#include <sys/mman.h>
#include <tine/tine.h>

#include <cassert>
#include <cstdlib>

constexpr size_t kPage = 4096;
constexpr int kOpen = PROT_READ | PROT_WRITE;

char* Map(size_t pages) {
  return static_cast<char*>(mmap(nullptr, pages * kPage, kOpen, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

bool Faults(char* at, bool write = true) {
  const auto touch = [=](size_t) {
    volatile char* byte = at;
    if (*byte == 0 || write) *(write ? byte : static_cast<char*>(malloc(1))) = 1;
  };
  return !tine::fork_each(1, touch, {.keep = tine::only()}).join_all().empty();
}

int main() {
  char* pages = Map(32);
  pages[0] = 1;
  mprotect(pages + kPage, kPage, PROT_NONE);
  mprotect(pages + 2 * kPage, kPage, PROT_READ);
  assert(!Faults(pages) && Faults(pages + kPage, false) && Faults(pages + 2 * kPage) &&
         !Faults(pages + 2 * kPage, false));

  const auto close_own_page = [=](size_t i) {
    for (size_t page = 8; page < 32; ++page) pages[page * kPage] = 1;
    mprotect(pages + (8 + i) * kPage, kPage, PROT_NONE);
  };
  assert(tine::fork_each(24, close_own_page, {.keep = tine::only()}).join_all().empty() && !Faults(pages + 8 * kPage));

  char* childs = tine::fork([=] {
                   mprotect(pages + kPage, kPage, kOpen);
                   pages[kPage] = 5;
                   return tine::fork([] {
                            char* stack = Map(4);
                            mprotect(stack, kPage, PROT_NONE);
                            return stack;
                          })
                       .join();
                 }).join();
  assert(pages[kPage] == 5 && Faults(childs) && !Faults(childs + kPage));

  auto writer = tine::fork([=] { pages[3 * kPage] = 6; });
  mprotect(pages + 3 * kPage, kPage, PROT_READ);
  writer.join();
  assert(pages[3 * kPage] == 6 && Faults(pages + 3 * kPage));

  tine::fork([=] { munmap(childs, 4 * kPage); }).join();
  for (int i = 0; i < 8; ++i) assert(!Faults(Map(4)));
}
