#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "base/fd.h"
#include "base/worker_pool.h"
#include "cluster/config/config.h"
#include "cluster/config/transient_addresses.h"
#include "cluster/etcd/allegiance.h"
#include "cluster/etcd/key_value_store.h"
#include "cluster/etcd/membership.h"
#include "cluster/etcd/survivor.h"
#include "cluster/etcd/unfit_members.h"
#include "cluster/etcd/votes.h"
#include "net/revocation.h"
#include "net/tls_transport.h"

namespace tine {

namespace etcd {
class Client;
class Member;
}  // namespace etcd

// `level` is the cluster's, and must outlive the transport.
TransportOptions TransportOptionsFor(const NodeConfig& config, const std::atomic<Level>& level);
void ApplyToTransport(const ClusterConfig& cluster, TlsTransport& transport);

// All that ties one node to its cluster: its port, its etcd member if it has one, its client of etcd, and its
// registration. It follows changes of the configuration.
//
// Open it, register handlers with its parts, and Start it once the node can take jobs. Nothing here waits for etcd.
class NodeNetwork {
 public:
  // Fails at once on a bad credential, a port in use, a data folder that is not its own or a missing etcd program.
  static Result<std::unique_ptr<NodeNetwork>> Open(const NodeConfig& config);
  ~NodeNetwork();

  TlsTransport& transport() { return *transport_; }
  etcd::KeyValueStore& store();
  etcd::Membership& membership() { return *membership_; }

  // Whether the cluster has removed this node, which should then stop.
  bool removed() const;
  // Fails once the cluster is at a level that this release lacks. Then too it should stop.
  Result<> CheckLevel() const;
  // As far as it knows it.
  NodeStatus Status() const;

  // Keeps etcd from depending on the members that these nodes run, as far as it can. From a handler of the membership.
  void Avoid(etcd::Unfit unfit);

  // See etcd::Continuity.
  std::uint64_t CountEtcdBreaks();
  // See etcd::Member::lost_quorums.
  std::uint64_t CountLostQuorums() const;
  etcd::Allegiance AllegianceOfMember() const;
  // See etcd::Member::OtherVotes.
  etcd::Votes VotesOfOtherMembers() const;
  bool HasQuorumIfSeated() const;
  // See etcd::Member::Recover.
  Result<NodeId> RecoverEtcd(bool needs_log);
  // See etcd::Client::CheckRoom.
  Result<> CheckRoomInEtcd();
  Result<etcd::Candidate> DescribeMember() const;

  void Start();
  // Once it returns no handler of the transport or the membership runs, and calls to the store fail at once.
  void Stop();

 private:
  NodeNetwork(NodeConfig config, Credentials credentials);
  void Connect(const ClusterConfig& cluster);
  void OnConfig(std::string_view value);
  void OnTransients(const etcd::Transients& registered);
  // The part of a change that needs the disk: saving it, and then moving etcd's member.
  void Adopt(const ClusterConfig& cluster);
  Result<> Apply(const ClusterConfig& cluster);
  Result<> TakeSeat(const ClusterConfig& cluster);
  std::shared_ptr<etcd::Member> member() const;

  const Credentials credentials_;
  std::atomic<Level> level_;  // That of `heard_`. The transport reads it.
  Fd data_lock_;
  bool cluster_file_is_fixed_ = false;
  std::optional<RevocationList> revoked_;
  std::unique_ptr<TlsTransport> transport_;
  std::unique_ptr<etcd::Client> client_;
  std::unique_ptr<etcd::KeyValueStore> store_;
  std::unique_ptr<etcd::Membership> membership_;

  mutable std::mutex mutex_;  // Only Adopt changes these.
  NodeConfig config_;
  std::shared_ptr<etcd::Member> member_;
  std::string trouble_;

  ClusterConfig heard_;  // These belong to the membership's handlers.
  TransientAddresses transients_;
  etcd::Unfit unfit_;
  std::jthread avoider_;

  // A handler that waited for a hung disk would leave the node acting for good on a view that has gone stale.
  std::atomic<std::uint64_t> latest_generation_ = 0;  // That of `heard_`.
  WorkerPool adopter_{1};
};

}  // namespace tine
