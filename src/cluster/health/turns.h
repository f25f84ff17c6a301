#pragma once

#include <algorithm>
#include <cmath>

#include "base/rendezvous.h"
#include "cluster/health/record.h"

namespace tine::health {

// Each report goes to every node, so a thousand nodes that all have something to say would swamp etcd, and then have
// more to say. So after any report has changed, each node waits for a time of its own before it changes its own. Few
// times are short, so however many wait, only a handful speak before the others hear of it and draw again. These are
// the exponential timers of multicast feedback (Nonnenmacher and Biersack). A small cluster does not wait.
inline Duration WaitToReport(NodeId self, std::uint64_t draw, std::size_t nodes, Duration etcd_round_trip) {
  constexpr std::size_t kNodesPerStep = 64;
  constexpr std::chrono::milliseconds kStep{512};
  constexpr std::chrono::duration<double> kHarmlessRoundTrip{0.25};
  constexpr double kMostStretch = 8;
  if (nodes < kNodesPerStep) return {};
  const double uniform = std::ldexp(static_cast<double>(std::to_underlying(KeyFor(PlacementKey{draw}, self))), -64);
  const double part = std::max(0.0, 1 + std::log(uniform) / std::log(static_cast<double>(nodes)));
  const double stretch = std::clamp(etcd_round_trip / kHarmlessRoundTrip, 1.0, kMostStretch);
  return std::chrono::ceil<Duration>(static_cast<int>(nodes / kNodesPerStep) * kStep * part * stretch);
}

}  // namespace tine::health
