// Writes outside the named places are dropped and cannot conflict. A place is an object or a range's elements.

#include <tine/tine.h>

#include <array>
#include <cassert>
#include <span>
#include <vector>

struct Pair {
  int a, b;
};
int global, dropped;
Pair pair;

int main() {
  std::vector<int> vector(4);
  std::array<char, 4> array = {};
  int plain[4] = {}, local = 0;
  auto group = tine::fork_each(4,
                               [&](size_t i) {
                                 dropped = local = pair.a = 9;
                                 vector[i] = array[i] = plain[i] = i + 1;
                                 if (i == 0) global = pair.b = 5;
                               },
                               {.keep = tine::only(global, pair.b, vector, array, std::span(plain + 1, 2))});
  dropped = 1;
  assert(group.join_all().empty());
  assert(dropped == 1 && local == 0 && pair.a == 0 && pair.b == 5 && global == 5 && vector[3] == 4 && array[0] == 1);
  assert(plain[0] == 0 && plain[1] == 2 && plain[2] == 3 && plain[3] == 0);
}
