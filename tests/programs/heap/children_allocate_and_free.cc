// The contract's own example, over memory that the parent and earlier children allocated.

#include <tine/tine.h>

#include <cassert>
#include <string>
#include <vector>

int main() {
  std::vector<std::string> names(50, std::string(40, '?'));
  for (size_t round = 1; round <= 4; ++round) {
    tine::parallel_for(50, [&](size_t i) { names[i] = std::string(100 * round + i, 'a' + i % 26); });
    const std::vector<std::string> reuses_freed_memory(100, std::string(100 * round, '!'));
    for (size_t i = 0; i < 50; ++i) assert(names[i] == std::string(100 * round + i, 'a' + i % 26));
  }
}
