// A child never sees a later write of its parent or of a sibling, even one that was joined before the child started.

#include <tine/tine.h>

#include <cassert>

volatile int by_parent, by_sibling[200];

int main() {
  volatile int local = 0;
  auto group = tine::fork_each(200, [&](size_t i) {
    assert(by_parent == 0 && local == 0);
    for (int seen : by_sibling) assert(seen == 0);
    by_sibling[i] = 1;
  });
  for (size_t i = 0; i < group.size(); ++i) {
    by_parent = 1;
    local = 1;
    group.join_next();
    assert(by_sibling[i] == 1 && (i == 199 || by_sibling[i + 1] == 0));
  }
}
