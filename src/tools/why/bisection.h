// The search for the first of a job's runs with which a test fails. It runs nothing itself.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace tine {

enum class TrialVerdict : std::uint8_t {
  kPasses,
  kFails,    // With the error that is being looked into.
  kUnclear,  // It has another error, or cannot be run.
};

// Places count from the oldest run. The last is known to fail. A bug may have come and gone several times, and then
// Next leads to one of the times at which it came.
class Bisection {
 public:
  explicit Bisection(std::size_t count) : verdicts_{{count - 1, TrialVerdict::kFails}} {}

  void Note(std::size_t place, TrialVerdict verdict) { verdicts_.emplace(place, verdict); }
  // Up to that many places to try at once. None, if all between last_good and first_bad have been tried.
  // Until one has passed, they are close together near first_bad, and reach back to the oldest.
  std::vector<std::size_t> Next(std::size_t most) const;

  // The latest come first. If one passes, the bug came again after that.
  std::vector<std::size_t> UntriedAfterFirstBad() const;

  // The latest that passes.
  std::optional<std::size_t> last_good() const;
  // The earliest after that which fails.
  std::size_t first_bad() const;

 private:
  std::map<std::size_t, TrialVerdict> verdicts_;
};

}  // namespace tine
