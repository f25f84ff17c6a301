#include "compute/schedule/homes.h"

#include <ranges>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
namespace icl = boost::icl;

// A home is asked for within a round trip, and estimates are no better than this.
constexpr Duration kLeastGain = 10ms;
// Data that has been moved for a passing delay will have to move back.
constexpr int kMovesPerTheft = 2;
// A home that has stalled will be no quicker to send its data than to use it.
constexpr int kLatenessPerDelay = 4;

}  // namespace

std::vector<Homes::Place> Homes::PlacesOf(const Indexes& children) const {
  std::vector<Place> places;
  if (icl::length(children) > places_.size()) {
    for (const auto& [index, place] : places_) {
      if (icl::contains(children, index)) places.push_back(place);
    }
  } else {
    for (const std::uint32_t index : ListOf(children)) {
      if (const auto place = places_.find(index); place != places_.end()) places.push_back(place->second);
    }
  }
  std::ranges::sort(places);
  return places;
}

void Homes::Add(NodeId node, const Indexes& children, Time now) {
  Home& home = homes_[node];
  if (home.children.empty()) home.due = std::max(home.due, now);
  home.children += children;
  home.count += icl::length(children);
  for (const Place& place : PlacesOf(children)) home.sorted.insert(place);
  all_ += children;
  count_ += icl::length(children);
}

void Homes::Remove(Home& home, const Indexes& children) {
  home.children -= children;
  home.count -= icl::length(children);
  for (const Place& place : PlacesOf(children)) home.sorted.erase(place);
  all_ -= children;
  count_ -= icl::length(children);
}

void Homes::Remove(std::uint32_t index) {
  if (!icl::contains(all_, index)) return;
  for (auto& [node, home] : homes_) {
    if (icl::contains(home.children, index)) Remove(home, Indexes(Interval(index, index + 1)));
  }
}

Indexes Homes::Drop(NodeId node) {
  auto home = homes_.extract(node);
  const Indexes children = home ? home.mapped().children : Indexes();
  if (home) Remove(home.mapped(), children);
  return children;
}

std::uint64_t Homes::CountOf(NodeId node) const {
  const auto home = homes_.find(node);
  return home == homes_.end() ? 0 : home->second.count;
}

bool Homes::Has(NodeId node, std::uint32_t index) const {
  const auto home = homes_.find(node);
  return home != homes_.end() && icl::contains(home->second.children, index);
}

std::vector<NodeId> Homes::Nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, home] : homes_) {
    if (!home.children.empty()) nodes.push_back(node);
  }
  return nodes;
}

std::vector<std::uint32_t> Homes::Take(NodeId node, std::uint64_t most, const Times& times, Time now) {
  Home& home = homes_[node];
  std::vector<std::uint32_t> taken;
  Indexes all_taken;
  for (const Place& place : home.sorted | std::views::take(most)) all_taken.add(taken.emplace_back(place.index));
  if (taken.empty()) taken = ListOf(all_taken = FirstOf(home.children, most));
  Remove(home, all_taken);
  const std::int64_t turns = (std::ssize(taken) + times.slots - 1) / times.slots;
  home.due = now + (home.each > 0s ? home.each : times.each) * turns;
  return taken;
}

void Homes::ObserveTime(NodeId node, Duration worked) {
  Duration& each = homes_[node].each;
  each = each == 0s ? worked : each + (worked - each) / 4;
}

std::optional<Homes::Theft> Homes::BestTheft(const Times& times, Time now) const {
  std::optional<Theft> best;
  Duration best_gain{};
  for (const auto& [node, home] : homes_) {
    const std::int64_t count = static_cast<std::int64_t>(home.count);
    if (count == 0) continue;
    const Duration each = home.each > 0s ? home.each : times.each;
    const Duration back_in =
        home.due > now ? home.due - now : (now - home.due) / (times.move > 0s ? kLatenessPerDelay : 1);
    const Duration last_starts_in = back_in + each * ((count - 1) / times.slots);
    const Duration gain =
        last_starts_in - std::max(home.sent - now, Duration()) - kMovesPerTheft * times.move - kLeastGain;
    if (gain <= best_gain) continue;
    // So many that both nodes end together.
    const Duration both = each + std::max(times.each + times.move, times.sending * times.slots);
    const std::int64_t stolen = times.each > 0s ? (gain + kLeastGain) * times.slots / both : count / 2;
    best = {node, static_cast<std::uint64_t>(std::clamp<std::int64_t>(stolen, 1, (count + 1) / 2))};
    best_gain = gain;
  }
  return best;
}

Indexes Homes::Steal(const Theft& theft, NodeId thief, const Times& times, Time now) {
  Home& victim = homes_.at(theft.victim);
  Indexes stolen = victim.sorted.empty() ? LastOf(victim.children, theft.count) : Indexes();
  std::uint64_t count = 0;
  auto pieces = static_cast<std::int64_t>(icl::length(stolen));
  BlockIndex last{};
  for (const Place& place : victim.sorted | std::views::reverse) {
    const bool is_with_last = BlockOf(place.address) == std::exchange(last, BlockOf(place.address));
    if (count >= (is_with_last ? std::min(2 * theft.count, victim.count * 2 / 3) : 0) && count >= theft.count) break;
    stolen.add(place.index);
    ++count;
    pieces += is_with_last ? 0 : 1;
  }
  victim.sent = std::max(victim.sent, now) + times.sending * pieces;
  Remove(victim, stolen);
  Add(thief, stolen, now);
  return stolen;
}

}  // namespace tine::schedule
