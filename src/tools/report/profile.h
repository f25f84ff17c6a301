// Why a run took as long as it did: for `tine profile` and the run's page. docs/commands.md explains each figure.
#pragma once

#include "tools/report/json.h"

namespace tine {

struct ProfileReport {
  using Seconds = std::chrono::duration<double>;

  Seconds wall{};
  std::uint64_t tasks = 0;
  Usage usage;
  Counts counts;
  // What every slot of the run's nodes did throughout the run. Here kData and kJoin are slots that stood empty for that
  // reason, which is less than the tasks' own waits, since a slot goes to another task if there is one.
  PhaseTimes slot_times;
  Seconds idle{};
  std::optional<CriticalPath> path;
  std::string cause;   // A word, for scripts.
  std::string advice;  // A sentence.
  std::string caveat;  // Empty, unless some of the run's time was not counted.

  Seconds core_time() const { return slot_times.own() + slot_times[Phase::kJoin] + idle; }
};

// `epoch` is that of the lead that saved the run.
ProfileReport MakeProfileReport(const RunStats& stats, Epoch epoch);

std::string ProfileText(const ProfileReport& report);
Json ProfileJson(const ProfileReport& report);

}  // namespace tine
