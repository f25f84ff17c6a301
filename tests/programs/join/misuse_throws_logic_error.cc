// Joining twice, past the end, or another task's child throws std::logic_error, and is not a step.
//
// steps: 0.0 0.1 0.2 0.5.0 0.5 0.3 0.4

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <stdexcept>

bool Misuse(auto join) {
  try {
    join();
  } catch (const std::logic_error&) {
    return true;
  } catch (const tine::TaskFailed&) {
  }
  return false;
}

int main() {
  auto once = tine::fork([] { return 1; });
  assert(once.join() == 1 && Misuse([&] { once.join(); }));
  auto failed = tine::fork([] { abort(); });
  assert(!Misuse([&] { failed.join(); }) && Misuse([&] { failed.join(); }));
  auto spent = tine::fork_each(1, [](size_t) {});
  assert(spent.join_all().empty() && Misuse([&] { spent.join_next(); }));

  auto task = tine::fork([] {});
  auto group = tine::fork_each(1, [](size_t) {});
  tine::fork([&] {
    auto own = tine::fork([] {});
    assert(Misuse([&] { task.join(); }) && Misuse([&] { group.join_next(); }) && Misuse([&] { group.join_all(); }));
    own.join();
  }).join();
  task.join();
  group.join_next();
}
