// Between a TaskResult and the Answer that the scheduler carries. A large result stays in the cache as a file, like any
// other bulk that a task makes, and its Answer only names it.
#pragma once

#include "compute/schedule/messages.h"
#include "execute/task/result.h"

namespace tine::engine {

Result<schedule::Answer> PackResult(const TaskResult& result, const TaskId& task, BlobSink& sink);
// Roughly what UnpackResult would bring into memory.
std::uint64_t UnpackedBytes(const schedule::Ending& ending);
// Empty unless the result is in a file.
FileRef FileOf(const schedule::Answer& answer);
// Nothing, if it is in a file or is malformed.
std::optional<TaskResult> UnpackIfInline(const schedule::Answer& answer);
// An ending that is an error is returned as one.
Result<TaskResult> UnpackResult(const schedule::Ending& ending, const TaskId& task, BlobSource& source);

}  // namespace tine::engine
