// What `tine debug` does.
#pragma once

#include "tools/debug/signal_commands.h"

namespace tine {

struct GdbSession {
  DebugTarget target;
  PastTask::Start start;  // It is not after the target.
  std::vector<std::string> gdb_arguments;
  Result<SignalCommands*> signals;  // Or why the task has none.
  bool run_to_end = false;          // Once gdb has left it.
  std::function<void(abi::Stream stream, ByteView text)> on_text;
};

struct GdbSessionEnd {
  bool gdb_succeeded = false;
  std::optional<TaskResult> result;  // If the task ran to its end.
};

// Starts gdb once the task has been reached, and returns when the user has left it. Nothing of the run is changed.
Result<GdbSessionEnd> Debug(PastTask& task, const GdbSession& session);

}  // namespace tine
