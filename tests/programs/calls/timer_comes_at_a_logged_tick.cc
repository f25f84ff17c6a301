// A timer's signal comes at the same tick in every attempt and rerun, also after loops in assembly. A child has its
// parent's handlers but not its timers, and max_ticks is as exact with a timer as without.
//
// logged: yes
// stdout_like: (\d+ \d+\n){4}

#include <sys/time.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <csignal>
#include <cstdio>

volatile std::sig_atomic_t caught = 0;

bool Fits(long turns, bool in_assembly) {
  const auto spin = [=](size_t) {
    alarm(1000);
    long left = turns;
    if (in_assembly) asm volatile("1: dec %0; jnz 1b" : "+r"(left));
    for (volatile long i = left; i > 0;) i = i - 1;
  };
  return tine::fork_each(1, spin, {.max_ticks = 1'000'000}).join_all().empty();
}

int main() {
  std::signal(SIGALRM, [](int) { caught = caught + 1; });
  alarm(1000);
  tine::fork_each(4,
                  [](size_t) {
                    assert(alarm(0) == 0);
                    const itimerval often = {{0, 5000}, {0, 5000}};
                    setitimer(ITIMER_REAL, &often, nullptr);
                    long turns = 0;
                    for (; caught < 10; ++turns) {
                      long left = 1000;
                      asm volatile("1: dec %0; jnz 1b" : "+r"(left));
                    }
                    std::printf("%ld %lu\n", turns, tine::ticks());
                  },
                  {.keep = tine::only()})
      .join_all();
  for (const bool in_assembly : {false, true}) assert(Fits(999'900, in_assembly) && !Fits(1'000'100, in_assembly));
  assert(alarm(0) > 0 && caught == 0);
}
