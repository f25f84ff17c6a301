// Addresses, uninitialised and freed blocks, and the bytes beyond a block's ends are the same on every run.
//
// stdout_like: (?s).+

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "probe.h"

constexpr size_t kSizes[] = {16, 100, 5000, 70000, 1 << 20};

char* ShowAndLitter(size_t size, int value) {
  char* volatile block = static_cast<char*>(malloc(size));
  printf("%p ", block);
  Show(block, size + 64);
  memset(block, value, size);
  free(block);
  Show(block, size);
  return block;
}

int main() {
  char* dangling[15];
  for (int round = 0; round < 3; ++round) {
    (void)tine::fork([] { ShowAndLitter(5000, 0xEE); });
    const tine::Keep keep = round == 1 ? tine::only(dangling) : tine::everything();
    tine::parallel_for(15, [&](size_t i) { dangling[i] = ShowAndLitter(kSizes[i % 5], i + 1); }, {.keep = keep});
    for (char* pointer : dangling) Show(pointer, 16);
    for (size_t size : kSizes) ShowAndLitter(size, 0xAA);
  }
}
