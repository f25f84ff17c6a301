// --baseline: the run or the night against which a failure counts as new.
#pragma once

#include "tools/client/run_service.h"

namespace tine {

class Baseline {
 public:
  // `word` is a night's name, or else a run's id. If there is none, each run keeps the baseline that it has.
  static Result<Baseline> Find(RunService& service, const std::optional<std::string>& word);

  // Sets `run.baseline`. A night gives its run of the same job, or RunId{} if it has none. A single run is the
  // baseline of a run that `is_alone` in the command, and otherwise only of those of its job.
  void Apply(RunSummary& run, bool is_alone) const;

  // For a run that is about to be submitted. A gate that was given none goes by the last run that a gate has let
  // through, unless its job has had another run since.
  Result<std::optional<RunId>> ChooseFor(RunService& service, const RunSpec& spec) const;

  const std::vector<RunSummary>& runs() const { return runs_; }

 private:
  std::vector<RunSummary> runs_;  // They have ended. Oldest first.
  bool is_night_ = false;
};

}  // namespace tine
