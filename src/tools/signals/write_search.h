// Finds the evaluation in which a task wrote something, though it may have stayed in a buffer for long after that.
// See journal/the-moment-of-an-error.md.
#pragma once

#include "tools/signals/timeline.h"

namespace tine {

// Asked of one replay, at later and later points, each time that its task has flushed all its streams.
using HasWritten = std::function<Result<bool>(const Inspector::Subject& task)>;

struct WriteMoment {
  std::uint64_t evaluation = 0;  // It was written in this one, or before the next. 0 is before the first.
  std::uint64_t time = 0;        // Of that one, or else of the first.
  bool is_last = false;          // No other began.
};

// Where that first becomes true. Nothing if that is after the last evaluation that ended. `ask` is called for each
// replay. The task must have an end.
Result<std::optional<WriteMoment>> FindWrite(TaskTimeline& timeline, const std::function<HasWritten()>& ask);

}  // namespace tine
