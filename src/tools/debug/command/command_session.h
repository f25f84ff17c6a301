// What `tine debug` does for a test that is a command, or for a bench's `before` or `after`.
#pragma once

#include "tools/debug/command/process_survey.h"
#include "tools/debug/gdb_session.h"

namespace tine {

struct CommandSession {
  TaskId task;
  std::string part;  // See CommandDebugger::part.
  ProcessChoice choice;
  std::vector<std::string> gdb_arguments;
  bool run_to_end = false;  // Once gdb has left it.
  std::function<void(abi::Stream stream, ByteView text)> on_text;
};

// Replays the test once to choose the place, and again to start gdb there. Returns when the user has left that.
Result<GdbSessionEnd> DebugCommand(PastRun& past, const CommandSession& session);

}  // namespace tine
