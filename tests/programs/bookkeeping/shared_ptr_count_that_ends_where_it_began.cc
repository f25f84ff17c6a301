// Children and their parent copy one shared_ptr and let the copies go.

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <vector>

std::shared_ptr<int> shared = std::make_shared<int>(7);

[[gnu::noinline]] void Borrow(size_t) {
  const std::vector<std::shared_ptr<int>> copies(3, shared);
  const std::weak_ptr<int> weak = shared;
  assert(shared.use_count() == 4);
  assert(*weak.lock() == 7);
}

int main() {
  auto group = tine::fork_each(8, Borrow);
  Borrow(0);
  assert(group.join_all().empty() && shared.use_count() == 1);
}
