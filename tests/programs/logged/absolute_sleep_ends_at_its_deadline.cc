// Even in a task that has never read a clock.
//
// logged

#include <tine/tine.h>

#include <cassert>
#include <ctime>

int main() {
  const timespec deadline = {tine::fork([] { return time(nullptr); }).join() + 86400};
  assert(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &deadline, nullptr) == 0);
  assert(time(nullptr) >= deadline.tv_sec && time(nullptr) < deadline.tv_sec + 86400);
}
