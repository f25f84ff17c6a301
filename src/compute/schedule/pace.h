#pragma once

#include <map>

#include "compute/schedule/messages.h"

namespace tine::schedule {

// How long the children of one fork take, and on which nodes.
class Pace {
 public:
  static constexpr Duration kLong = std::chrono::seconds(1);

  // As the previous round's children did.
  void Expect(Duration took) { recent_ = took; }
  // That a child `waited` for its data says nothing of its node's speed, nor that it was expected to take
  // `length_ratio` times as long as most.
  void Observe(NodeId node, Duration took, Duration waited = {}, double length_ratio = 1);

  // Zero until that is clear: the first few short ones are slowed by cold sandboxes.
  Duration Typical() const;
  // Of those that have ended, without their waits for data.
  Duration work() const { return work_; }
  std::int64_t count() const { return static_cast<std::int64_t>(all_.count); }
  // How many make up one slot's share of a lease: one if they are long or unknown, more if a round trip would show.
  std::uint64_t TasksPerLease() const;
  // Whether the node takes several times as long as the rest, beyond what uneven tasks could explain. One long task
  // says nothing about its node, so its age alone never earns it a backup.
  bool IsSlow(NodeId node) const;
  // And it has shown that so often that a cold start does not explain it either.
  bool IsSteadilySlow(NodeId node) const { return IsSlow(node) && by_node_.at(node).count >= kSteady; }
  // Whether a child of that age has taken many times as long as any of a good number that have ended.
  bool IsOutlier(Duration age) const;
  bool HasFinishedAny(NodeId node) const { return by_node_.contains(node); }

 private:
  static constexpr double kSteady = 4;

  // Of the logarithms of times, which tames heavy tails.
  struct Sums {
    double count = 0;
    double sum = 0;
    double squares = 0;
  };

  Duration recent_{};
  Duration longest_{};
  Duration work_{};
  Sums all_;
  std::map<NodeId, Sums> by_node_;
};

}  // namespace tine::schedule
