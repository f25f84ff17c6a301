// Children far from the client read clocks and live files, and run out of heap, beside endless unjoined ones.
//
// logged: yes
// live: feed=abcdefgh
// stdout_like: a\d+b\d+c\d+d\d+e\d+f\d+g\d+h\d+

#include <tine/tine.h>

#include <cassert>
#include <cstdio>

#include "dawdle.h"

volatile bool forever = true;

int main() {
  auto endless = tine::fork_each(2, [](size_t) {
    while (forever) {
    }
  });
  char* kept[8];
  auto group = tine::fork_each(1000, [&](size_t i) {
    Dawdle();
    printf("%c%ld", char(tine::io::read("feed", i % 8, 1)[0]), tine::io::now().time_since_epoch().count());
    *(kept[i % 8] = new char[size_t{1} << 35]) = 'x';
  });
  for (int i = 0; i < 8; ++i) group.join_next();
  for (char* block : kept) assert(*block == 'x');
}
