#pragma once

#include "compute/schedule/forks.h"
#include "execute/task/result.h"
#include "runs/run/salvage.h"

namespace tine::engine {

// For a result that is too large to travel with its answer. Only its verdict is needed.
using ReadLargeResult = std::function<std::optional<TaskResult>(const schedule::StartedChild&)>;

// It reads no blob. So a child whose result is in a file does not count as ended.
std::vector<ChildState> StatesOf(std::span<const schedule::StartedChild> children, const ReadLargeResult& read_large);

schedule::Indexes IndexesOf(std::span<const ChildRange> ranges);
// Makes each child that has ended, and is not `saved`, seem to be running; and fills in Activity::unsaved.
void HoldBackUnsaved(Activity& activity, std::span<const ChildRange> joined_with_files, const schedule::Indexes& saved);

}  // namespace tine::engine
