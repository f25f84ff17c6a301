// An attempt that fails because its node cannot reach the run's lead says nothing against its task.
#pragma once

#include "base/error.h"

namespace tine::schedule {

inline constexpr std::string_view kLeadOutOfReach = "the run's lead is out of reach";

inline std::unexpected<Error> LeadOutOfReach(const Error& why) {
  return Fail(ErrorKind::kUnavailable, "{}: {}", kLeadOutOfReach, why.message);
}

inline bool IsLeadOutOfReach(const Error& error) { return error.message.contains(kLeadOutOfReach); }

}  // namespace tine::schedule
