// Lets a benchmark compute its own limit. Built with -DYARDSTICK it runs on plain threads, and prints its work, its
// critical path, and the bytes that one machine of several must be sent. Otherwise it is a Tine program.
#pragma once

#include "noise.h"

#ifndef YARDSTICK
#include <tine/tine.h>

// The sum of child(0) .. child(count - 1).
std::uint64_t SumOfChildren(std::size_t count, auto child) {
  std::uint64_t sum = 0;
  tine::parallel_for(count, [&](std::size_t index) { sum += child(index); }, {.reduce = {tine::sum(sum)}});
  return sum;
}

// Every read of another task's data goes through this.
const auto& Shared(const auto& value) { return value; }

inline void ShowLimit() {}

#else
#include <algorithm>
#include <atomic>
#include <ctime>
#include <thread>
#include <vector>

namespace yardstick {

inline constexpr std::size_t kThreads = 4;
inline constexpr std::size_t kLineBytes = 64;
inline constexpr std::size_t kLines = std::size_t{1} << 28;  // Addresses that are 16 GiB apart count as one.

inline const std::size_t kMachines = std::getenv("MACHINES") != nullptr ? std::atoi(std::getenv("MACHINES")) : 1;
inline std::vector<std::atomic<std::uint64_t> > lines_read(kLines / 64);
inline thread_local bool is_on_first_machine = false;
inline double childrens_work_s = 0;
inline double childrens_path_s = 0;

inline double ThreadSeconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

}  // namespace yardstick

std::uint64_t SumOfChildren(std::size_t count, auto child) {
  std::atomic<std::uint64_t> sum = 0;
  std::atomic<std::size_t> next = 0;
  std::vector<double> seconds(count);
  std::vector<std::jthread> threads(yardstick::kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next++; index < count; index = next++) {
        yardstick::is_on_first_machine = index * yardstick::kMachines < count;
        const double began = yardstick::ThreadSeconds();
        sum += child(index);
        seconds[index] = yardstick::ThreadSeconds() - began;
      }
    });
  }
  threads.clear();
  for (const double each : seconds) yardstick::childrens_work_s += each;
  yardstick::childrens_path_s += std::ranges::max(seconds);
  return sum;
}

const auto& Shared(const auto& value) {
  if (!yardstick::is_on_first_machine) return value;
  const std::size_t line = reinterpret_cast<std::uintptr_t>(&value) / yardstick::kLineBytes % yardstick::kLines;
  const std::uint64_t bit = std::uint64_t{1} << line % 64;
  if ((yardstick::lines_read[line / 64] & bit) == 0) yardstick::lines_read[line / 64] |= bit;
  return value;
}

inline void ShowLimit() {
  const double root_s = yardstick::ThreadSeconds();
  std::size_t lines = 0;
  for (const std::uint64_t word : yardstick::lines_read) lines += std::popcount(word);
  std::fprintf(stderr, R"({"work_s": %f, "path_s": %f, "needed_bytes": %zu})", root_s + yardstick::childrens_work_s,
               root_s + yardstick::childrens_path_s, lines * yardstick::kLineBytes);
}
#endif
