// The one judge of a test. See docs/waivers.md for its rules, and journal/findings.md for their reasons.
#pragma once

#include "execute/judge/judged_part.h"

namespace tine {

struct Judgement {
  Findings findings;
  std::optional<std::string> reason;  // For people. Nothing if it has passed.
  // It ran to its end, and has nothing against it that is not waived. So what comes after it can be judged too.
  bool may_go_on = true;

  // Adds that of a later part of the test.
  void Add(Judgement later);
};

// A part that is judged by rules before kRulesOfFindings has one finding at most, which is its reason.
Result<Judgement> Judge(const JudgedPart& part, std::uint64_t rules_version, JudgedFiles& files);

// For a failure that Tine itself has found, and not in the test's text.
Judgement JudgementOf(Finding finding, std::span<const Waiver> waivers, std::string_view test);

}  // namespace tine
