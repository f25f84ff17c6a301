// A live file is read by offset, in any task. A read past its end is short.
//
// logged: yes
// live: feed=0123456789
// stdout: 0123|4567|89||

#include <tine/tine.h>

#include <cassert>
#include <cstdio>

int main() {
  tine::parallel_for(4, [](size_t i) {
    for (std::byte byte : tine::io::read("feed", 4 * i, 4)) putchar(char(byte));
    putchar('|');
  });
  puts("");
  assert(tine::fork_each(1, [](size_t) { tine::io::read("missing", 0, 1); }).join_all().size() == 1);
}
