#include "compute/schedule/homes.h"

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

void Homes::Add(NodeId node, const Indexes& children, Time now) {
  Home& home = homes_[node];
  if (home.children.empty()) home.due = std::max(home.due, now);
  home.children += children;
  all_ += children;
}

void Homes::Remove(std::uint32_t index) {
  if (!icl::contains(all_, index)) return;
  all_.subtract(index);
  for (auto& [node, home] : homes_) home.children.subtract(index);
}

void Homes::Drop(NodeId node) {
  if (const auto home = homes_.extract(node)) all_ -= home.mapped().children;
}

std::uint64_t Homes::CountOf(NodeId node) const {
  const auto home = homes_.find(node);
  return home == homes_.end() ? 0 : icl::length(home->second.children);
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

Indexes Homes::Take(NodeId node, std::uint64_t most, const Times& times, Time now) {
  Home& home = homes_[node];
  const Indexes taken = FirstOf(home.children, most);
  home.children -= taken;
  all_ -= taken;
  const std::int64_t turns = (icl::length(taken) + times.slots - 1) / times.slots;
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
    const std::int64_t count = icl::length(home.children);
    if (count == 0) continue;
    const Duration each = home.each > 0s ? home.each : times.each;
    const Duration back_in =
        home.due > now ? home.due - now : (now - home.due) / (times.move > 0s ? kLatenessPerDelay : 1);
    const Duration last_starts_in = back_in + each * ((count - 1) / times.slots);
    const Duration gain = last_starts_in - kMovesPerTheft * times.move - kLeastGain;
    if (gain <= best_gain) continue;
    // So many that both nodes end together.
    const Duration both = each + times.each + times.move;
    const std::int64_t stolen = times.each > 0s ? (gain + kLeastGain) * times.slots / both : count / 2;
    best = {node, static_cast<std::uint64_t>(std::clamp<std::int64_t>(stolen, 1, (count + 1) / 2))};
    best_gain = gain;
  }
  return best;
}

Indexes Homes::Steal(const Theft& theft, NodeId thief, Time now) {
  Indexes& victims = homes_.at(theft.victim).children;
  const Indexes stolen = LastOf(victims, theft.count);
  victims -= stolen;
  Add(thief, stolen, now);
  return stolen;
}

}  // namespace tine::schedule
