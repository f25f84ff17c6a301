// Address space is not used up by rounds in which every child keeps something.

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <vector>

int main() {
  std::vector<std::unique_ptr<size_t>> kept(300 * 4);
  for (size_t round = 0; round < 300; ++round) {
    tine::parallel_for(4, [&](size_t i) { kept[round * 4 + i] = std::make_unique<size_t>(round * 4 + i); });
  }
  for (size_t i = 0; i < kept.size(); ++i) assert(*kept[i] == i);
}
