#pragma once

#include <unordered_map>

#include "execute/task/event.h"

namespace tine {

// The events of one task, from its start.
class Journal {
 public:
  void Add(TaskEvent event);

  std::size_t size() const { return events_.size(); }
  bool HasJoinOf(const TaskId& child) const { return joins_.contains(child.number()); }
  // Up to that join, which is the last. If it ended a call that reduced, the totals follow it.
  std::vector<TaskEvent> ThroughJoinOf(const TaskId& child) const;

 private:
  std::vector<TaskEvent> events_;
  std::unordered_map<std::uint32_t, std::size_t> joins_;  // Positions in `events_`, by child.
};

}  // namespace tine
