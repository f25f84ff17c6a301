#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/wakeup.h"
#include "base/worker_pool.h"
#include "catalog/repair_queue.h"
#include "node/catalog.h"

namespace tine {

// Keeps three proven copies of each run in the shards that fall to this node. It only directs: a new holder fetches
// from the old ones, so no file passes through here.
class Repairer {
 public:
  explicit Repairer(const Catalog& catalog);
  ~Repairer();

  void OnViewChanged() { wakeup_.Ring(); }
  // How many runs needed repair when it last looked.
  std::size_t backlog() const { return backlog_; }

 private:
  void Run(const std::stop_token& stop);
  // Returns how long to wait for the next round, unless the view changes.
  std::chrono::nanoseconds Round();
  // Those that have been absent for so long that their copies are made elsewhere.
  std::set<NodeId> TrackAbsences(const ClusterView& view, Deadline now);
  void Work();

  const Catalog& catalog_;

  // These belong to `thread_`.
  ClusterView last_view_;
  std::map<NodeId, Deadline> absent_since_;
  Deadline vigilant_until_;

  std::atomic<std::size_t> backlog_ = 0;

  std::mutex mutex_;
  std::set<NodeId> lost_;
  RepairQueue queue_;
  std::size_t busy_lanes_ = 0;

  Wakeup wakeup_;
  std::stop_source stop_lanes_;
  WorkerPool lanes_;
  std::jthread thread_;
};

}  // namespace tine
