#pragma once

#include <vector>

#include "schedule/link.h"

namespace tine::schedule {

// Workers remember their results for a lead's successor, but those of the children that the lead ran itself would die
// with it. So it sends copies to one other node. Nothing is acknowledged: a copy that is lost costs a task run again.
class Spares {
 public:
  explicit Spares(Link& link) : link_(link) {}

  // For each task that ends on this node.
  void OnFinished(const Finished& finished);

 private:
  Link& link_;
  std::vector<Finished> unsent_;
  Duration unsent_time_{};
  std::size_t unsent_bytes_ = 0;
};

}  // namespace tine::schedule
