// The tools that a task has started, as its child processes. The real one runs beside the node, and this moves bytes
// between that and the files that it was given here. They move only when the task waits for something, so any number of
// writes and the read that follows them cost one call of the node.
#pragma once

#include <array>
#include <chrono>
#include <csignal>

#include "toolchain/guest/linux/descriptors.h"

namespace tine::guest {

using StandardFiles = std::array<SharedFile, 3>;  // Null where one is closed.

pid_t NextToolId();
bool HasStartedTools();  // It, or an ancestor.
// `words` are its name and its arguments, each ending in NUL. False if it is not listed.
bool StartTool(std::string_view words, StandardFiles files);

// Those that running tools hold.
PrivateVector<OpenFile*> FilesOfTools();
// The running tool that has the other end of this pipe open, or 0. If it is inherited, the task has a copy from now on.
pid_t UseToolAcross(const OpenFile& end);

// Feeds every tool that this task has started or used, and delivers what they have written. Waits at most so long for
// news of `awaited`. See abi::UseTool for `waits_for_ever`.
void ServeTools(pid_t awaited = 0, std::chrono::nanoseconds patience = {}, bool waits_for_ever = false);

// One that wait4 would take for `process`: one that is in use before any other, and then an ended one. 0 if there is
// none.
pid_t FindTool(pid_t process);
// Once it has ended, as wait4 gives it.
std::optional<int> StatusOfTool(pid_t tool);
siginfo_t EndOfTool(pid_t tool);
void ReapTool(pid_t tool);
long SignalTool(pid_t tool, int signal);

}  // namespace tine::guest
