// Seats that were moved out of a rack or host while it was down must go back once it is up. Otherwise they gather in
// the others, and the loss of one of those stops etcd. See journal/replacing-members.md. No I/O or clocks.
#pragma once

#include "cluster/config/plan.h"
#include "net/deadline.h"

namespace tine {

// Whether fewer pairs of its seats share a rack; or as many, and fewer share a host.
bool IsBetterSpread(const ClusterConfig& cluster, const ClusterConfig& than);

// The node whose seat would be best spread by moving it to one of `candidates`. None before the cluster's first change.
std::optional<NodeId> FindCrowdedSeat(const ClusterConfig& cluster, const std::vector<NodeId>& candidates);

// Leaves an administrator's command time to spread the seats itself. The wait doubles after each change that ends one,
// so a node whose member cannot run is offered a seat ever more rarely.
class SpreadDelay {
 public:
  static constexpr std::chrono::seconds kFirst{30};
  static constexpr std::chrono::seconds kLongest{3600};

  // Whether the seats of that generation have been crowded for long enough.
  bool Observe(bool is_crowded, std::uint64_t generation, Deadline now);

 private:
  std::uint64_t generation_ = 0;
  std::optional<Deadline> crowded_since_;
  std::chrono::seconds delay_ = kFirst;
};

}  // namespace tine
