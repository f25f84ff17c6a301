// How busy a node is, for people and their monitoring.
#pragma once

#include <optional>
#include <string>

#include "compute/schedule/ticket.h"

namespace tine {

// dashboard/metrics.cc says what each means.
struct VaultLoad {
  bool failed = false;
  std::uint64_t failures = 0;
  std::uint64_t scrubbed_bytes = 0;
  std::uint64_t scrub_passes = 0;
  std::uint64_t scrub_errors = 0;
  std::chrono::milliseconds scrub_age{};
  std::uint64_t proved_bytes = 0;
  std::uint64_t damaged_blobs = 0;
  std::uint64_t damaged_copies = 0;
  std::uint64_t mended_copies = 0;
  std::optional<std::uint64_t> runs_short_of_copies;
  TINE_FIELDS(failed, failures, scrubbed_bytes, scrub_passes, scrub_errors, scrub_age, proved_bytes, damaged_blobs,
              damaged_copies, mended_copies, runs_short_of_copies)
};

struct NodeLoad {
  std::string host;
  VaultLoad vault;
  Workload work;
  std::uint64_t runs_led = 0;
  std::uint64_t runs_queued = 0;  // Waiting for it to lead them.
  std::uint64_t runs_to_repair = 0;
  std::uint64_t live_nodes = 0;
  std::uint64_t memory_budget_bytes = 0;
  std::uint64_t resident_bytes = 0;
  std::uint64_t free_disk_bytes = 0;
  std::chrono::nanoseconds disk_wait{};  // See health::DiskProbe.
  std::uint64_t slow_nodes = 0;
  std::uint64_t failed_nodes = 0;
  std::uint64_t runs_in_bin = 0;  // In its shards.
  std::uint64_t bytes_in_bin = 0;
  std::uint64_t unreadable_entries = 0;  // How often it has met one in etcd.
  TINE_FIELDS(host, vault, work, runs_led, runs_queued, runs_to_repair, live_nodes, memory_budget_bytes, resident_bytes,
              free_disk_bytes, disk_wait, slow_nodes, failed_nodes, runs_in_bin, bytes_in_bin, unreadable_entries)
};

struct SurveyedNode {
  NodeId id{};
  bool live = false;
  bool draining = false;
  std::optional<NodeLoad> load;  // If it answered.
  TINE_FIELDS(id, live, draining, load)
};

}  // namespace tine
