// A buffer given to setvbuf is stdio's bookkeeping, wherever it lies.
//
// stdout: before 0 1 end

#include <tine/tine.h>

#include <cstdio>

char buffer[4096];

int main() {
  setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
  printf("before ");
  tine::parallel_for(2, [](size_t i) { printf("%zu ", i); });
  puts("end");
}
