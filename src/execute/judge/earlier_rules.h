// The judge of programs that were built before kRulesOfFindings. A reason is in its run's hashes, and a saved run must
// replay to those, so nothing here may change.
#pragma once

#include "execute/judge/judged_part.h"

namespace tine {

// Nothing if it has passed, or else a reason whose first line stands alone.
Result<std::optional<std::string>> JudgeByEarlierRules(const JudgedPart& part, std::uint64_t rules_version,
                                                       JudgedFiles& files);

}  // namespace tine
