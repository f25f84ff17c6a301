// A failed child's writes, frees, reductions and merged grandchildren are all dropped, and cannot conflict.
//
// steps: 0.0.0 0.0 0.1.0 0.1

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <memory>
#include <string>
#include <vector>

int shared, from_grandchild, total;

int main() {
  auto owned = std::make_unique<std::string>(100, 'x');
  auto group = tine::fork_each(2,
                               [&](size_t) {
                                 shared = total = 1;
                                 owned.reset();
                                 tine::fork([] { from_grandchild = 1; }).join();
                                 abort();
                               },
                               {.reduce = {tine::sum(total)}});
  shared = 2;
  assert(group.join_all().size() == 2);
  const std::vector<std::string> would_reuse_it(10, std::string(100, 'y'));
  assert(shared == 2 && from_grandchild == 0 && total == 0 && *owned == std::string(100, 'x'));
}
