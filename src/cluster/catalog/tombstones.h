// If etcd forgets that a run was purged, the run would come back, with no files. So the holders of its results keep its
// tombstone, and put that back.
//
// A lead that was replaced may have left its own result on some node, as a proposal. That would be adopted: a second
// answer. So the tombstone of a run that had several leads is *needed*: no holder lets go without it.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "cluster/catalog/run_entry.h"

namespace tine {

// One small file for each. Thread-safe; calls wait for the disk.
class Tombstones {
 public:
  explicit Tombstones(std::filesystem::path folder, std::filesystem::path vault_folder = {})
      : folder_(std::move(folder)), vault_folder_(std::move(vault_folder)) {}

  // Whether another result than that of `held` may have been proposed.
  static bool IsNeededFor(const RunEntry& held) { return held.results() != nullptr && held.epoch > Epoch{1}; }

  // What to write in place of etcd's `entry`, in a new era.
  static std::optional<RunEntry> PutBack(const RunEntry& tombstone, const RunEntry& entry, bool is_in_doubt);
  // Whether the settled copy `held` is from before that purge, rather than from a later restore or import.
  static bool Outranks(const RunEntry& tombstone, const RunEntry& held) {
    return tombstone.version > held.version && PutBack(tombstone, held, /*is_in_doubt=*/false);
  }

  // Synced, so that no power cut takes both it and the copy.
  Result<> Save(const RunEntry& tombstone);
  // The same for one that is needed. On a full disk, it takes its room from the vault's reserve.
  Result<> SaveNeeded(const RunEntry& tombstone);
  // For one that comes from another node, and may have been long on its way.
  Result<> SaveIfLater(const RunEntry& tombstone);
  Result<std::vector<RunId>> List() const;
  // Nothing if it is damaged, and so as lost as on an emptied disk. Do not ask while etcd has the run as purged: there
  // are many, and one that cannot be read would hold up the cluster.
  Result<std::optional<RunEntry>> Load(RunId run) const;

 private:
  Result<> Write(const RunEntry& tombstone);

  const std::filesystem::path folder_;
  const std::filesystem::path vault_folder_;
  Mutex saving_;
};

}  // namespace tine
