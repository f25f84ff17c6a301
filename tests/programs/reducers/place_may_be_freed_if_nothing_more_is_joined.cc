// Destructors may free a reducer's place before they abandon the group.

#include <tine/tine.h>

#include <vector>

int main() {
  tine::Group never_joined;
  std::vector<long> bins(4);
  never_joined = tine::fork_each(4, [&](size_t i) { ++bins[i]; }, {.reduce = {tine::sum(bins)}});
}
