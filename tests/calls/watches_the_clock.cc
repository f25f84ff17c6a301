// Reads the clock in each cycle, and prints a digest of every reading.
//
//   watches_the_clock MILLISECONDS [fork | alarm | pause | gate]
#include <sys/time.h>
#include <tine/tine.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace {

using Clock = std::chrono::system_clock;

volatile std::sig_atomic_t alarms = 0;

void Watch(std::chrono::milliseconds length) {
  unsigned long digest = 0;
  long readings = 0;
  const Clock::time_point start = Clock::now();
  Clock::time_point last = start;
  for (; last - start < length || readings < 100'000; ++readings) {
    const Clock::time_point now = Clock::now();
    if (now < last) std::abort();
    digest = digest * 31 + now.time_since_epoch().count() + alarms;
    last = now;
    if (readings % 20'000 == 0) std::fprintf(stderr, "%lx\n", digest);
  }
  std::printf("%ld %ld %ld %lx\n", start.time_since_epoch().count(), last.time_since_epoch().count(), readings, digest);
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  const std::chrono::milliseconds length(std::stol(argv[1]));
  const std::string mode = argc > 2 ? argv[2] : "";
  if (mode == "alarm") {
    const itimerval often = {{0, 3000}, {0, 3000}};
    std::signal(SIGALRM, [](int) { alarms = alarms + 1; });
    setitimer(ITIMER_REAL, &often, nullptr);
  }
  Watch(length);
  if (mode == "fork") tine::parallel_for(2, [&](std::size_t) { Watch(length); });
  while (mode == "gate" && tine::io::read("gate", 0, 1).at(0) == std::byte{'0'}) Watch(length);
  // No call and no reading, for at least 500 ms: each turn takes four cycles.
  for (unsigned long turn = 0, state = 1; mode == "pause" && turn < 1'000'000'000; ++turn) {
    state = state * state + 1;
    asm volatile("" : "+r"(state));
  }
  Watch(length);
}
