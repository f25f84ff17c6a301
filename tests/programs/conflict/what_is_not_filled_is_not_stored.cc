// A read that finds nothing stores nothing, nor does a barrier, and a line's store ends at its terminator.

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cstring>
#include <sstream>

int number = 7, count;
char lines[4][3], parts[4][3];

int main() {
  tine::parallel_for(4, [](size_t i) {
    std::istringstream("  ") >> number;
    asm volatile("" : "+m"(number));
    asm volatile("lock incl %0; lock decl %0" : "+m"(count));
    std::printf("%.0s", "%n");
    std::istringstream(i % 2 == 0 ? "ab\ncd" : "abcd").getline(lines[i], i % 2 == 0 ? 30 : 3);
    char text[] = "a\nb";
    FILE* file = fmemopen(text, 3, "r");
    assert(std::fgets(parts[i], 30, file) == parts[i] && std::fgetc(file) == 'b' && !std::fgets(lines[0], 30, file));
  });
  for (int i = 0; i < 4; ++i) assert(!std::strcmp(lines[i], "ab") && !std::strcmp(parts[i], "a\n"));
  assert(number == 7);
}
