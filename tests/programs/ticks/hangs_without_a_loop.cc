// Deadlock, waiting for ever, and a cycle made of longjmp are hung tests too.

#include <tine/tine.h>
#include <unistd.h>

#include <atomic>
#include <cassert>
#include <csetjmp>
#include <mutex>

jmp_buf place;

void (*const kHangs[])() = {
    [] {
      std::mutex mutex;
      mutex.lock();
      mutex.lock();
    },
    [] { std::atomic<int>(0).wait(0); },
    [] { pause(); },
    [] {
      setjmp(place);
      longjmp(place, 1);
    },
};

int main() {
  auto group = tine::fork_each(std::size(kHangs), [](size_t i) { kHangs[i](); }, {.max_ticks = 10000});
  assert(group.join_all().size() == std::size(kHangs));
}
