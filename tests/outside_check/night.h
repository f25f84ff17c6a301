// A night of tests that each write logs. Every task has a stamp, which goes into its text, its log, a file that it
// inherits and its parent's memory. So it shows if those come from different attempts.
#pragma once

#include <sys/time.h>
#include <tine/tine.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

using u64 = unsigned long long;

u64 Mix(u64 x);
void Spin(u64 thousands, u64 key);

class Night {
 public:
  Night(u64 salt, u64 tests, u64 kib, u64 spin) : salt_(salt), tests_(tests), kib_(kib), spin_(spin) {}

  // In two halves. Each test of the second reads a log of the first. If `is_stuck`, one of the second never ends.
  void Run(bool is_stuck) {
    std::FILE* summary = std::fopen("summary", salt_ % 2 == 0 ? "w" : "a");
    std::printf("night %llu\n", Stamp(/*is_slow=*/salt_ % 4 == 0));
    std::fflush(stdout);
    std::vector<u64> stamps(tests_);
    const tine::ForkOptions options =
        salt_ % 3 == 2 ? tine::ForkOptions{.keep = tine::only(stamps)} : tine::ForkOptions{};
    for (const u64 first : {0ULL, tests_ / 2}) {
      std::fprintf(summary, "from %llu\n", first);
      const auto test = [&](u64 i) { stamps[first + i] = Test(first + i, summary, is_stuck); };
      tine::fork_each(tests_ / 2, test, options).join_all();
      u64 hash = 0;
      for (const u64 stamp : stamps) hash = Mix(hash + stamp);
      std::printf("merged %llx\n", hash);
      std::fflush(stdout);
    }
    std::fclose(summary);
  }

 private:
  // By the salt: nothing, the time, or how far a loop got before a timer's signal.
  u64 Stamp(bool is_slow) const {
    if (salt_ % 3 == 0) return 0;
    if (salt_ % 3 == 1) return tine::io::now().time_since_epoch().count();
    static volatile std::sig_atomic_t has_rung;
    has_rung = 0;
    std::signal(SIGALRM, [](int) { has_rung = 1; });
    const itimerval soon{.it_value = {.tv_usec = 3000}};
    if (is_slow) alarm(1);
    if (!is_slow) setitimer(ITIMER_REAL, &soon, nullptr);
    u64 turns = 1;
    while (has_rung == 0) ++turns;
    return turns;
  }

  u64 Test(u64 i, std::FILE* summary, bool is_stuck) const {
    const u64 key = Mix(salt_ + i);
    const bool may_stick = i == tests_ / 2 + salt_ % 3;  // It logs nothing, so a whole run can have a stuck one's log.
    if (may_stick && is_stuck) {
      for (;;) Spin(1000, key);
    }
    const u64 stamp = may_stick ? 0 : Stamp(/*is_slow=*/i == 1);
    Spin(spin_, key);
    u64 earlier = 0;
    if (i >= tests_ / 2) std::ifstream("test" + std::to_string(i - tests_ / 2) + "/sim.log") >> earlier;

    const std::string folder = "test" + std::to_string(i);
    std::filesystem::create_directory(folder);
    std::string lines;
    for (u64 at = 0; at < 48; ++at) lines += std::to_string(Mix(key + at)) + "\n";
    std::ofstream log(folder + "/sim.log");
    log << stamp << '\n';
    for (u64 at = 0; at < kib_ * (key % 16 == 0 ? 12 : key % 3); ++at) log << at << lines;
    log.close();
    if (i % 3 == 0) std::ofstream(folder + "/same") << std::string(i % 2 * 5000, '.');

    std::printf("test %llu %llu %llu\n", i, stamp, earlier);
    std::fprintf(summary, "ran %llu %llu\n", i, stamp);
    if (key % 7 != 0) return stamp;
    std::fflush(summary);
    std::abort();
  }

  const u64 salt_, tests_, kib_, spin_;
};
