// A pass needs evidence: once a known simulator has begun, it must show its own success.
#pragma once

#include "execute/judge/judged_part.h"
#include "execute/judge/line_search.h"

namespace tine {

// For one part of a test.
class Evidence {
 public:
  explicit Evidence(const JudgedPart& part) : part_(part) {}

  // Each line of its text and its logs.
  void See(const LineSearch::Seen& line);
  // What is missing, or has failed, that `so_far` does not tell. Those are its errors, waived or not, and its ending.
  Result<Findings> Demand(JudgedFiles& files, const Findings& so_far);

 private:
  [[maybe_unused]] const JudgedPart& part_;
};

}  // namespace tine
