#pragma once

#include <map>

#include "compute/schedule/indexes.h"
#include "compute/schedule/messages.h"

namespace tine::schedule {

// The children of one fork that each node is to have.
using Layout = std::map<NodeId, Indexes>;

// Keeps the layout of a loop's rounds in good shape. Following the last round moves nothing, but thefts leave ever more
// edges between nodes, at each of which children wait for their neighbours' data; and nodes differ in speed. So it
// counts what that costs, and once a few rounds of it would cost as much as moving, gives each node one stretch that
// suits its speed.
class Balance {
 public:
  // A child of this round.
  void Observe(NodeId node, Duration worked, Duration waited);
  // The next round's. `last` is where this round's children ran, and moving one's data takes `move`.
  Balance Next(Layout& last, Duration move, std::uint32_t slots) const;
  // How long this round should expect to spend on moving data, because it has been given a new layout.
  Duration moving_time() const { return moving_time_; }

 private:
  struct Tally {
    std::int64_t count = 0;
    Duration worked{};
    Duration waited{};
  };

  Duration Makespan(const Layout& layout, Duration per_edge) const;
  Layout Tidied(const Layout& layout) const;

  std::map<NodeId, Tally> tallies_;
  std::map<NodeId, Duration> per_child_;  // Of a node as a whole. A mean over rounds.
  Duration regret_{};
  Duration moving_time_{};
  int tidyings_ = 0;
};

}  // namespace tine::schedule
