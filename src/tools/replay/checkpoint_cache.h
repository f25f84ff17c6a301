#pragma once

#include <filesystem>

#include "base/ids.h"
#include "runs/run/kept_checkpoints.h"

namespace tine {

// The checkpoints that replays have left on this host, in TINE_HOME: a file for each pack. Nothing is synced, and
// whatever goes wrong only costs a later replay time. Any number of processes may use it at once.
class CheckpointCache {
 public:
  // Those that were made longest ago make room.
  static constexpr std::uint64_t kMostBytes = 2ULL << 30;

  struct Found {
    CheckpointPack contents;
    std::shared_ptr<BlobSource> source;  // Has the pack. Its bytes need not be right.
  };

  CheckpointCache();

  std::vector<Found> Find(RunId run, const TaskId& task) const;
  void Add(RunId run, const CheckpointsToKeep& offered) const;
  void Remove(RunId run) const;

 private:
  Result<> Write(RunId run, const CheckpointsToKeep& offered) const;
  // Those whose names start so, the latest first.
  std::vector<std::filesystem::path> List(std::string_view prefix) const;
  void Trim(std::string_view prefix, std::size_t most_files) const;

  std::filesystem::path folder_;  // Empty if there is no home.
};

}  // namespace tine
