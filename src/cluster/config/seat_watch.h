#pragma once

#include <optional>
#include <set>

#include "cluster/etcd/votes.h"
#include "net/deadline.h"

namespace tine {

// Says when a seat of etcd has been without a vote for so long that another node should have it. Only time in which our
// own member votes counts. journal/replacing-members.md has the reasoning. No I/O or clocks.
class SeatWatch {
 public:
  // For a node that is dead or has failed; for one that is live; and for one whose member is catching up.
  static constexpr std::chrono::seconds kPatienceWithLost{30};
  static constexpr std::chrono::seconds kPatienceWithLive{90};
  static constexpr std::chrono::minutes kPatienceWithLearner{10};

  // `votes` are those of the other seats, and empty while ours has none. Returns the node whose seat is to be moved.
  // None is while another seat may yet get its vote, so that etcd has one change at a time.
  std::optional<NodeId> Observe(const etcd::Votes& votes, const std::set<NodeId>& live, Deadline now);

  // Those whose seats were due to be moved, and have been. They are seated again only for want of others.
  [[nodiscard]] const std::set<NodeId>& unseated() const { return unseated_; }

 private:
  std::map<NodeId, Deadline> voteless_since_;
  std::optional<NodeId> due_;
  std::set<NodeId> unseated_;
};

}  // namespace tine
