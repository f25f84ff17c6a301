#pragma once

#include <condition_variable>

#include "cluster/node/catalog.h"

namespace tine {

// Asks those who keep each shard's index. It blocks, and never fails: it calls runs late.
Digests ReadDigestsFor(const Catalog& catalog, const User& reader, std::span<const RunId> runs);

// The digests of the runs of the shards that this node indexes. It asks for one only when a reader does, so a night
// that nobody looks at costs nothing; and however many look, each lead is asked about once a second. Thread-safe.
class DigestCache {
 public:
  explicit DigestCache(const Catalog& catalog) : catalog_(catalog) {}

  // It blocks.
  Digests Collect(const CollectDigests& request);

 private:
  struct Kept {
    // What it is a digest of: a settled run's revision, or an open one's epoch and lead.
    std::tuple<etcd::Revision, Epoch, std::optional<NodeId>> version;
    Bytes digest;  // Empty if there is none.
    Deadline asked_at;
    Deadline wanted_at;
    Deadline awaited_until;  // All readers together wait for one request for so long.
    bool is_due = false;     // The answer to a request.
    bool is_away = false;    // Its source did not answer the last one, so no reader waits for the next.
  };
  // An answer may come after the cache is gone.
  struct State {
    Mutex mutex;
    std::condition_variable_any answered;
    std::map<RunId, Kept> kept GUARDED_BY(mutex);
  };

  // Those that the reader may read, with what the index says of them. Those of an index that cannot say go in `late`.
  std::map<RunId, RecentRuns::Run> FindReadable(const CollectDigests& request, Digests& late);
  void Ask(RunId run, const RecentRuns::Run& listed);
  void Trim() REQUIRES(state_->mutex);

  const Catalog& catalog_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace tine
