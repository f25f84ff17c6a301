#pragma once

#include "runs/run/run_id.h"
#include "runs/run/run_spec.h"

namespace tine {

inline constexpr std::string_view kReplayPrefix = "replay of ";

// Of the run that `tine replay` submits, and removes when it has compared it.
inline std::string NameOfReplay(RunId run) { return std::string(kReplayPrefix) + ToString(run); }

inline bool IsReplay(const RunSpec& spec) {
  if (!spec.attended || !spec.given_log || !spec.name.starts_with(kReplayPrefix)) return false;
  const std::optional<RunId> run = ParseRunId(spec.name.substr(kReplayPrefix.size()));
  return run && spec.name == NameOfReplay(*run);
}

}  // namespace tine
