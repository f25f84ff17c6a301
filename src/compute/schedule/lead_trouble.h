// Failures that may be the lead's. An attempt that fails because its node cannot reach the run's lead says nothing
// against its task.
#pragma once

#include "base/error.h"

namespace tine::schedule {

inline constexpr std::string_view kLeadOutOfReach = "the run's lead is out of reach";

inline std::unexpected<Error> LeadOutOfReach(const Error& why) {
  return Fail(ErrorKind::kUnavailable, "{}: {}", kLeadOutOfReach, why.message);
}

// A task's retries go to whichever node is idle first, which is mostly its parent's. So the fault may be the lead's.
inline constexpr std::string_view kOutOfAttempts = "could not be run in";

inline bool IsOutOfAttempts(const Error& error) { return error.message.contains(kOutOfAttempts); }

// The root has no backup, so it is the run that moves. That is never a reason to abort it.
inline constexpr std::string_view kRootCrawls = "its root gets only a small share of a processor on its lead";

inline bool IsRootCrawling(const Error& error) { return error.message == kRootCrawls; }

// Nor does this say anything against the task, and the memory may have gone to another run.
inline constexpr std::string_view kGaveWay = "its node was short of memory before any join was waiting for it";

inline bool IsLeadOutOfReach(const Error& error) { return error.message.contains(kLeadOutOfReach); }

}  // namespace tine::schedule
