#pragma once

#include <deque>

#include "base/mutex.h"
#include "cluster/etcd/gateway.h"

namespace tine::etcd {

// Sends renewals of a lease, and waits for no answer. It has connections of its own, since a call that takes one of the
// gateway's may first have to wait for the answers to other calls. Thread-safe.
class RenewalPoster {
 public:
  explicit RenewalPoster(Gateway& gateway) : gateway_(gateway) {}

  // It waits only for a handshake, and for no longer than `patience`.
  void Post(LeaseId lease, std::chrono::milliseconds patience);
  // Closes its connections, unless it has lately been used.
  void CloseIfIdle();

 private:
  // One that can take a request now, if it has any or may dial another.
  std::unique_ptr<GatewayConnection> TakeFree(std::chrono::milliseconds patience) REQUIRES(mutex_);

  Gateway& gateway_;
  Mutex mutex_;
  std::deque<std::unique_ptr<GatewayConnection>> connections_ GUARDED_BY(mutex_);  // The least lately used is first.
  std::atomic<Deadline> idle_from_;
};

}  // namespace tine::etcd
