// A group's closure that is called as const may still change what it owns. That is freed once.

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <string>
#include <vector>

struct Table {
  int At(size_t n) const {
    while (memo.size() <= n) memo.push_back(memo.back() + 1);
    return memo[n];
  }
  mutable std::vector<int> memo{1};
};

struct Counter {
  mutable int calls = 0;
};

int out[4];

int main() {
  const auto shared = std::make_shared<int>(1);
  tine::parallel_for(4, [shared, table = Table()](size_t i) { out[i] = table.At(i == 2 ? 50 : 0); });
  assert(out[2] == 51 && shared.use_count() == 1);

  tine::parallel_for(4, [shared, counter = Counter()](size_t i) { out[i] = i == 2 ? ++counter.calls : counter.calls; });
  assert(out[2] == 1 && out[3] == 0 && shared.use_count() == 1);

  // One that cannot be copied, changed by a grandchild.
  tine::parallel_for(4, [shared, owned = std::make_unique<int>(1)](size_t i) mutable {
    if (i == 1) tine::fork([&] { owned = std::make_unique<int>(2); }).join();
    out[i] = *owned;
  });
  assert(out[1] == 2 && out[2] == 1 && shared.use_count() == 1);

  tine::parallel_for(2, [a = Table(), b = Table()](size_t i) { out[i] = (i == 0 ? a : b).At(20); });
  assert(out[0] == 21 && out[1] == 21);
}
