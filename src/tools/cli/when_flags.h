#pragma once

#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/replay/omissions.h"
#include "tools/signals/timeline.h"

namespace tine {

struct WhenFlags {
  std::optional<std::uint64_t> time;
  bool end = false;
  bool evaluations = false;  // For TaskTimeline::Open.

  std::optional<When> when() const { return time || end ? std::optional(When{time}) : std::nullopt; }
};

// What --end means: where the task wrote its first error if it went on after that, which is then said; or else its end.
// If that cannot be told, it is its end, and `doubts` says why.
Result<When> WhereItFailed(SavedRun& saved, const TaskId& task, TaskTimeline& timeline, Omissions& doubts,
                           Console& console);

// Adds --time T, --end and --evaluations.
void AddWhenOptions(CLI::App& command, WhenFlags& flags);
CLI::Option* AddTimeOption(CLI::App& command, const std::string& name, std::optional<std::uint64_t>& time,
                           const std::string& description);
CLI::Option* AddEvaluationsFlag(CLI::App& command, bool& evaluations);

}  // namespace tine
