#pragma once

#include <condition_variable>
#include <optional>

#include "base/mutex.h"
#include "cluster/catalog/run_table.h"
#include "net/deadline.h"

namespace tine {

// Counts the runs that are short of copies, for `cluster status`. That takes a listing of every run, and scripts poll
// it. So while the same nodes are live, a count of many runs stands for several times as long as it took, up to a
// few seconds; and they are counted by one caller at a time. Thread-safe.
class ShortRunCounter {
 public:
  // Shows every run to the filter, or else returns it; or fails.
  using Lister = std::function<Result<std::vector<StoredEntry>>(const RunTable::Filter&)>;

  explicit ShortRunCounter(Lister list) : list_(std::move(list)) {}

  Result<std::uint64_t> Count(const ClusterView& view);

 private:
  struct Counted {
    etcd::LiveNodes live;
    std::size_t copies = 0;
    std::uint64_t short_runs = 0;
    Deadline stands_until;
  };

  const Lister list_;
  Mutex mutex_;
  std::condition_variable_any count_ended_;
  unsigned counts_going_on_ GUARDED_BY(mutex_) = 0;
  std::optional<Counted> last_ GUARDED_BY(mutex_);
};

}  // namespace tine
