// The root reads its stdin on both sides of a fork.
//
// logged: yes
// stdin: 12 30\nrest
// stdout: 42 rest

#include <tine/tine.h>

#include <cassert>
#include <cstdio>

int main() {
  int a = 0, b = 0;
  char word[16];
  assert(scanf("%d", &a) == 1);
  tine::parallel_for(2, [](size_t) {});
  assert(scanf("%d %15s", &b, word) == 2 && getchar() == EOF);
  printf("%d %s\n", a + b, word);
}
