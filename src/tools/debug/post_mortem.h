// Finds the code that made a run fail or conflict, by executing the tasks concerned again. The run has its answer by
// then, and nothing here is part of it.
#pragma once

#include "execute/dwarf/backtrace.h"
#include "tools/replay/past_run.h"

namespace tine {

// Without the frames of Tine's runtime, or of the libraries' ways to start and to abort.
using UsersStack = std::vector<StackFrame>;

// Where a task fails. kNotFound if it does not, or only by returning from main.
Result<UsersStack> FindFailure(PastRun& past, const TaskId& task, const std::stop_token& stop);

struct Store {
  TaskId task;  // The writer itself, or a descendant whose write it merged.
  UsersStack stack;
  bool is_free = false;
};

// The first store to the conflicting byte, since the fork, by `conflict.task` or `conflict.other`; or its free, if the
// report says that it made one.
Result<Store> FindStore(PastRun& past, const Conflict& conflict, const TaskId& writer, const std::stop_token& stop);

// Whether a frame is in the standard library or a system header, or has no source at all.
bool IsLibrary(const StackFrame& frame);

}  // namespace tine
