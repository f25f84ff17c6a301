// The failures that a list expects. A waived test fails as a task, and keeps all that a failed test does, but its job
// does not fail for it. See journal/waivers.md.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/fields.h"

namespace tine {

inline constexpr std::size_t kMostBytesOfFailure = 2048;

struct Waiver {
  std::string test;   // A name or a glob, as it was written.
  std::string error;  // For RE2.
  std::string reason;
  bool is_for_section = false;  // `test` names the section that has it, and so stands for all its seeds.
  // For one that the whole list has: `test` names a section with seeds. `others` are named like those, but are not.
  bool is_for_seeds = false;
  std::vector<std::string> others;
  TINE_FIELDS(test, error, reason, is_for_section)
  TINE_ADDED_FIELDS(is_for_seeds, others)

  bool Covers(std::string_view name) const;
  bool Matches(std::string_view line) const;
};

// Whether `name` is that of the section, a dash and a number.
bool IsNamedLikeSeed(std::string_view name, std::string_view section);

// The first that covers the test of that name and matches the first line of its reason. Null if there is none.
const Waiver* FindWaiver(std::span<const Waiver> waivers, std::string_view name, std::string_view reason);

// Tries all the waivers that cover one test at once, so that a line costs no more for their number.
class WaiverSearch {
 public:
  WaiverSearch(std::span<const Waiver> waivers, std::string_view test);
  ~WaiverSearch();

  bool empty() const { return covering_.empty(); }
  // The places of those that match it, in order.
  std::vector<std::uint32_t> Matching(std::string_view line);

 private:
  struct Joined;

  std::span<const Waiver> waivers_;
  std::vector<std::uint32_t> covering_;
  std::uint64_t searches_ = 0;
  std::unique_ptr<Joined> joined_;  // Made once enough lines have come to pay for it.
};

// kBadInput if the nodes that can run a program of those rules might not know `excuse` and waivers.
Result<> CheckRulesHaveWaivers(std::uint64_t rules_version);

}  // namespace tine
