// What is kept of where a run's time went. src/tools/report/profile.h makes sense of it.
#pragma once

#include <optional>

#include "base/profile/critical_path.h"

namespace tine {

// The attempts that have ended, on one node or on several.
struct Usage {
  PhaseTimes root;
  PhaseTimes others;
  std::uint32_t nodes = 0;
  std::uint32_t slots = 0;  // All that those nodes have.
  TINE_FIELDS(root, others, nodes, slots)
  bool operator==(const Usage&) const = default;

  // On one node.
  void Count(const TaskId& task, const PhaseTimes& times, std::uint32_t node_slots) {
    (task.is_root() ? root : others) += times;
    nodes = 1;
    slots = node_slots;
  }

  Usage& operator+=(const Usage& other_nodes) {
    root += other_nodes.root;
    others += other_nodes.others;
    nodes += other_nodes.nodes;
    slots += other_nodes.slots;
    return *this;
  }
};

struct Profile {
  Usage usage;
  std::optional<CriticalPath> path;  // The root's, if it has ended.
  TINE_FIELDS(usage, path)
  TINE_ADDED_FIELDS()
};

}  // namespace tine
