#pragma once

#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "base/wakeup.h"
#include "cluster/catalog/repair_queue.h"
#include "cluster/node/catalog.h"

namespace tine {

// Keeps three proven copies of each run in the shards that fall to this node, by driving a RepairQueue on a thread of
// its own. It only directs: a new holder fetches from the old ones, so no file passes through here.
class Repairer {
 public:
  explicit Repairer(const Catalog& catalog);

  void OnViewChanged();
  // Repairs that shard too, for a while.
  void StandIn(unsigned shard);
  // How many runs needed repair when it last looked.
  std::size_t backlog() const { return backlog_; }
  // How many runs of the shards that it stewards were short of copies then. Nothing if etcd did not answer.
  std::optional<std::uint64_t> short_runs() const {
    return short_runs_ < 0 ? std::nullopt : std::optional(short_runs_.load());
  }

 private:
  using Replies = std::vector<std::pair<RepairQueue::MessageId, Result<MendRuns::Reply>>>;
  // What other threads tell this one. A reply may come after the Repairer is gone.
  struct Inbox {
    Wakeup wakeup;
    Mutex mutex;
    bool view_changed GUARDED_BY(mutex) = false;
    std::map<unsigned, Deadline> standing_in GUARDED_BY(mutex);
    Replies replies GUARDED_BY(mutex);
  };

  void Run(const std::stop_token& stop);
  // Finds the runs that need repair, and plans their repair. Returns how long that plan may stand, unless the view
  // changes.
  std::chrono::nanoseconds Survey();
  std::vector<unsigned> WithStandIns(std::vector<unsigned> shards);
  // Those that have been absent for so long that their copies are made elsewhere.
  std::set<NodeId> TrackAbsences(const ClusterView& view, Deadline now);
  // Likewise, those that have been slow.
  std::set<NodeId> TrackSlowness(const ClusterView& view, Deadline now);
  // Whether there were any.
  bool ReadEntries();
  void SendMessages();
  void Commit(const std::vector<RunRepair>& finished);

  const Catalog& catalog_;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::atomic<std::size_t> backlog_ = 0;
  std::atomic<std::int64_t> short_runs_ = 0;

  // These belong to `thread_`.
  ClusterView last_view_;
  std::map<NodeId, Deadline> absent_since_;
  std::map<NodeId, Deadline> slow_since_;
  std::set<NodeId> lost_;
  Deadline vigilant_until_;
  RepairQueue queue_;

  std::jthread thread_;
};

}  // namespace tine
