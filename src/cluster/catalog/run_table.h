#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <stop_token>

#include "base/mutex.h"
#include "cluster/catalog/change_log.h"
#include "cluster/catalog/run_entry.h"
#include "cluster/etcd/key_value_store.h"

namespace tine {

// The runs in etcd. Every write is a compare-and-set of one run's entry. Thread-safe; calls block.
//
// An entry that cannot be read is never taken for an absent one, and never hides the others. A call for that run alone
// fails with kUnavailable. One for many leaves it out. Either way it is kept for TakeUnreadable.
class RunTable {
 public:
  // Runs are spread over shards, each of which can be listed alone.
  static constexpr unsigned kShards = 8;
  static constexpr std::size_t kMaxEntryBytes = 512 << 10;
  // A listing reads this many entries at a time, or fewer if they are large, and so is no snapshot. A member of etcd
  // that is late with an answer is taken for a failed one, so no request may grow with the number of runs.
  static constexpr std::size_t kPageEntries = 1000;

  static unsigned ShardOf(RunId run) { return std::to_underlying(run) % kShards; }

  enum class Scope : std::uint8_t { kAll, kUnsettled };

  // Edits an entry, whose version has already been raised. False: write nothing.
  using Change = std::function<Result<bool>(RunEntry&)>;

  // Checks the writer's right to write, and gives the key on which that rests.
  using Guard = std::function<Result<etcd::Unchanged>(etcd::KeyValueStore&)>;

  // Sees each entry of a listing as it comes, and says whether to return it. All of them may not fit in memory.
  using Filter = std::function<bool(const RunEntry&)>;

  explicit RunTable(etcd::KeyValueStore& store) : store_(store) {}

  // If etcd has no such run, the revision is 0.
  Result<StoredEntry> Read(RunId run);
  // The same, in order, for those that can be read.
  Result<std::vector<StoredEntry>> Read(std::span<const RunId> runs);
  // The same for any number, of which only a few are in memory at a time. It ends early if `visit` returns false.
  Result<> ReadEach(std::span<const RunId> runs, const std::function<Result<bool>(const StoredEntry&)>& visit);
  // The runs whose entries may have been left out are added to `left_out`.
  Result<std::vector<StoredEntry>> List(std::span<const unsigned> shards, Scope scope,
                                        std::set<RunId>* left_out = nullptr, const Filter& filter = {});
  // Every shard, tombstones and all.
  Result<std::vector<StoredEntry>> ListAll(Scope scope = Scope::kAll, std::set<RunId>* left_out = nullptr,
                                           const Filter& filter = {});

  // About `count` entries of a shard, tombstones and all. `from` is empty, or the `next` of the page before.
  struct Page {
    std::vector<StoredEntry> entries;
    std::set<RunId> left_out;
    std::optional<std::string> next;
    etcd::Revision revision = 0;
  };
  Result<Page> ListPage(unsigned shard, const std::string& from, std::size_t count);
  ChangeLog LogOf(unsigned shard) const { return {store_, shard}; }

  // Applies `change` to `known` and writes that, unless the entry is no longer as known; then it starts again from the
  // current one. Returns the entry afterwards. kNotFound if it has vanished. After kUnavailable it may have been
  // written. With a `guard`, it is written only while what that has checked is unchanged.
  Result<StoredEntry> Update(StoredEntry known, const Change& change, const Guard& guard = {});
  // Writes each entry whose `revision` is still etcd's, many in each transaction, and returns those runs. Together
  // the entries are no larger than one may be.
  Result<std::set<RunId>> Replace(std::vector<StoredEntry> entries);
  // Reads these runs, many at a time, and writes what `next` makes of each, if anything. It is asked again about one
  // that changed meanwhile, or did not fit. Returns how many were written.
  using Next = std::function<Result<std::optional<RunEntry>>(const StoredEntry&)>;
  Result<std::size_t> UpdateAll(std::vector<RunId> runs, const Next& next, const std::stop_token& stop = {});

  // The runs whose entries could not be read since the last call.
  std::set<RunId> TakeUnreadable();
  std::uint64_t unreadable_count() const { return unreadable_count_; }
  // See KeyValueStore::Correct. It seeks strays.
  Result<etcd::Correction> Correct(RunId run);
  // An unsettled run's entry is stored twice, and this mends either from the other. If it is still damaged, returns the
  // revision on top of which one of the run's holders can put it back.
  Result<std::optional<etcd::Revision>> Mend(RunId run);

  // For a holder that is about to let go of a run which etcd lacks. False if etcd has it after all. Otherwise any
  // Update that would create a run, and has already made its change, makes that again.
  Result<bool> FenceUnlessListed(RunId run);

 private:
  Result<std::vector<StoredEntry>> ListUnder(std::span<const std::string> prefixes, std::set<RunId>* left_out,
                                             const Filter& filter);
  Result<StoredEntry> Parse(const etcd::Entry& found, std::optional<RunId> run = {});

  etcd::KeyValueStore& store_;
  std::atomic<etcd::Revision> fence_ = 0;  // When FenceUnlessListed is last known to have written.
  std::atomic<std::uint64_t> unreadable_count_ = 0;
  Mutex mutex_;
  std::set<RunId> unreadable_ GUARDED_BY(mutex_);
};

}  // namespace tine
