// A lead that was replaced may have left its own result on some node, as a proposal. If etcd then forgets that the run
// was purged, that proposal is all that is left, and would be adopted: a second answer. So the holders of a run that
// had several leads keep its tombstone, and put that back.
#pragma once

#include <filesystem>
#include <map>

#include "catalog/run_entry.h"

namespace tine {

// One small file for each. Thread-safe for different runs; calls wait for the disk.
class Tombstones {
 public:
  explicit Tombstones(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Whether another result than that of `held` may have been proposed.
  static bool IsNeededFor(const RunEntry& held) { return held.results() != nullptr && held.epoch > Epoch{1}; }

  Result<> Save(const RunEntry& tombstone);
  // Without those that are damaged, which are as lost as on an emptied disk.
  Result<std::map<RunId, RunEntry>> Load() const;

 private:
  const std::filesystem::path folder_;
};

}  // namespace tine
