#pragma once

#include <functional>

#include "execute/task/host.h"
#include "runs/run/given_log.h"
#include "tools/replay/saved_run.h"

namespace tine {

// The log of an attempt that a debugger may have changed, or that was forked from one.
//
// A waveform's writer may ask for the date. Only a task with no readings of its own can be given one: in any other it
// would take the program's, and move all the later ones up.
//
// A task that is unchanged fails where an aborted run's log ends, so that it can be looked at there.
std::unique_ptr<TaskLog> AlteredLog(const TaskId& task, const SavedRun& saved, const GivenLog& given,
                                    std::function<bool()> is_altered);
// Whether a task was stopped with that reason for that.
bool IsEndOfLog(std::string_view reason);

}  // namespace tine
