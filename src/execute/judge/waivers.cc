#include "execute/judge/waivers.h"

#include <re2/set.h>

#include <algorithm>

#include "base/glob.h"
#include "execute/judge/compiled_pattern.h"

namespace tine {

bool IsNamedLikeSeed(std::string_view name, std::string_view section) {
  const std::size_t dash = name.find_last_not_of("0123456789");
  return dash == section.size() && dash + 1 < name.size() && name[dash] == '-' && name.starts_with(section);
}

bool Waiver::Covers(std::string_view name) const {
  if (is_for_seeds && IsNamedLikeSeed(name, test) && std::ranges::count(others, name) == 0) return true;
  return is_for_section || test == name || MatchesGlob(test, name);
}

bool Waiver::Matches(std::string_view line) const { return RE2::PartialMatch(line, *CompiledPattern(error)); }

const Waiver* FindWaiver(std::span<const Waiver> waivers, std::string_view name, std::string_view reason) {
  // No more than a step keeps, so that a report agrees with the root.
  const std::string_view line = reason.substr(0, std::min(reason.find('\n'), kMostBytesOfFailure));
  const auto found =
      std::ranges::find_if(waivers, [&](const Waiver& waiver) { return waiver.Covers(name) && waiver.Matches(line); });
  return found == waivers.end() ? nullptr : &*found;
}

struct WaiverSearch::Joined {
  RE2::Set set{RE2::Quiet, RE2::UNANCHORED};
};

WaiverSearch::WaiverSearch(std::span<const Waiver> waivers, std::string_view test) : waivers_(waivers) {
  for (std::uint32_t place = 0; place < waivers.size(); ++place) {
    if (waivers[place].Covers(test)) covering_.push_back(place);
  }
}

WaiverSearch::~WaiverSearch() = default;

std::vector<std::uint32_t> WaiverSearch::Matching(std::string_view line) {
  constexpr std::uint64_t kSearchesBeforeJoining = 200;
  if (++searches_ == kSearchesBeforeJoining && covering_.size() > 1) {
    joined_ = std::make_unique<Joined>();
    const auto add = [&](std::uint32_t place) { return joined_->set.Add(waivers_[place].error, nullptr) >= 0; };
    if (!std::ranges::all_of(covering_, add) || !joined_->set.Compile()) joined_.reset();
  }
  std::vector<std::uint32_t> places;
  std::vector<int> found;
  RE2::Set::ErrorInfo error{};
  if (joined_ && (joined_->set.Match(line, &found, &error) || error.kind == RE2::Set::kNoError)) {
    for (const int index : found) places.push_back(covering_[index]);
    std::ranges::sort(places);
    return places;
  }
  std::ranges::copy_if(covering_, std::back_inserter(places),
                       [&](std::uint32_t place) { return waivers_[place].Matches(line); });
  return places;
}

Result<> CheckRulesHaveWaivers(std::uint64_t rules_version) {
  constexpr std::uint64_t kRulesOfWaivers = 15;
  if (rules_version >= kRulesOfWaivers) return {};
  return Fail(ErrorKind::kBadInput, "the program was built before there was excuse or [[waive]]; build it again");
}

}  // namespace tine
