// etcd can go back: the administrator starts it over from a survivor, or a site restores a backup or empties it. An
// *era* is a stretch in which it has not. The node that notices opens the next, and every other then sees that.
// journal/forgetting.md says what can be noticed, and what cannot.
#pragma once

#include <filesystem>

#include "base/mutex.h"
#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// Rises. It starts from the time of day, so that even an era which everybody has forgotten is not numbered again.
enum class Era : std::uint32_t { kUnknown = 0 };

// Of two revisions that an EraStore gave out.
bool AreOfOneEra(Revision a, Revision b);

// A view of a store that checks, with every transaction, that it has not gone back. A revision that it gives out is
// good only for comparing, and matches nothing in a later era. A write may fail with kUnavailable as the era changes.
// Leases, watches and corrections pass through unchanged.
class EraStore final : public KeyValueStore {
 public:
  // What this node has seen of etcd is remembered in `file`. `on_open` is called when this node has opened an era,
  // other than the first.
  // An era that passed for the first is not, if this node remembers an earlier one. If `may_join` says so of it, it
  // goes on as a later one, and so do its jobs. Otherwise another is opened. That is asked without this view.
  using MayJoin = std::function<Result<bool>(Era)>;
  EraStore(KeyValueStore& store, std::filesystem::path file, std::function<void()> on_open = {}, MayJoin may_join = {});

  Result<Outcome> Commit(const Transaction& transaction) override;
  Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) override { return store_.GrantLease(time_to_live); }
  Result<> RenewLease(LeaseId lease) override { return store_.RenewLease(lease); }
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override {
    return store_.WatchPrefix(std::move(prefix), std::move(handler));
  }
  Result<Correction> Correct(const std::string& key, Strays strays) override { return store_.Correct(key, strays); }

  // As of the last transaction.
  Era era() const;
  // Whether no node has been found to remember an earlier one.
  bool is_first_era() const;
  // etcd's own id.
  std::uint64_t cluster() const;

  // For a caller with evidence of its own that etcd has gone back during `era`. The next transaction opens another.
  void End(Era era);
  // For a caller that finds something of `era`, which this node may have been in without ever saving that. If etcd's is
  // earlier, the next transaction opens one that is later than both.
  void Remember(Era era);
  // Writes the file, if there is news.
  Result<> Save();

 private:
  // In etcd, and again as the value of the key that each write touches.
  struct Record {
    Era era = Era::kUnknown;
    std::uint64_t cluster = 0;  // etcd's own id, which a restoration changes.
    bool first = false;
    std::uint64_t nonce = 0;  // Tells apart two eras that were given one number, by clocks that were behind.
    TINE_FIELDS(era, cluster, first, nonce)
    TINE_ADDED_FIELDS()
  };
  // In the file.
  struct Memory {
    Era era = Era::kUnknown;
    Revision last_write = 0;  // Through an EraStore. Other writes, as of a site's own, must not hide a step back.
    std::uint64_t nonce = 0;  // 0 if it knows only the era's number.
    TINE_FIELDS(era, last_write, nonce)
    TINE_ADDED_FIELDS()
    bool operator==(const Memory&) const = default;
  };
  struct Known {
    Memory memory;
    Revision recorded_at = 0;  // Of the Record. 0 until this process has read it.
    Record record;
  };

  Known known() const;
  // Takes our own entries off the front of `outcome`. False if they show that the era is not the one that was `known`.
  Result<bool> Check(const Known& known, Outcome& outcome);
  Result<> Mend();
  Result<> Open(const Known& known, const Record& found, Revision found_at, std::uint64_t cluster);

  KeyValueStore& store_;
  const std::filesystem::path file_;
  const std::function<void()> on_open_;
  const MayJoin may_join_;
  Mutex saving_;  // Taken before the other.
  mutable Mutex mutex_;
  Known known_ GUARDED_BY(mutex_);
  Memory saved_ GUARDED_BY(mutex_);
};

}  // namespace tine::etcd
