// Each child of a group has its own copy of the closure, with all that the closure owns.

#include <tine/tine.h>

#include <cassert>
#include <vector>

int results[4];

int main() {
  tine::parallel_for(4, [scratch = std::vector<int>(10, 1)](size_t i) mutable {
    scratch[0] += i;
    scratch.resize(1000);
    results[i] = scratch[0];
  });
  assert(results[0] == 1 && results[3] == 4);
}
