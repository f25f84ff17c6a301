// Every clock goes through the input log, in any task, and the wall clocks tell the real time.
//
// logged: yes
// stdout_like: ([-\d ]+\n){4}

#include <sys/time.h>
#include <tine/tine.h>

#include <cassert>
#include <chrono>
#include <cstdio>
#include <ctime>

void Print(size_t) {
  const auto now = tine::io::now();
  const auto library_now = std::chrono::system_clock::now();
  const auto steady = std::chrono::steady_clock::now();
  timeval day;
  timespec cpu;
  assert(gettimeofday(&day, nullptr) == 0 && clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu) == 0);
  assert(time(nullptr) > 1700000000 && abs(library_now - now) < std::chrono::minutes(5));
  assert(std::chrono::steady_clock::now() >= steady);
  printf("%ld %ld %ld %ld %ld %ld\n", now.time_since_epoch().count(), library_now.time_since_epoch().count(),
         steady.time_since_epoch().count(), day.tv_usec, cpu.tv_nsec, clock());
}

int main() {
  Print(0);
  tine::parallel_for(3, Print);
}
