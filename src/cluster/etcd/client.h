#pragma once

#include <memory>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "cluster/etcd/key_value_store.h"
#include "cluster/etcd/site_etcd.h"
#include "net/credentials.h"
#include "net/deadline.h"
#include "net/timeout_scale.h"

namespace tine::etcd {

class CrossCheck;
class Gateway;
class RenewalPoster;
struct Space;

// The KeyValueStore of a real node: etcd 3.4, through its JSON gateway, over mutual TLS. Nodes spread themselves over
// the members by their ids, and move on when one fails. What one member answers, a second confirms: see CrossCheck.
class Client final : public KeyValueStore {
 public:
  // `credentials` are a node's. Connects when it is first used. A renewal gives up on a silent member so soon that it
  // can try three before a `lease` runs out. `on_disagreement` is told of each member that another contradicts.
  Client(const std::vector<MemberAddress>& members, const Credentials& credentials, std::chrono::seconds lease,
         std::size_t nodes = 1, std::function<void(NodeId)> on_disagreement = {},
         const TimeoutScale& timeout_scale = {});
  // The same for a site's etcd, whose members `on_disagreement` names by their places among its endpoints.
  Client(const SiteEtcd& site, NodeId self, std::chrono::seconds lease, std::size_t nodes,
         std::function<void(NodeId)> on_disagreement, const TimeoutScale& timeout_scale = {});
  ~Client() override;

  Result<Outcome> Commit(const Transaction& transaction) override;
  Result<LeaseId> GrantLease(std::chrono::seconds time_to_live) override;
  Result<> RenewLease(LeaseId lease) override;
  void PostRenewal(LeaseId lease) override;
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override;

  void SetMembers(const std::vector<MemberAddress>& members);
  // See Space::CheckRoom. It passes if no member says how full it is, and for a site's etcd.
  Result<> CheckRoom();
  // See Continuity.
  std::uint64_t CountBreaks();
  // See Gateway::TryLast.
  void TryLast(const std::set<NodeId>& nodes);
  // Fails every call, now and from now on, with kCancelled.
  void Cancel();

 private:
  const NodeId self_;
  const std::chrono::milliseconds renewal_patience_;
  std::unique_ptr<Gateway> gateway_;
  std::unique_ptr<CrossCheck> check_;
  std::unique_ptr<RenewalPoster> poster_;

  Mutex mutex_;
  std::unique_ptr<Space> space_ GUARDED_BY(mutex_);
  Deadline space_stands_until_ GUARDED_BY(mutex_);
};

}  // namespace tine::etcd
