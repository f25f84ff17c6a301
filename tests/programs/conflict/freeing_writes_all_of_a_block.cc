// Freeing a block that another task can see conflicts with a store to any byte of it, or with another free.
//
// each: 48-0 48-1 48-47 48-free 9000-8999 1048576-0 1048576-500000 1048576-1048575 1048576-free
// conflict: task=0.1 other=0.0 address=stdout
// stdout_like: 0x[0-9a-f]+\n
// stderr_like: (task 0.1|both) freed or moved the block of (48|9000|1048576) bytes at 0x

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

int main(int, char** argv) {
  char* const block = static_cast<char*>(calloc(atoi(argv[1]), 1));
  char* const byte = block + atoi(strchr(argv[1], '-') + 1);
  printf("%p\n", byte);
  tine::parallel_for(2, [=](size_t i) {
    if (i == 1 || strstr(argv[1], "free"))
      free(block);
    else
      *byte = 0;
  });
}
