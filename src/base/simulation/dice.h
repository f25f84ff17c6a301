#pragma once

#include <chrono>
#include <random>

namespace tine::simulation {

// The choices of a simulation. A seed gives the same ones with any standard library.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : bits_(seed) {}

  std::uint64_t Roll() { return bits_(); }
  std::uint64_t Below(std::uint64_t bound) { return bits_() % bound; }
  bool OneIn(std::uint64_t times) { return Below(times) == 0; }
  bool Chance(double chance) { return chance > 0 && static_cast<double>(Below(1'000'000)) < chance * 1e6; }

  // A whole number of the bound's units.
  template <class Rep, class Period>
  std::chrono::duration<Rep, Period> Below(std::chrono::duration<Rep, Period> bound) {
    return std::chrono::duration<Rep, Period>(Below(bound.count()));
  }

 private:
  std::mt19937_64 bits_;
};

}  // namespace tine::simulation
