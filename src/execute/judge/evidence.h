// A pass needs evidence: once a known simulator has begun, it must show its own success. See
// journal/evidence-for-a-pass.md.
#pragma once

#include <memory>

#include "execute/judge/judged_part.h"
#include "execute/judge/libraries.h"
#include "execute/judge/line_search.h"

namespace tine {

// For one part of a test.
class Evidence {
 public:
  explicit Evidence(const JudgedPart& part);

  // Each line of its text and its logs.
  void See(const LineSearch::Seen& line);
  // What is missing, or has failed, that no error among those lines has told.
  Findings Demand();

 private:
  struct Untold : JudgedPart::Objection {
    std::optional<std::string> needs_line;  // It stands only once one of the test's own logs has had this.
  };

  void AddStatus(const JudgedPart::Objection& objection);
  bool IsExcused(std::string_view text) const;
  void SeeSimulators(const LineSearch::Seen& line);
  void AddError(Finding error);

  const JudgedPart& part_;
  std::shared_ptr<const re2::RE2> excuse_;
  LibraryReports libraries_;
  std::vector<Untold> untold_;
  Findings errors_;
  std::optional<Finding> doubtful_;  // It has the form of an error of Icarus's, and a later line will tell.
  std::string last_error_;           // Until the $stop with which Verilator follows it.
};

}  // namespace tine
