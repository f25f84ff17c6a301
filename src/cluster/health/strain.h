#pragma once

#include <map>
#include <vector>

#include "cluster/health/record.h"

namespace tine::health {

// A node's own health, as one factor by which it stretches all its timeouts: Lifeguard's local health multiplier. It
// rises when the node's own ticks are late, and when answers from more hosts are slow than may be faulty at once. A
// peer that is dead or cut off gives no answer, so it never makes others slower to do without it.
// journal/overload.md has the measurements. No I/O or clocks.
class Strain {
 public:
  static constexpr double kMost = 16;

  // By node id. One slow host must not strain the whole cluster, however many nodes it has. But where there are only a
  // few hosts, or until this is called, each node counts as one.
  void SetHosts(std::vector<std::uint32_t> hosts);
  void OnAnswer(NodeId peer, Duration round_trip, Time now) { answers_[peer] = {round_trip, now}; }
  // For a tick that was due at `due`.
  void OnTick(Time due, Time now);

  // From 1 to kMost.
  double factor() const { return factor_; }
  // Whether silence is then more likely this node's fault, or the whole cluster's, than the peer's.
  bool is_high() const { return factor_ >= 2; }
  Duration operator()(Duration timeout) const { return std::chrono::ceil<Duration>(timeout * factor_); }

 private:
  struct Answer {
    Duration round_trip{};
    Time at;
  };

  Duration CommonRoundTrip() const;

  std::vector<std::uint32_t> hosts_;
  double factor_ = 1;
  Time last_tick_;
  std::map<NodeId, Answer> answers_;  // The last of each peer, while it is recent.
};

}  // namespace tine::health
