// A closure's captures are destroyed once, not once in each child and again in the parent.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <memory>
#include <string>

size_t sizes[8];

int main() {
  for (int round = 0; round < 3; ++round) {
    tine::parallel_for(8, [text = std::string(1000, 'x'), shared = std::make_shared<int>(1)](size_t i) {
      sizes[i] = text.size() + *shared;
    });
    auto task = tine::fork([owned = std::make_unique<std::string>(100, 'y')] { return *owned; });
    const std::string reuses_the_memory(100, 'z');
    assert(task.join() == std::string(100, 'y') && reuses_the_memory == std::string(100, 'z') && sizes[7] == 1001);
  }
}
