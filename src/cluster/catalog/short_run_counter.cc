#include "cluster/catalog/short_run_counter.h"

#include "cluster/catalog/upkeep.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr int kRestPerCount = 8;
constexpr Deadline::duration kLongestRest = 5s;
constexpr auto kLongestWait = 3s;  // By then the client has given up.

}  // namespace

Result<std::uint64_t> ShortRunCounter::Count(const ClusterView& view) {
  {
    const MutexLock lock(mutex_);
    for (const Deadline give_up = After(kLongestWait); last_; count_ended_.wait_until(mutex_, give_up)) {
      const bool stands = !Passed(last_->stands_until) && last_->live == view.live && last_->copies == view.copies();
      if (stands) return last_->short_runs;
      if (counts_going_on_ == 0) break;
      if (Passed(give_up)) return Fail(ErrorKind::kUnavailable, "the runs are still being counted");
    }
    ++counts_going_on_;
  }
  const Deadline start = After(0s);
  std::uint64_t all_runs = 0;
  std::uint64_t short_runs = 0;
  const auto runs = list_([&](const RunEntry& entry) {
    ++all_runs;
    short_runs += IsShortOfCopies(entry, view);
    return false;
  });
  const MutexLock lock(mutex_);
  --counts_going_on_;
  count_ended_.notify_all();
  if (!runs) return std::unexpected(runs.error());
  for (const StoredEntry& run : *runs) short_runs += IsShortOfCopies(run.entry, view);
  // One page may have been slow only because etcd was, and is cheap to read again.
  if (all_runs < RunTable::kPageEntries) return short_runs;
  last_ = {view.live, view.copies(), short_runs, After(std::min(kRestPerCount * (After(0s) - start), kLongestRest))};
  return short_runs;
}

}  // namespace tine
