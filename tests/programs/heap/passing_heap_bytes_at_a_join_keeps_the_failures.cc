// The bad_alloc of a join at which children together pass heap_bytes says which children failed.
//
// stdout: 0.0.1 broken

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>

void* volatile kept[4];

int main() {
  const auto keep_or_fail = [](size_t i) {
    if (i == 1) throw std::runtime_error("broken");
    kept[i] = malloc(2 << 20);
  };
  const auto family = [&] {
    try {
      tine::fork_each(4, keep_or_fail).join_all();
    } catch (const tine::HeapCapPassed& passed) {
      for (const tine::TaskFailed& failed : passed.failures) {
        if (std::string_view(failed.what()).ends_with("broken")) printf("%s broken\n", failed.task.c_str());
      }
    }
  };
  tine::fork(family, {.heap_bytes = 4 << 20}).join();
}
