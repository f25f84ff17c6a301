// A count that a descendant raises and its ancestor lowers has not changed, at any depth and however it was joined.

#include <tine/tine.h>

#include <atomic>
#include <cassert>
#include <memory>

std::shared_ptr<int> config = std::make_shared<int>(7);
std::atomic<char> counts[500];

std::shared_ptr<int> Fetch(int depth) {
  return depth == 0 ? config : tine::fork([=] { return Fetch(depth - 1); }).join();
}

int main() {
  int out[4];
  tine::parallel_for(4, [&](size_t i) { out[i] = *Fetch(1 + i); });
  assert(out[0] == 7 && out[3] == 7 && config.use_count() == 1);

  tine::parallel_for(2, [](size_t i) {
    tine::parallel_for(std::size(counts), [](size_t j) { ++counts[j]; });
    for (size_t j = 0; j < std::size(counts); ++j) counts[j] -= j != i;
  });
  assert(counts[0] == 1 && counts[1] == 1 && counts[2] == 0);
}
