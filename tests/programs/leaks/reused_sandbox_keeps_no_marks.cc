// An earlier child's stores leave no marks for a later one, which would look like a conflict.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>

volatile char cells[4096];

int main() {
  for (int round = 0; round < 3; ++round) {
    auto group = tine::fork_each(64, [](size_t i) {
      if (i % 2) cells[i] = cells[i] + 1;
      if (i % 2) return;
      for (auto& cell : cells) cell = 0;
      abort();
    });
    assert(group.join_all().size() == 32);
  }
  assert(cells[63] == 3);
}
