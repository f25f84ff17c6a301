// The parent's free after the fork is a write too.
//
// each: 40 1000000
// conflict: task=0.0 other=0 address=stdout
// stdout_like: 0x[0-9a-f]+\n

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

int main(int, char** argv) {
  void* block = calloc(atoi(argv[1]), 1);
  printf("%p\n", block);
  auto task = tine::fork([=] { free(block); });
  free(block);
  task.join();
}
