// The failures that a list expects. A waived test fails as a task, and keeps all that a failed test does, but its job
// does not fail for it. See journal/waivers.md.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/fields.h"

namespace tine {

inline constexpr std::size_t kMostBytesOfFailure = 2048;

struct Waiver {
  std::string test;   // A name or a glob, as it was written.
  std::string error;  // For RE2.
  std::string reason;
  bool is_for_section = false;  // `test` names the section that has it, and so stands for all its seeds.
  TINE_FIELDS(test, error, reason, is_for_section)
  TINE_ADDED_FIELDS()

  bool Covers(std::string_view name) const;
  bool Matches(std::string_view line) const;
};

// The first that covers the test of that name and matches the first line of its reason. Null if there is none.
const Waiver* FindWaiver(std::span<const Waiver> waivers, std::string_view name, std::string_view reason);

// kBadInput if the nodes that can run a program of those rules might not know `excuse` and waivers.
Result<> CheckRulesHaveWaivers(std::uint64_t rules_version);

}  // namespace tine
