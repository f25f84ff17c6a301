// The report has the address, wherever the byte is.
//
// each: heap stack thread_local
// conflict: task=0.1 other=0.0 address=stdout
// stdout_like: 0x[0-9a-f]+\n

#include <tine/tine.h>

#include <cstdio>
#include <cstring>

thread_local int per_thread;

int main(int, char** argv) {
  int local[4] = {};
  int* place = !strcmp(argv[1], "heap") ? new int[4] + 2 : !strcmp(argv[1], "stack") ? local + 2 : &per_thread;
  printf("%p\n", place);
  tine::parallel_for(2, [=](size_t) { *place = 0; });
}
