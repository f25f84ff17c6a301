#pragma once

#include "tools/signals/sampler.h"
#include "tools/signals/timeline.h"

namespace tine {

// One test, in one of two runs.
struct ComparedTest {
  TaskTimeline& timeline;
  ChosenModel model;
};

struct Parting {
  struct Difference {
    std::string signal;
    std::array<std::string, 2> values;
    std::uint32_t drive_rank = 0;  // In the first test's model.
  };

  // They come in order of name. After this, none of them drives an earlier one, as far as DriveOrder can tell.
  void PutDriversFirst() { std::ranges::stable_sort(differences, {}, &Difference::drive_rank); }

  // Nothing, if they are alike to the end. If no signal differs, it is the last time of the one that ends first.
  std::optional<std::uint64_t> time;
  std::vector<Difference> differences;
  std::size_t ends_first = 0;
  std::array<bool, 2> ends_then = {};          // Whether each test ends at `time`.
  std::vector<std::string> unsettled;          // What differs only within the evaluation in which one ends.
  std::size_t compared = 0;                    // Signals that both models have, with one width.
  std::vector<std::string> left_out;           // Large memories, which may have differed before `time`.
  std::vector<std::string> uncompared;         // What only one model has, or has with another width.
  std::vector<std::string> unlike_from_start;  // Large memories that were passed over, as they differed at `from`.
};

inline constexpr std::uint64_t kMostComparedWords = 4096;

// Told how far the tests are known to be alike. By any thread, but by one at a time.
using OnAlike = std::function<void(std::uint64_t time)>;

// The first time, from `from` on, after whose last evaluation some signals in `scope` differ. Stretches of time are
// compared on all of this host's cores. If they `are_one_execution`, no time is spent on large memories.
Result<Parting> FindParting(const std::array<ComparedTest, 2>& tests, std::string_view scope, std::uint64_t from,
                            bool are_one_execution, const OnAlike& on_alike);

}  // namespace tine
