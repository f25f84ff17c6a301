// A child may move from, grow or clear what its closure owns. Each block is still freed exactly once.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <memory>
#include <utility>
#include <vector>

std::vector<int> taken;

int main() {
  const auto numbers = [] { return std::vector<int>(100, 7); };
  const auto returned = tine::fork([owned = numbers()]() mutable { return std::move(owned); }).join();
  tine::fork([owned = numbers()]() mutable { taken = std::move(owned); }).join();
  assert(tine::fork([owned = numbers()]() mutable {
           owned.resize(100000);
           return owned[99];
         }).join() == 7);
  tine::fork([owned = std::make_unique<int>(1)]() mutable { owned.reset(); }).join();
  const std::vector<std::vector<int>> would_reuse_them(10, std::vector<int>(100, -1));
  assert(returned == numbers() && taken == numbers());
}
