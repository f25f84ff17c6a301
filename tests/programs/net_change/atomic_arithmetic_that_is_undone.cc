// A byte counts only if it differs at the end: a nested snapshot or a spill in between does not move the baseline.

#include <tine/tine.h>
#include <unistd.h>

#include <atomic>
#include <cassert>
#include <vector>

std::atomic<int> counter = 5;

void ChangeAndUndo() {
  counter += 1;
  tine::fork([] { assert(counter == 6); }).join();
  std::vector<char> spills(48 << 20, 1);
  tine::fork([&] { assert(spills.back() == 1); }).join();
  counter -= 1;
}

int main() {
  auto group = tine::fork_each(3, [](size_t i) {
    if (i == 1)
      counter += 2;
    else
      ChangeAndUndo();
  });
  ChangeAndUndo();
  assert(group.join_all().empty() && counter == 7);
}
