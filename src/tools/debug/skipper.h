#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>

namespace tine {

// A trap costs as much as ten thousand instructions. So an execution that has far to go, and keeps trapping, skips: it
// runs without its breakpoints, in timed sprints, each of which should cover half of what is left. This decides when,
// and for how long.
class Skipper {
 public:
  using Duration = std::chrono::nanoseconds;
  static constexpr std::uint64_t kFirstPatience = 512;

  // It aims to leave `patience` traps before the end of `last_progress`. `read_clock` gives the task's processor time.
  Skipper(std::uint64_t last_progress, std::uint64_t patience, bool may_skip_last_tick,
          std::function<Duration()> read_clock);

  // `is_timed` if the pause came of time_to_run().
  void OnPause(std::uint64_t progress, std::uint64_t trap_count, bool is_timed);

  bool is_skipping() const { return until_.has_value(); }
  Duration time_to_run() const { return time_to_run_; }
  bool has_skipped() const { return has_skipped_; }
  // Its last skip began in a long stretch with no tick, so it could not know how far that went.
  bool has_skipped_within_tick() const { return is_within_tick_; }

 private:
  struct Sample {
    std::uint64_t progress = 0;
    std::uint64_t trap_count = 0;
    Duration time{};
  };

  void ConsiderSkipping(const Sample& before, const Sample& now);
  void EndSprint(std::uint64_t gained, std::uint64_t progress);

  std::uint64_t last_progress_;
  std::uint64_t patience_;
  bool may_skip_last_tick_;
  std::function<Duration()> read_clock_;

  std::optional<Sample> last_;
  std::uint64_t traps_in_tick_ = 0;
  std::optional<std::uint64_t> until_;
  Duration time_to_run_;
  bool has_skipped_ = false;
  bool is_within_tick_ = false;
};

}  // namespace tine
