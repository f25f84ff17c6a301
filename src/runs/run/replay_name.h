#pragma once

#include "runs/run/run_id.h"
#include "runs/run/run_spec.h"

namespace tine {

inline constexpr std::string_view kReplayPrefix = "replay of ";
// With a name of its own, a run of `tine rerun` is in no job's history.
inline constexpr std::string_view kRerunPrefix = "rerun of ";
// One that `tine why` makes, and removes once it has its verdict.
inline constexpr std::string_view kTrialPrefix = "trial for ";
// Of all three. It is above any that the user's other runs can have.
inline constexpr std::int32_t kPriorityOfWaitingUser = 1000;

// Of the run that `tine replay` submits, and removes when it has compared it.
inline std::string NameOfReplay(RunId run) { return std::string(kReplayPrefix) + ToString(run); }

// The run whose id is all that follows `prefix` in a name.
inline std::optional<RunId> RunNamedBy(const std::string& name, std::string_view prefix) {
  const std::optional<RunId> run = name.starts_with(prefix) ? ParseRunId(name.substr(prefix.size())) : std::nullopt;
  return run && name.substr(prefix.size()) == ToString(*run) ? run : std::nullopt;
}

inline bool IsReplay(const RunSpec& spec) {
  return spec.attended && spec.given_log && RunNamedBy(spec.name, kReplayPrefix);
}

inline bool IsTrial(const RunSpec& spec) { return spec.attended && RunNamedBy(spec.name, kTrialPrefix); }

}  // namespace tine
