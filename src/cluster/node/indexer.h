#pragma once

#include <map>
#include <thread>

#include "base/wakeup.h"
#include "cluster/catalog/shard_index.h"
#include "cluster/node/peers.h"

namespace tine {

// Keeps an index of each shard for which this node is the steward or a deputy, or about which it has lately been asked,
// and puts its questions to the holders that have restarted. Thread-safe.
class Indexer {
 public:
  Indexer(RunTable& table, Peers& peers);

  void OnViewChanged() { inbox_->wakeup.Ring(); }
  std::shared_ptr<ShardIndex> Of(unsigned shard);

  // Of the whole cluster: asks those who keep each shard's index. It blocks.
  Result<SearchShard::Reply> Search(const RunQuery& query, std::optional<ListingOptions> listing = {});

 private:
  struct Kept {
    std::shared_ptr<ShardIndex> index;
    Deadline wanted_until;
  };
  struct Answer {
    unsigned shard;
    CheckCopies question;
    Result<CheckCopies::Reply> lacking;
  };
  // An answer may come after the Indexer is gone.
  struct Inbox {
    Wakeup wakeup;
    Mutex mutex;
    std::vector<Answer> answers GUARDED_BY(mutex);
  };
  struct Failing {
    Deadline since;
    Deadline next_try;
  };

  // For when the indexes have learned what no change of view, and no write of an entry, has shown.
  void WakeRepairer();
  void Run(const std::stop_token& stop);
  std::map<unsigned, std::shared_ptr<ShardIndex>> ChooseShards(const ClusterView& view);
  void TakeIn(const Answer& answer, ShardIndex& index);
  void Ask(unsigned shard, ShardIndex& index, const ClusterView& view);

  RunTable& table_;
  Peers& peers_;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  Mutex mutex_;
  std::map<unsigned, Kept> kept_ GUARDED_BY(mutex_);

  // These belong to `thread_`.
  std::set<std::pair<unsigned, NodeId>> asking_;
  std::map<Member, Failing> failing_;

  std::jthread thread_;
};

}  // namespace tine
