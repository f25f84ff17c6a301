// etcd can go back without a sign: a site restores a backup under the old id, or most members come back with old disks.
// Then only the nodes that keep the lost runs can tell. So no process uses etcd until it has been *proved* to have
// forgotten no acknowledged run: at first, and after each break (node/etcd_breaks.h). node/witness.h finds the proof.
#pragma once

#include "base/mutex.h"
#include "base/wakeup.h"
#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// A view of a store whose transactions fail with kUnavailable while there is no proof. A write may have been made all
// the same, if it was the first to cross a break. Leases, watches and corrections pass through.
class ProvedStore final : public KeyValueStore {
 public:
  // The time between two breaks, by how many came before it.
  using Stretch = std::uint64_t;

  // `confirm` comes before and after each transaction, and fails if `stretch` may be overlooking a break.
  ProvedStore(KeyValueStore& store, std::function<Stretch()> stretch, std::function<Result<>()> confirm)
      : store_(store), stretch_(std::move(stretch)), confirm_(std::move(confirm)) {}

  Result<Outcome> Commit(const Transaction& transaction) override;
  Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) override { return store_.GrantLease(time_to_live); }
  Result<> RenewLease(LeaseId lease) override { return store_.RenewLease(lease); }
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override {
    return store_.WatchPrefix(std::move(prefix), std::move(handler));
  }
  Result<Correction> Correct(const std::string& key, Strays strays) override { return store_.Correct(key, strays); }

  Stretch stretch() const { return stretch_(); }
  // The present stretch, if it has been proved. Otherwise the error says what is missing.
  Result<Stretch> Check() const;

  void OnProved(Stretch stretch);
  // `obstacle` is for people.
  void OnNotProved(std::string obstacle);
  // It is rung by each refusal.
  Wakeup& refusals() const { return refusals_; }

 private:
  KeyValueStore& store_;
  const std::function<Stretch()> stretch_;
  const std::function<Result<>()> confirm_;
  mutable Wakeup refusals_;
  mutable Mutex mutex_;
  std::optional<Stretch> proved_ GUARDED_BY(mutex_);
  std::string obstacle_ GUARDED_BY(mutex_);
};

}  // namespace tine::etcd
