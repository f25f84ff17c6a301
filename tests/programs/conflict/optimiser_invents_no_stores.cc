// A store that the program's path does not reach is not a write, however the loop around it is optimised.
//
// flags: -O3

#include <tine/tine.h>

#include <cassert>

int found = -1, hits;
int haystack[4][100];

int main() {
  haystack[2][50] = 1;
  tine::parallel_for(4, [](size_t row) {
    for (int i = 0; i < 100; ++i)
      if (haystack[row][i]) found = i, ++hits;
  });
  assert(found == 50 && hits == 1);
}
