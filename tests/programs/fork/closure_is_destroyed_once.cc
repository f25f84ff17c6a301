// Whether its children end well, fail or are never joined, a closure lets go of what it captured.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <memory>

int main() {
  const auto shared = std::make_shared<int>(1);
  tine::fork([shared] { return *shared; }).join();
  tine::fork([shared]() mutable { return *shared; }).join();
  tine::parallel_for(3, [shared](size_t) {});
  assert(tine::fork_each(3, [shared](size_t) { abort(); }).join_all().size() == 3);
  (void)tine::fork([shared] {});
  auto first = tine::fork([shared] {});
  auto second = tine::fork([shared] {});
  first.join();
  second.join();
  assert(shared.use_count() == 1);
}
