#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// A KeyValueStore for tests, which several nodes in one process can share. Its leases end only when they are told to.
class MemoryStore : public KeyValueStore {
 public:
  Result<Outcome> Commit(const Transaction& transaction) override;
  Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) override;
  Result<> RenewLease(LeaseId lease) override;
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override;

  void ExpireLease(LeaseId lease);
  // Without a quorum every call fails.
  void SetQuorum(bool quorum);

 private:
  struct Stored {
    Entry entry;
    LeaseId lease;
  };

  Result<> CheckLocked(LeaseId lease) const;
  std::vector<Entry> FindLocked(const Get& get) const;
  void Follow(const std::stop_token& stop, const std::string& prefix,
              const std::function<void(const Changes&)>& handler);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::string, Stored> keys_;
  std::set<LeaseId> leases_;
  std::int64_t leases_granted_ = 0;
  Revision revision_ = 1;
  bool quorum_ = true;
};

}  // namespace tine::etcd
