// The closure is a temporary whose frame is reused before the join. The child's changes to it must not land there.

#include <tine/tine.h>
#include <unistd.h>

#include <array>
#include <cassert>

[[gnu::noinline]] tine::Task<int> Start() {
  return tine::fork([numbers = std::array<volatile int, 256>{}]() mutable {
    for (auto& number : numbers) number = 7;
    return int{numbers[100]};
  });
}

[[gnu::noinline]] void JoinOverThatFrame(tine::Task<int>& task) {
  volatile int frame[4096];
  for (auto& word : frame) word = -1;
  assert(task.join() == 7);
  for (int word : frame) assert(word == -1);
}

int main() {
  auto task = Start();
  JoinOverThatFrame(task);
}
