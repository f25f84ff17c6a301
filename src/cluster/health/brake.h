#pragma once

#include <vector>

#include "cluster/etcd/membership.h"
#include "cluster/health/strain.h"

namespace tine::health {

// When many leases run out together, or any does while this node is strained, the likeliest cause is overload. To
// replace those nodes' leads and copy their runs would add to it. So this node's view *holds* them as live for two more
// leases of unstrained time, unless their ports refuse a connection. Takeovers, repair and the choice of stewards all
// go by that view, and need no brake of their own. But overload does not take a whole rack and spare the others, so
// such a rack is let go at once. A view may always lag, so no answer depends on this. No I/O or clocks.
class Brake {
 public:
  Brake(NodeId self, Duration lease) : self_(self), lease_(lease) {}

  // By node id. Nodes with equal numbers fail together.
  void SetRacks(std::vector<std::uint32_t> racks) { racks_ = std::move(racks); }
  // Gives the roster with the nodes that are held. The same roster may come again.
  etcd::LiveNodes OnRoster(const etcd::LiveNodes& roster, const Strain& strain, Time now);
  // Both return whether a node was let go.
  bool Tick(const Strain& strain, Time now);
  bool OnRefused(NodeId node);
  // The held nodes that it is time to dial: one in an unstrained second, and two for each that has refused. Each is
  // given once.
  std::vector<NodeId> TakeDueDials(const Strain& strain, Time now);

  // Lately, whether they are back or not. Those that were found dead do not count.
  bool HaveManyLapsed(Time now) const;
  bool holds_any() const { return !held_.empty(); }

 private:
  struct Held {
    etcd::Incarnation incarnation{};
    Duration left{};
    bool was_dialled = false;
  };

  bool AreMany(std::size_t lapses) const;
  bool HasLatelyLapsed(NodeId node, Time now) const;
  // Returns whether there were any.
  bool LetWholeRacksGo(const Strain& strain, Time now);

  const NodeId self_;
  const Duration lease_;
  std::vector<std::uint32_t> racks_;
  etcd::LiveNodes roster_;
  std::size_t most_nodes_ = 0;  // That the roster has had.
  std::map<NodeId, Time> lapsed_at_;
  std::map<NodeId, Held> held_;
  Time last_tick_;
  Time next_dial_;
  std::size_t earned_dials_ = 0;
};

}  // namespace tine::health
