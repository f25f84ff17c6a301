// Siblings and their parent write adjacent bytes and fields, padding and all.

#include <tine/tine.h>

#include <cassert>

struct [[gnu::packed]] Mixed {
  char a;
  short b;
  int c;
  long double d;
  char e;
};
char bytes[65];
Mixed mixed;

int main() {
  auto group = tine::fork_each(64, [](size_t i) {
    bytes[i + 1] = i + 1;
    if (i == 0) mixed.a = 1;
    if (i == 1) mixed.b = 2;
    if (i == 2) mixed.c = 3;
    if (i == 3) mixed.d = 4;
  });
  bytes[0] = 0;
  mixed.e = 5;
  assert(group.join_all().empty());
  for (int i = 0; i < 65; ++i) assert(bytes[i] == i);
  assert(mixed.a == 1 && mixed.b == 2 && mixed.c == 3 && mixed.d == 4 && mixed.e == 5);
}
