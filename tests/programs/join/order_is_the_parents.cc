// Joins happen in the order in which the parent makes them, not the order of forking or finishing.
//
// stdout: 0.3 0.0 0.2 0.1 end
// steps: 0.3 0.0 0.2 0.1

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>

void Say() { printf("%s ", tine::task_id().c_str()); }

int main() {
  auto group = tine::fork_each(2, [](size_t) { Say(); });
  auto first = tine::fork(Say);
  auto second = tine::fork(Say);
  second.join();
  group.join_next();
  first.join();
  assert(group.join_all().empty() && group.size() == 2);
  puts("end");
}
