#pragma once

#include <deque>
#include <memory>

#include "compute/schedule/placement.h"

namespace tine::schedule {

// The recent forks of this node's tasks that have finished, for later ones to follow.
class Rounds {
 public:
  // Forks of one parent with the same shape are taken for rounds of one loop.
  struct Shape {
    std::uint32_t count = 0;
    std::uint32_t rank = 0;  // How many forks just before it were yet to be joined: a loop may fork children singly.
    bool operator==(const Shape&) const = default;
  };

  void Add(const ForkId& id, Shape shape, std::unique_ptr<const Placement> placement);
  // Forgets the forks of `parent` whose first child is in [first, last].
  void Forget(const TaskId& parent, std::uint32_t first, std::uint32_t last);
  // Has a new fork follow the last of its shape, or else the last that had data.
  void Guide(const TaskId& parent, Shape shape, std::uint64_t fresh_bytes, Placement& placement) const;

 private:
  struct Round {
    ForkId id;
    Shape shape;
    std::unique_ptr<const Placement> placement;
  };

  std::deque<Round> rounds_;  // The newest first.
};

}  // namespace tine::schedule
