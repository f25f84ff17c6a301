#pragma once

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
  Result<> CheckPackSizesIn(etcd::Incarnation life);

  Holdings& holdings_;
  Vault& vault_;
  Mutex mutex_;
  etcd::Incarnation packs_checked_in_ GUARDED_BY(mutex_) = kUnproven;
};

}  // namespace tine
