// --baseline: the run or the night against which a failure counts as new.
#pragma once

#include "tools/client/run_service.h"

namespace tine {

class Baseline {
 public:
  // `word` is a night's name, or else a run's id. If there is none, each run keeps the baseline that it has.
  static Result<Baseline> Find(RunService& service, const std::optional<std::string>& word);

  // Sets `run.baseline`. A night gives its run of the same name, or RunId{} if it has none. A single run is the
  // baseline of a run that `is_alone` in the command, and otherwise only of those that have its name.
  void Apply(RunSummary& run, bool is_alone) const;

  const std::vector<RunSummary>& runs() const { return runs_; }

 private:
  std::vector<RunSummary> runs_;  // They have ended. Oldest first.
  bool is_night_ = false;
};

}  // namespace tine
