#pragma once

#include <set>
#include <unordered_set>

#include "execute/judge/judged_part.h"
#include "execute/judge/signature.h"

namespace tine {

// Gathers one part's findings. Each is tried against the waivers, however many there are, but only one of each cause
// is kept. So a test may print millions of errors.
class FindingList {
 public:
  explicit FindingList(const JudgedPart& part);

  // `line` is the whole of its line, if it is one.
  void Add(Finding finding, std::string_view line = {});
  // In the order in which they came.
  const Findings& findings() const { return findings_; }
  // A waiver that was copied from a reason, such as "timeout: ..., for %Error: ...", names the ending too.
  std::optional<std::uint32_t> waiver_of_ending() const { return waiver_of_ending_; }
  // With one more, if there was no room for some.
  Findings Finish() &&;

 private:
  std::optional<std::uint32_t> FindWaiverOf(const Finding& finding, std::string_view line);
  bool HasRoomFor(const Finding& finding) const;

  const JudgedPart& part_;
  WaiverSearch waivers_;
  std::optional<std::vector<std::uint32_t>> of_ending_alone_;
  std::optional<std::uint32_t> waiver_of_ending_;
  std::unordered_set<std::string> sketches_;
  Signatures signatures_;
  std::unordered_set<std::string> causes_;
  std::set<std::uint32_t> used_waivers_;
  std::set<std::string> left_out_;  // The first few, in the order of their signatures.
  Findings findings_;
};

}  // namespace tine
