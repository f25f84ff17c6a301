// A site's etcd can be restored from a backup under its old id, and then only the nodes that saw the lost writes can
// tell. So after each break in this node's contact with it (etcd/continuity.h), it is not used until it has been
// *proved* to have forgotten no acknowledged run. node/witness.h finds the proof.
//
// The cluster's own members have a proof of their own (etcd/restart_rule.h), but only while there are enough of them.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "base/wakeup.h"
#include "etcd/key_value_store.h"

namespace tine::etcd {

// A view of a store whose transactions fail with kUnavailable while there is no proof. A write may have been made all
// the same, if it was the first to cross a break. Leases and watches pass through.
class ProvedStore final : public KeyValueStore {
 public:
  // The time between two breaks, by how many came before it.
  using Stretch = std::uint64_t;

  // Without `stretch`, it never needs proof.
  ProvedStore(KeyValueStore& store, std::function<Stretch()> stretch, bool needs_proof)
      : store_(store), stretch_(std::move(stretch)), needs_proof_(needs_proof && stretch_) {}

  Result<Outcome> Commit(const Transaction& transaction) override;
  Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) override { return store_.GrantLease(time_to_live); }
  Result<> RenewLease(LeaseId lease) override { return store_.RenewLease(lease); }
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override {
    return store_.WatchPrefix(std::move(prefix), std::move(handler));
  }

  bool may_need_proof() const { return stretch_ != nullptr; }
  bool needs_proof() const { return needs_proof_; }
  // A stretch in which it begins to need proof counts as proved. From one thread.
  void SetNeedsProof(bool needs_proof);
  Stretch stretch() const { return stretch_ ? stretch_() : 0; }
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
  std::atomic<bool> needs_proof_;
  mutable Wakeup refusals_;
  mutable Mutex mutex_;
  std::optional<Stretch> proved_ GUARDED_BY(mutex_);
  std::string obstacle_ GUARDED_BY(mutex_);
};

}  // namespace tine::etcd
