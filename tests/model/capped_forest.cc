// Random trees of forks, whose tasks have caps, timers and clocks.   capped_forest SEED [alarm]
// It prints which trees failed, and why.

#include <sys/time.h>
#include <tine/tine.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <random>

namespace {

constexpr std::uint64_t kInherited = 0;

std::uint64_t AnyCap(std::minstd_rand& dice) {
  return std::array<std::uint64_t, 6>{kInherited, kInherited, UINT64_MAX, UINT64_MAX, 20'000, 1'000'000}[dice() % 6];
}

// A chain, with a bush at its end. Beyond a depth of 32, a capped ancestor allows only a few dozen of its twigs.
void Descend(std::minstd_rand dice, int levels) {
  if (levels > 0) {
    const std::uint64_t cap = dice() % 16 == 0 ? AnyCap(dice) : kInherited;
    return tine::fork([=] { Descend(dice, levels - 1); }, {.max_ticks = cap}).join();
  }
  tine::parallel_for(20 + (dice() % 30), [](std::size_t) { tine::fork([] {}).join(); });
}

double ProcessorSeconds() {
  timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + (static_cast<double>(now.tv_nsec) / 1e9);
}

// Its children use some tenths of a second, and it uses next to none. So only theirs could set off its alarm.
void WaitUnderAlarm() {
  const itimerval limit = {.it_interval = {}, .it_value = {.tv_sec = 0, .tv_usec = 100'000}};
  setitimer(ITIMER_VIRTUAL, &limit, nullptr);
  const double before = ProcessorSeconds();
  tine::parallel_for(100, [](std::size_t) {
    for (volatile int i = 0; i < 3'000'000; i = i + 1) continue;
  });
  for (volatile int i = 0; i < 300'000; i = i + 1) continue;
  std::puts(ProcessorSeconds() - before < 0.1 ? "idle" : "busy");
}

}  // namespace

int main(int /*count*/, char** arguments) {
  std::minstd_rand dice(std::atoi(arguments[1]) + 1);
  for (int tree = 0; tree < 12; ++tree) {
    const auto levels = static_cast<int>(26 + (dice() % 10));
    const std::uint64_t helpers_cap = AnyCap(dice);
    const auto body = [=] { tine::fork([=] { Descend(dice, levels); }, {.max_ticks = helpers_cap}).join(); };
    try {
      tine::fork(body, {.max_ticks = dice() % 4 == 0 ? UINT64_MAX : 4000}).join();
      std::puts("passed");
    } catch (const tine::TaskFailed& failure) {
      std::puts(failure.what());
    }
  }
  if (arguments[2] != nullptr) tine::fork(WaitUnderAlarm).join();
}
