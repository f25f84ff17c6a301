#pragma once

#include "abi/tools.h"
#include "execute/task/early_commits.h"
#include "execute/task/guest_memory.h"
#include "execute/task/host.h"
#include "execute/tool/exchange.h"
#include "execute/tool/live_tools.h"

namespace tine {

// Serves abi::Call::kUseTool, and returns its answer.
Result<Bytes> ServeToolCall(const abi::UseTool& given, const GuestMemory& guest, TaskLog& log, LiveTools& source,
                            EarlyCommits& commits);

}  // namespace tine
