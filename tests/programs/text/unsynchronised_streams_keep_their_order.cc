// std::cout with a buffer of its own behaves the same, in a child that fails too.
//
// stdout: before between child0 child1 end

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>
#include <iostream>

int main() {
  std::ios::sync_with_stdio(false);
  std::cout << "before ";
  auto group = tine::fork_each(2, [](size_t i) {
    std::cout << "child" << i << ' ';
    if (i == 1) abort();
  });
  std::cout << "between ";
  assert(group.join_all().size() == 1);
  std::cout << "end\n";
}
