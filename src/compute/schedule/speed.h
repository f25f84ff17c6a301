// How much of a processor tasks get, and what follows from that. See journal/slow-machines.md.
#pragma once

#include <optional>

#include "compute/schedule/messages.h"

namespace tine::schedule {

// The share of a processor that one task, or all of a node's, have lately had while they were in slots.
class Speed {
 public:
  // It says nothing until it has seen `window` of slot time, and then goes mostly by the last so much.
  explicit Speed(Duration window) : window_(window) {}

  void Observe(Duration offered, Duration used);
  Duration seen() const { return seen_; }
  // From a hundredth to 1.
  std::optional<double> share() const;

 private:
  Duration window_;
  Duration seen_{};
  double offered_ = 0;
  double used_ = 0;
};

// What the better of the cluster's nodes give. `percents` has one for each node, as in Load.
std::uint32_t UsualSpeed(std::vector<std::uint32_t> percents);
// `share` over that; or 1 if it is unknown, or not clearly less.
double RelativeSpeed(std::optional<double> share, const Load& cluster);
// What a task may have left that was expected to take `length`, which is zero if unknown.
Duration LeftOf(Duration length, Duration done);
// Whether a task that has so much left, at that relative speed, would hold up the end, and end sooner on another node.
bool IsWorthMoving(Duration left, double speed, const Load& cluster);

}  // namespace tine::schedule
