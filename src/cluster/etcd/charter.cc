#include "cluster/etcd/charter.h"

#include <algorithm>
#include <tuple>

namespace tine::etcd {
namespace {

using Phase = Charter::Phase;

bool IsEmpty(const Charter& charter) { return charter.phase == Phase::kEmpty; }
bool IsHeard(const Charter& /*charter*/) { return true; }

}  // namespace

Charter Charter::Empty(std::size_t members, std::uint64_t nonce) {
  return {.nonce = nonce, .stamps = std::vector<Stamp>(members)};
}

void Charter::LearnStamps(const Charter& other) {
  if (other.lineage.founders != lineage.founders || other.lineage.restorations < lineage.restorations) return;
  std::ranges::transform(stamps, other.stamps, stamps.begin(), std::ranges::max);
}

std::size_t Council::Count(const auto& test) const {
  return std::ranges::count_if(charters_, [&](const auto& charter) { return charter && test(*charter); });
}

Council::Step Council::NextStep() const {
  // Without most of the others there could be no quorum anyway; and one of them may know that our disk is old.
  if (!IsEmpty(own())) return IsOutdated() ? Step::kForget : Most(IsHeard) ? Step::kRun : Step::kWait;
  // One member alone draws up the list of founders, so that there is only one list.
  if (Invitation() || (self_ == 0 && Count(IsEmpty) == charters_.size())) return Step::kFound;
  return Elder() ? Step::kRejoin : Step::kWait;
}

Charter Council::Founding() const {
  Charter charter = own();
  charter.phase = Phase::kFounding;
  if (const Charter* invitation = Invitation()) {
    charter.lineage = invitation->lineage;
  } else {
    for (const auto& founder : charters_) charter.lineage.founders.push_back(founder->nonce);
  }
  return charter;
}

Charter Council::Rejoined() const {
  Charter charter = own();
  charter.phase = Phase::kMember;
  charter.lineage = Elder()->lineage;
  charter.lacks_two_voters = Elder()->lacks_two_voters;
  charter = WithKnownStamps(charter);
  charter.stamps[self_] = {.rejoinings = charter.stamps[self_].rejoinings + 1};
  return charter;
}

Charter Council::Informed() const {
  Charter charter = WithKnownStamps(own());
  charter.stamps[self_] = own().stamps[self_];
  return charter;
}

bool Council::OthersHaveLog() const {
  return Count([&](const Charter& charter) { return &charter != &own() && charter.has_log(); }) > 0;
}

Charter Council::Restoring(std::uint64_t now_us) const {
  Charter charter = own();
  if (!charter.has_log()) {
    charter.phase = Phase::kFounding;
    // It takes the place of the history that it hears of, if any, so that those who have that give it up.
    charter.lineage = Elder() != nullptr ? Elder()->lineage : Lineage{.founders = {charter.nonce}};
    charter = WithKnownStamps(charter);
  }
  charter.lacks_two_voters = charters_.size() > 2;
  charter.can_spare_one = false;
  // Two that start over from one history must not get the same number, even if a clock that was ahead gave the last.
  constexpr std::uint64_t kSecondUs = 1'000'000;
  charter.lineage.restorations = std::max(charter.lineage.restorations + 1 + now_us % kSecondUs, now_us);
  return charter;
}

bool Council::IsOutdated() const {
  const auto knows_better = [&](const Charter& other) {
    return other.lineage.founders == own().lineage.founders &&
           std::tie(other.lineage.restorations, other.stamps[self_]) >
               std::tie(own().lineage.restorations, own().stamps[self_]);
  };
  const auto is_stranger = [&](const Charter& other) {
    return !IsEmpty(other) && other.lineage.founders != own().lineage.founders;
  };
  // One that started over empty may not have heard of our founders. Either history can be a quorum by itself.
  const auto started_over_later = [&](const Charter& other) {
    return is_stranger(other) && own().lineage.restorations > 0 &&
           other.lineage.restorations > own().lineage.restorations;
  };
  // Not those that give way to us by that rule, or all would give up their logs at once.
  const auto stands_against = [&](const Charter& other) {
    const bool gives_way =
        (holds_out_ || other.lineage.restorations > 0) && own().lineage.restorations > other.lineage.restorations;
    return is_stranger(other) && !gives_way;
  };
  return Count(knows_better) > 0 || Count(started_over_later) > 0 || Most(stands_against);
}

// Only once the first founder has its log. A new etcd asks the others about itself before it answers anyone, so those
// that start together each wait a second for every other.
const Charter* Council::Invitation() const {
  for (const auto& other : charters_) {
    if (other && other->has_log() && other->lineage.restorations == 0 &&
        std::ranges::count(other->lineage.founders, own().nonce) > 0) {
      return &*other;
    }
  }
  return nullptr;
}

// A member whose history an empty one should join: the one with the most company.
const Charter* Council::Elder() const {
  const auto standing = [&](const std::optional<Charter>& charter) -> std::pair<std::size_t, std::uint64_t> {
    if (!charter || !charter->has_log()) return {};
    return {Count([&](const Charter& other) { return other.lineage.founders == charter->lineage.founders; }),
            charter->lineage.restorations};
  };
  const auto& elder = *std::ranges::max_element(charters_, {}, standing);
  return standing(elder).first > 0 ? &*elder : nullptr;
}

Charter Council::WithKnownStamps(Charter charter) const {
  for (const auto& other : charters_) {
    if (other) charter.LearnStamps(*other);
  }
  return charter;
}

}  // namespace tine::etcd
