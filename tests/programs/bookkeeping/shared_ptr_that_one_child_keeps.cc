// A count that one child changes for good is merged, while its siblings only borrow.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <memory>
#include <string>

std::shared_ptr<std::string> shared = std::make_shared<std::string>(100, 'x'), kept;

int main() {
  tine::parallel_for(4, [](size_t i) {
    auto copy = shared;
    if (i == 2) kept = copy;
  });
  assert(shared.use_count() == 2);
  const std::weak_ptr<std::string> watcher = shared;
  tine::fork([] { shared.reset(), kept.reset(); }).join();
  assert(watcher.expired());
}
