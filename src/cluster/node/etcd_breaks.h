#pragma once

#include <functional>

#include "base/mutex.h"
#include "cluster/config/plan.h"

namespace tine {

// Counts the moments at which etcd could have forgotten a write behind this node's back. After each it must be proved
// again; see etcd/proved_store.h. Thread-safe.
class EtcdBreaks {
 public:
  using Counter = std::function<std::uint64_t()>;

  // See etcd::Continuity and etcd::Member::lost_quorums. Either may be empty.
  EtcdBreaks(Counter of_connections, Counter of_member, bool etcd_is_sites, NodeId self, const ClusterConfig& cluster)
      : etcd_is_sites_(etcd_is_sites),
        self_(self),
        connections_{std::move(of_connections)},
        member_{std::move(of_member)} {
    SetConfig(cluster);
  }

  // A node with a seat knows what became of the members. Any other has only its connections to go by.
  void SetConfig(const ClusterConfig& cluster) {
    Count();
    const bool has_seat = !etcd_is_sites_ && cluster.EtcdPosition(self_);
    const bool matter = etcd_is_sites_ || !WitnessesOf(cluster).empty();
    const MutexLock lock(mutex_);
    // One that must now go by its connections has not done so until now, and may have slept through the change.
    const bool did_matter = std::exchange(connections_.matters, matter && !has_seat);
    count_ += connections_.matters && !did_matter;
    member_.matters = matter && has_seat;
  }

  std::uint64_t Count() {
    const MutexLock lock(mutex_);
    for (Source* source : {&connections_, &member_}) {
      const std::uint64_t now = source->count ? source->count() : 0;
      count_ += std::exchange(source->seen, now) < now && source->matters;
    }
    return count_;
  }

  // Whether they matter or not, by the configuration that this node knows.
  std::uint64_t CountOfConnections() {
    Count();
    const MutexLock lock(mutex_);
    return connections_.seen;
  }

 private:
  struct Source {
    Counter count;
    bool matters = false;
    std::uint64_t seen = 0;
  };

  const bool etcd_is_sites_;
  const NodeId self_;
  Mutex mutex_;
  Source connections_ GUARDED_BY(mutex_);
  Source member_ GUARDED_BY(mutex_);
  std::uint64_t count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace tine
