// What the parent allocates or frees between a fork and its join never collides with what the children allocate.

#include <tine/tine.h>

#include <cassert>
#include <vector>

int main() {
  std::vector<std::vector<int>> holes(200, std::vector<int>(25));
  for (size_t i = 0; i < 200; i += 2) holes[i] = std::vector<int>();
  std::vector<std::vector<int>> made(40);
  auto group = tine::fork_each(20, [&](size_t i) { made[i].assign(25, i); });
  for (int i = 20; i < 40; ++i) {
    made[i].assign(25, i);
    holes.pop_back();
    group.join_next();
  }
  for (int i = 0; i < 40; ++i) assert(made[i] == std::vector<int>(25, i));
}
