#include "compute/schedule/layout.h"

#include <cmath>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
namespace icl = boost::icl;

constexpr Duration kLongestEdgeWait = 20ms;  // A few round trips. A longer wait is for something else.
constexpr int kMostBackOffs = 4;
constexpr int kMakespanPerNoise = 8;
constexpr int kMovePerRegret = 8;  // A loop that has begun is likely to go on for so many rounds.

std::uint32_t MiddleOf(const Indexes& children) { return icl::last(FirstOf(children, icl::length(children) / 2 + 1)); }

}  // namespace

void Balance::Observe(NodeId node, Duration worked, Duration waited) {
  Tally& tally = tallies_[node];
  tally = {tally.count + 1, tally.worked + worked, tally.waited + waited};
}

Balance Balance::Next(Layout& last, Duration move, std::uint32_t slots) const {
  Balance latest;
  Balance next;
  next.tidyings_ = tidyings_;
  if (moving_time_ > 0s) {  // Such a round shows nothing of the nodes' speeds.
    next.per_child_ = per_child_;
    return next;
  }
  Duration waited{};
  std::int64_t stretches = 0;
  for (const auto& [node, children] : last) {
    const auto tally = tallies_.find(node);
    if (tally == tallies_.end()) return next;
    const auto& [count, worked, its_waits] = tally->second;
    const Duration now = latest.per_child_[node] = std::max<Duration>(worked / slots / count, 1ns);
    const auto before = per_child_.find(node);
    next.per_child_[node] = before == per_child_.end() ? now : before->second + (now - before->second) / 4;
    waited += its_waits;
    stretches += icl::interval_count(children);
  }
  if (last.size() < 2) return next;

  const Duration per_edge = std::min(waited / stretches / slots, kLongestEdgeWait);
  Layout tidy = next.Tidied(last);
  // The mean lags behind a change, and one round is noisy. So both must agree.
  const auto loss = [&](const Balance& speeds) {
    const Duration best = speeds.Makespan(tidy, per_edge);
    return speeds.Makespan(last, per_edge) - best - best / kMakespanPerNoise;
  };
  next.regret_ = std::max(regret_ + std::min(loss(next), loss(latest)), Duration());
  std::int64_t most_gained = 0;
  for (const auto& [node, children] : tidy) {
    most_gained = std::max<std::int64_t>(most_gained, icl::length(children - last.at(node)));
  }
  // If tidying has not helped, the trouble is something that it does not know of, such as other runs.
  if (next.regret_ * kMovePerRegret > move * most_gained * (1 << (2 * tidyings_))) {
    next.tidyings_ = std::min(tidyings_ + 1, kMostBackOffs);
    last = std::move(tidy);
    next.regret_ = 0s;
    next.moving_time_ = move * most_gained;
  }
  return next;
}

Duration Balance::Makespan(const Layout& layout, Duration per_edge) const {
  Duration longest{};
  for (const auto& [node, children] : layout) {
    const std::int64_t count = icl::length(children);
    const std::int64_t stretches = icl::interval_count(children);
    longest = std::max(longest, per_child_.at(node) * count + per_edge * stretches);
  }
  return longest;
}

// The nodes keep their order, so that as little as possible moves.
Layout Balance::Tidied(const Layout& layout) const {
  std::map<std::uint32_t, NodeId> order;
  Indexes left;
  double speed_left = 0;
  const auto speed_of = [&](NodeId node) { return 1 / static_cast<double>(per_child_.at(node).count()); };
  for (const auto& [node, children] : layout) {
    order[MiddleOf(children)] = node;
    left += children;
    speed_left += speed_of(node);
  }
  Layout tidy;
  for (const auto& [middle, node] : order) {
    const double share = speed_of(node) / std::exchange(speed_left, speed_left - speed_of(node));
    tidy[node] = FirstOf(left, std::llround(share * static_cast<double>(icl::length(left))));
    left -= tidy[node];
  }
  return tidy;
}

}  // namespace tine::schedule
