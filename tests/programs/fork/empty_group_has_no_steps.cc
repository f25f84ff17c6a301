// A group may be empty.
//
// steps:

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>

int main() {
  auto group = tine::fork_each(0, [](size_t) { abort(); });
  assert(group.size() == 0 && group.join_all().empty());
}
