#pragma once

#include <cstdint>
#include <string>

#include "base/level.h"

namespace tine {

// What a node tells any client that probes it.
struct NodeStatus {
  bool ready = false;                   // It is registered in etcd, and its own etcd member, if it has one, votes.
  std::int64_t newest_incarnation = 0;  // Of the live nodes it knows. Ready nodes that agree on it know each other.
  std::uint64_t generation = 0;         // Of the cluster's configuration, as it has applied it.
  std::uint64_t bytes_sent = 0;         // On its own port and to other nodes', as encrypted, since its process started.
  std::uint64_t bytes_received = 0;
  std::uint64_t messages_sent = 0;  // To and from other nodes, likewise.
  std::uint64_t messages_received = 0;
  std::uint64_t connections = 0;        // To other nodes, now.
  std::uint64_t memory_bytes = 0;       // Its budget.
  std::uint64_t peak_memory_bytes = 0;  // The most that it has used.
  std::string trouble;                  // Why it will not become ready until someone helps; or empty.
  std::string waiting;                  // For whom its member of etcd is waiting; or empty.
  bool needs_recover = false;           // Nobody is left to wait for.
  std::uint64_t vacant_seats = 0;       // See etcd::Member.
  std::string health = "ok";            // Or "slow" or "failed": see health/report.h.
  std::string health_reason;
  bool cluster_file_is_fixed = false;  // It may not rewrite the cluster.toml that it was given.
  std::string release;
  LevelRange levels;             // At which that release can work.
  bool has_runs = false;         // It leads some, or has worked on some that are not over.
  bool is_saving_tasks = false;  // It is draining, and would lose work if it were stopped now.
  std::string tool_trouble;      // Why it can confine no tool; or empty.
  TINE_FIELDS(ready, newest_incarnation, generation, bytes_sent, bytes_received, messages_sent, messages_received,
              connections, memory_bytes, peak_memory_bytes, trouble, waiting, needs_recover, vacant_seats, health,
              health_reason, cluster_file_is_fixed)
  TINE_ADDED_FIELDS(release, levels, has_runs, is_saving_tasks, tool_trouble)
};

}  // namespace tine
