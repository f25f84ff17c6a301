#include "node/short_run_counter.h"

#include "catalog/upkeep.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr int kRestPerCount = 8;
constexpr Deadline::duration kLongestRest = 5s;

}  // namespace

Result<std::uint64_t> ShortRunCounter::Count(const ClusterView& view) {
  {
    const MutexLock lock(mutex_);
    const bool stands =
        last_ && !Passed(last_->stands_until) && last_->live == view.live && last_->copies == view.copies();
    if (stands) return last_->short_runs;
  }
  const Deadline start = After(0s);
  const std::vector<StoredEntry> runs = TRY(table_.ListAll());
  const std::uint64_t short_runs =
      std::ranges::count_if(runs, [&](const StoredEntry& run) { return IsShortOfCopies(run.entry, view); });
  // One page may have been slow only because etcd was, and is cheap to read again.
  if (runs.size() < RunTable::kPageEntries) return short_runs;
  const MutexLock lock(mutex_);
  last_ = {view.live, view.copies(), short_runs, After(std::min(kRestPerCount * (After(0s) - start), kLongestRest))};
  return short_runs;
}

}  // namespace tine
