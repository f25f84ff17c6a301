#include "execute/judge/waivers.h"

#include "base/glob.h"
#include "execute/judge/compiled_pattern.h"

namespace tine {

bool Waiver::Covers(std::string_view name) const { return is_for_section || test == name || MatchesGlob(test, name); }

bool Waiver::Matches(std::string_view line) const { return RE2::PartialMatch(line, *CompiledPattern(error)); }

const Waiver* FindWaiver(std::span<const Waiver> waivers, std::string_view name, std::string_view reason) {
  // No more than a step keeps, so that a report agrees with the root.
  const std::string_view line = reason.substr(0, std::min(reason.find('\n'), kMostBytesOfFailure));
  const auto found =
      std::ranges::find_if(waivers, [&](const Waiver& waiver) { return waiver.Covers(name) && waiver.Matches(line); });
  return found == waivers.end() ? nullptr : &*found;
}

Result<> CheckRulesHaveWaivers(std::uint64_t rules_version) {
  constexpr std::uint64_t kRulesOfWaivers = 15;
  if (rules_version >= kRulesOfWaivers) return {};
  return Fail(ErrorKind::kBadInput, "the program was built before there was excuse or [[waive]]; build it again");
}

}  // namespace tine
