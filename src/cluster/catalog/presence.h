#pragma once

#include <unordered_map>

#include "base/mutex.h"
#include "cluster/catalog/holdings.h"
#include "cluster/catalog/index_messages.h"

namespace tine {

// A holder's side of CheckCopies. It goes by the vault's index and the sizes of its packs, which finds a disk that is
// empty, old or cut short. Rot is the scrubber's to find, as it is on a node that never restarts. Thread-safe.
class Presence {
 public:
  Presence(Holdings& holdings, Vault& vault) : holdings_(holdings), vault_(vault) {}

  Result<CheckCopies::Reply> Check(const CheckCopies& question);

 private:
  Result<> LookForDamage(etcd::Incarnation life) REQUIRES(mutex_);
  bool PinsShare(RunId run, ShareDigest digest);

  Holdings& holdings_;
  Vault& vault_;
  Mutex mutex_;
  // The rest stands for that life, and until the vault has found more damage.
  etcd::Incarnation life_ GUARDED_BY(mutex_) = kUnproven;
  std::uint64_t damaged_blobs_ GUARDED_BY(mutex_) = 0;
  std::set<RunId> damaged_ GUARDED_BY(mutex_);
  std::unordered_map<RunId, ShareDigest> found_ GUARDED_BY(mutex_);  // Three nodes ask about each run.
};

}  // namespace tine
