// Pages that have been unmapped may be malloc's, so MAP_FIXED there fails the task. It works on any that are still
// mapped, whichever task mapped them.
//
// each: whole part by_child past_the_end
// failure: MAP_FIXED at an address that mmap did not give, or that has been unmapped
// stdout: sound so far

#include <sys/mman.h>
#include <tine/tine.h>

#include <cstdio>
#include <string>

constexpr size_t kBytes = 1 << 16;

char* Map(char* at, size_t size_bytes) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | (at == nullptr ? 0 : MAP_FIXED);
  return static_cast<char*>(mmap(at, size_bytes, PROT_READ | PROT_WRITE, flags, -1, 0));
}

int main(int, char** argv) {
  const std::string how = argv[1];
  char* pages = tine::fork([] { return tine::fork([] { return Map(nullptr, 2 * kBytes); }).join(); }).join();
  tine::fork([=] { munmap(pages, 2 * kBytes); }, {.keep = tine::only()}).join();
  Map(pages + kBytes, kBytes);
  puts("sound so far");
  if (how == "whole") munmap(pages, 2 * kBytes);
  if (how == "part") munmap(pages + kBytes, kBytes);
  if (how == "by_child") tine::fork([=] { tine::fork([=] { munmap(pages, 2 * kBytes); }).join(); }).join();
  Map(pages + kBytes, how == "past_the_end" ? 2 * kBytes : kBytes);
}
