#pragma once

#include <map>

#include "execute/task/read_ahead.h"

namespace tine {

// Follows the misses that are no part of a scan, to tell when a task is reading a table at random. If it and its
// siblings on the node will want most of the table between them, each miss had better fetch a whole group of blocks:
// a round trip costs as much as several blocks do. See journal/read-ahead.md.
class ReadAround {
 public:
  static constexpr std::uint32_t kGroupBlocks = 32;
  static constexpr std::uint32_t kRegionBlocks = 1024;

  // A table of more than `most_bytes` would not stay in the cache.
  explicit ReadAround(std::uint64_t most_bytes) : most_regions_(most_bytes / kBlockBytes / kRegionBlocks) {}

  void BeginTask(std::uint32_t siblings_here);
  // The task must wait for `block`, and has neither of its neighbours.
  void OnLoneMiss(BlockIndex block);
  bool IsInTable(BlockIndex block) const;
  // What to fetch for a miss in a table: its group or, once a quarter of its region's groups have been missed, all of
  // that region. One group at a time would leave the links idle while the task waits.
  ReadAhead::Blocks OnMissInTable(BlockIndex block);
  // The snapshot has changed.
  void Forget();

 private:
  bool IsReadingTable() const;

  const std::size_t most_regions_;
  std::uint32_t siblings_here_ = 1;
  std::map<std::uint32_t, std::uint32_t> table_regions_;  // With a bit for each group that has been asked for.

  // Of this task.
  std::map<std::uint32_t, std::uint32_t> missed_;  // For each region, a bit for each of its groups.
  std::uint64_t misses_ = 0;
  std::uint32_t missed_groups_ = 0;
};

}  // namespace tine
