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

// What those attempts had to handle. Unlike times, these repeat well on a busy host.
struct Counts {
  std::uint64_t faults = 0;       // Times that a task stopped for its node to map something.
  std::uint64_t fresh_bytes = 0;  // Of memory for blocks, taken from the hosts and not reused.
  std::uint64_t moved_bytes = 0;  // Of blobs, from one node to another.
  std::uint64_t scouts = 0;       // Children that were first run only to see where their data is.
  TINE_FIELDS(faults, fresh_bytes, moved_bytes, scouts)
  bool operator==(const Counts&) const = default;

  Counts& operator+=(const Counts& other_nodes) {
    faults += other_nodes.faults;
    fresh_bytes += other_nodes.fresh_bytes;
    moved_bytes += other_nodes.moved_bytes;
    scouts += other_nodes.scouts;
    return *this;
  }
};

struct Profile {
  Usage usage;
  std::optional<CriticalPath> path;  // The root's, if it has ended.
  Counts counts;                     // Zeros, for a run of 0.6.0 or earlier.
  TINE_FIELDS(usage, path)
  TINE_ADDED_FIELDS(counts)
};

}  // namespace tine
