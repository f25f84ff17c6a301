// Every piece of work adds 1 to a sum, and the job's last line says how many were merged and how many should have been.
// It also says how many values differed from those that the job worked out by itself, with no fork.
#pragma once

#include <tine/tine.h>

#include <cstdio>
#include <random>
#include <vector>

using Words = std::vector<std::uint64_t>;

inline std::uint64_t merged;
inline double inexact_sum;  // Differs if the joins come in another order.
inline std::uint64_t wrong;

inline tine::ForkOptions Counted() { return {.reduce = {tine::sum(merged), tine::sum(inexact_sum), tine::sum(wrong)}}; }

inline std::size_t Between(std::size_t least, std::size_t most) {
  return least + tine::io::random() % (most - least + 1);
}

// Takes a few milliseconds, and now and then ten times that.
inline std::uint64_t Work(std::uint64_t seed, std::uint64_t draws = 5'000'000) {
  std::mt19937_64 random(seed);
  random.discard(random() % 16 == 0 ? 10 * draws : draws);
  ++merged;
  inexact_sum += 1.0 / double(1 + random() % 1000);
  return random();
}

inline void Report(std::size_t expected) {
  std::printf("merged %lu of %zu, %a, %lu wrong\n", merged, expected, inexact_sum, wrong);
}
