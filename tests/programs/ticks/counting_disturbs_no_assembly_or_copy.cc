// A loop in assembly keeps its flags and registers, and a string that is appended to itself has an end.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>
#include <cstring>

int main() {
  unsigned long sum[3] = {~0UL, ~0UL, 5}, index = 0, left = 3;
  const auto before = tine::ticks();
  asm volatile("stc; 1: adcq $0, (%2,%0,8); incq %0; decq %1; jnz 1b" : "+r"(index), "+c"(left) : "r"(sum) : "memory");
  assert(sum[0] == 0 && sum[1] == 0 && sum[2] == 6 && tine::ticks() >= before + 3);

  tine::fork(
      [] {
        char* line = static_cast<char*>(std::calloc(4096, 1));
        std::memset(line, '-', 300);
        char* volatile suffix = line;
        assert(std::strlen(std::strcat(line, suffix)) == 600);
      },
      {.max_ticks = 1000})
      .join();
}
