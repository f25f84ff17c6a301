// Each child has its own copy of a copyable closure that is mutable or a std::function. So all may walk its pointers and
// fill its caches, and each copy is destroyed once.

#include <tine/tine.h>

#include <cassert>
#include <functional>
#include <list>
#include <memory>
#include <utility>
#include <vector>

int out[4];

struct Table {
  int At(size_t n) const {
    while (memo.size() <= n) memo.push_back(memo.back() + 1);
    return memo[n];
  }
  mutable std::vector<int> memo{0};
};

void Check(auto closure) {
  tine::parallel_for(4, std::move(closure));
  for (int i = 0; i < 4; ++i) assert(std::exchange(out[i], -1) == i);
}

int main() {
  const auto token = std::make_shared<int>();
  const std::list<int> numbers = {0, 1, 2, 3};
  Check([token, at = numbers.begin()](size_t i) mutable { std::advance(at, i), out[i] = *at; });
  Check([token, table = Table()](size_t i) mutable { out[i] = table.At(i); });
  Check(std::function<void(size_t)>([token, table = Table()](size_t i) { out[i] = table.At(i); }));
  assert(token.use_count() == 1);
}
