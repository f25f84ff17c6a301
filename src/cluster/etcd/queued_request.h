#pragma once

#include <utility>

#include "net/deadline.h"

namespace tine::etcd {

// While one exists, this thread serves a request that had to wait for its turn. A call to etcd persists for a few
// seconds, to ride out an election. A request that has spent that long in a queue does not spend it again on an etcd
// that is known to be away, or each would wait out the failures of all before it.
class QueuedRequest {
 public:
  explicit QueuedRequest(Deadline arrival) : outer_wait_(std::exchange(WaitOfThread(), Now() - arrival)) {}
  QueuedRequest(const QueuedRequest&) = delete;
  QueuedRequest& operator=(const QueuedRequest&) = delete;
  ~QueuedRequest() { WaitOfThread() = outer_wait_; }

  static Deadline Now() { return After(std::chrono::seconds(0)); }
  // Zero if this thread serves none.
  static Deadline::duration TimeWaited() { return WaitOfThread(); }

 private:
  static Deadline::duration& WaitOfThread() {
    thread_local Deadline::duration wait{};
    return wait;
  }

  const Deadline::duration outer_wait_;
};

}  // namespace tine::etcd
