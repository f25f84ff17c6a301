// Times laps of work. The first argument names the clock. Each other is a lap's turns of a loop, which has a `w` after
// it if the lap starts with a call, as a line of a log does. Prints each lap's nanoseconds.

#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>
#include <unistd.h>
#include <x86intrin.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string_view>
#include <vector>

namespace {

constexpr std::int64_t kSecond = 1'000'000'000;

std::int64_t Read(std::string_view clock) {
  if (clock == "rdtsc") return static_cast<std::int64_t>(__rdtsc());
  if (clock == "time") return std::time(nullptr) * kSecond;
  if (tms used{}; clock == "times") return times(&used) < 0 ? 0 : used.tms_utime * (kSecond / 100);
  if (rusage usage{}; clock == "getrusage") {
    getrusage(RUSAGE_SELF, &usage);
    return (usage.ru_utime.tv_sec * kSecond) + (usage.ru_utime.tv_usec * 1000);
  }
  timespec time{};
  clock_gettime(clock == "calendar" ? CLOCK_REALTIME
                : clock == "thread" ? CLOCK_THREAD_CPUTIME_ID
                                    : CLOCK_MONOTONIC,
                &time);
  return (time.tv_sec * kSecond) + time.tv_nsec;
}

}  // namespace

int main(int count, char** words) {
  std::vector<std::int64_t> readings = {Read(words[1])};
  for (int lap = 2; lap < count; ++lap) {
    char* rest = nullptr;
    const std::int64_t turns = std::strtoll(words[lap], &rest, 10);
    if (*rest == 'w') getppid();
    for (volatile std::int64_t turn = 0; turn < turns;) turn = turn + 1;
    readings.push_back(Read(words[1]));
  }
  for (std::size_t lap = 1; lap < readings.size(); ++lap) std::printf("%ld\n", readings[lap] - readings[lap - 1]);
}
