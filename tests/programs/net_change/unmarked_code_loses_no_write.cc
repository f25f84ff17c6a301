// Without marks, stores of the value already there are not writes, and 1 and 256 merge into 257.
//
// flags: -fno-tine-marks
// stdout: 257 7 xxx

#include <tine/tine.h>

#include <cstdio>
#include <string>

volatile int merged, same = 7;
std::string text;

int main() {
  tine::parallel_for(2, [](size_t i) {
    merged = i == 0 ? 1 : 256;
    same = 7;
    if (i == 1) text.assign(100000, 'x');
  });
  printf("%d %d %s\n", merged, same, &text[99997]);
}
