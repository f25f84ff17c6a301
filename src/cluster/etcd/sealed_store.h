#pragma once

#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// One cluster's part of another store. Each key gets a prefix, and each value a checksum of itself and its key, so that
// a wrong byte in either is never taken for what was written: the entry comes back as `damaged`.
//
// A checksum cannot show that a key is missing or out of date. CrossCheck does that, where etcd has several members;
// and nothing is ever deleted on the strength of an absence.
class SealedStore final : public KeyValueStore {
 public:
  explicit SealedStore(KeyValueStore& store, std::string key_prefix = "")
      : store_(store), key_prefix_(std::move(key_prefix)) {}

  Result<Outcome> Commit(const Transaction& transaction) override;
  Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) override { return store_.GrantLease(time_to_live); }
  Result<> RenewLease(LeaseId lease) override { return store_.RenewLease(lease); }
  void PostRenewal(LeaseId lease) override { store_.PostRenewal(lease); }
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override;
  Result<Correction> Correct(const std::string& key, Strays strays) override;

 private:
  // `key` has the prefix.
  Result<std::vector<Entry>> FindStrays(const std::string& key);
  void Seal(std::vector<Operation>& operations) const;
  void Unseal(std::vector<Entry>& entries) const;

  KeyValueStore& store_;
  const std::string key_prefix_;
};

}  // namespace tine::etcd
