#include "execute/judge/evidence.h"

namespace tine {

void Evidence::See(const LineSearch::Seen& /*line*/) {}

Result<Findings> Evidence::Demand(JudgedFiles& /*files*/, const Findings& /*so_far*/) { return Findings(); }

}  // namespace tine
