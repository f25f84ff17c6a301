// A task fails on passing its cap, not on reaching it. A cap of 0 is the parent's cap, afresh for each child.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdint>
#include <optional>

volatile int left;

uint64_t Work(int turns) {
  for (left = turns; left > 0;) left = left - 1;
  return tine::ticks();
}

std::optional<uint64_t> Try(int turns, uint64_t max_ticks) {
  try {
    return tine::fork([=] { return Work(turns); }, {.max_ticks = max_ticks}).join();
  } catch (const tine::TaskFailed&) {
    return {};
  }
}

int main() {
  const uint64_t needed = *Try(10000, 0);
  assert(Try(10000, needed) && !Try(10000, needed - 1) && Try(10000, ~uint64_t{0}));
  tine::fork([] { assert(Try(9000, 0) && Try(9000, 0) && !Try(20000, 0)); }, {.max_ticks = needed}).join();
}
