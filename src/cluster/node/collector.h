#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "base/wakeup.h"
#include "cluster/node/catalog.h"
#include "cluster/node/census_taker.h"
#include "cluster/node/log_folder.h"
#include "compute/engine/engine.h"

namespace tine {

// Holds what this node keeps up against etcd: lets go of what no run needs, frees its space, and gives etcd back the
// runs that it has lost.
class Collector {
 public:
  Collector(const Catalog& catalog, SharedLogReplica& logs, CensusTaker& census_taker, Engine& engine);

  // Looks at this run soon. Without a hint, each is looked at now and then.
  void Hint(RunId run);
  // The node has been away, and may have missed hints.
  void ReviewAll();
  // For before a holder keeps a run: its SubmitTime starts again. This may wait for the disk.
  void Renew(RunId run);
  // Whether every run that it had when this node started has since been held up against etcd.
  bool has_reviewed_all() const { return has_reviewed_all_; }

 private:
  void Run(const std::stop_token& stop);
  Result<> ReviewDue();
  Result<> CollectIfDue();
  Result<> ReviewEngineIfDue();
  Result<bool> AbandonIfOverdue(const StoredEntry& current);
  Result<> Review(const StoredEntry& current, std::span<const LogName> logs);
  Result<> EndForsakenProposal(const StoredEntry& current);
  Result<> LeaveToRepair(const StoredEntry& current, std::span<const FileRef> pins);
  Result<> Offer(const StoredEntry& current);
  Result<> MendEntry(RunId run, bool tell_others);
  Result<> Restore(const StoredEntry& current);

  const Catalog& catalog_;
  SharedLogReplica& logs_;
  CensusTaker& census_taker_;
  Engine& engine_;
  std::atomic<bool> has_reviewed_all_ = false;

  Mutex abandoning_;  // Held from deciding to abandon a run until it has gone.
  std::map<RunId, Deadline> unknown_since_ GUARDED_BY(abandoning_);  // Runs that etcd does not have.

  // These belong to `thread_`.
  std::vector<RunId> unreviewed_;  // What is left of a full review.
  std::set<RunId> left_in_vain_;   // To repair. Their copies stay until the holders can be asked.
  Deadline last_unpinned_;
  Deadline last_collected_;
  Deadline next_engine_review_;

  std::mutex mutex_;
  std::set<RunId> hinted_;
  Deadline next_full_review_;

  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace tine
