// Freeing an inherited block conflicts with another free, or a store to its first byte.
//
// each: small-free small-store large-free large-store
// conflict: task=0.1 other=0.0 address=stdout
// stdout_like: 0x[0-9a-f]+\n

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

int main(int, char** argv) {
  char* block = static_cast<char*>(calloc(strstr(argv[1], "small") ? 40 : 1 << 20, 1));
  printf("%p\n", block);
  tine::parallel_for(2, [=](size_t i) {
    if (i == 1 || strstr(argv[1], "free"))
      free(block);
    else
      *block = 1;
  });
}
