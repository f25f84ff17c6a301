#pragma once

#include "cluster/config/config_table.h"
#include "cluster/etcd/unfit_members.h"
#include "cluster/node/census_taker.h"
#include "cluster/node/etcd_breaks.h"
#include "cluster/node/peer_service.h"
#include "cluster/node/repairer.h"
#include "cluster/node/reseater.h"
#include "cluster/node/steward.h"
#include "cluster/node/task_services.h"
#include "cluster/node/user_service.h"

namespace tine {

// All that a node does, wired to whatever network, etcd and engine it is given: real ones, or a simulation's.
class Roles {
 public:
  // Start the transport and the membership afterwards, and stop them before destroying the Roles.
  struct Surroundings {
    Transport& transport;
    etcd::KeyValueStore& store;
    etcd::Membership& membership;
    std::function<decltype(Engine::Start)> start_engine;
    health::DiskProbe::Usage disk_usage;
    std::function<void(etcd::Unfit)> on_unfit;  // May be null. It is told which nodes are slow, failed or leaving.
    UserService::Recover recover;               // May be empty.
    UserService::Describe describe_member;      // Likewise.
    EtcdBreaks::Counter count_etcd_breaks;      // Likewise. See etcd::Continuity.
    bool etcd_is_sites = false;
    EtcdBreaks::Counter count_lost_quorums;  // May be empty. See etcd::Member::lost_quorums.
    CensusTaker::AskMember allegiance;       // Likewise.
    Reseater::AskMember other_votes;         // Likewise.
  };

  static Result<std::unique_ptr<Roles>> Start(const NodeConfig& config, const Surroundings& surroundings);
  ~Roles();

  void SaveTasks(Deadline give_up) { engine_->SaveTasks(give_up); }
  Engine& engine() { return *engine_; }

  void LimitSubmissions(UserService::CheckRoom check) { user_service_.LimitSubmissions(std::move(check)); }
  void MakeDigestsBy(Digester::Make make) { digester_.set_make(std::move(make)); }
  void Serve(const ClientRequest& client) { user_service_.Handle(client); }
  Result<> CheckNotRevoked(const User& user) { return user_service_.CheckNotRevoked(user); }
  ClusterConfig config() const { return config_relay_.config(); }

  const Catalog& catalog() const { return catalog_; }
  const Gauge& gauge() const { return gauge_; }
  const health::Monitor& health() const { return health_; }
  Vault& vault() const { return *vault_; }
  const etcd::ProvedStore& proved_store() const { return proved_; }
  bool is_introduced() const { return census_taker_.is_introduced(); }
  Peers& peers() { return peers_; }
  Holdings& holdings() { return holdings_; }
  Leads& leads() { return leads_; }
  etcd::Era era() const { return eras_.era(); }
  SharedLogReplica& logs() { return logs_; }

 private:
  Roles(const NodeConfig& config, const Surroundings& surroundings, std::unique_ptr<Vault> vault);
  void OnConfig(std::string_view value);
  void OnMembership(const etcd::LiveNodes& live);
  void OnTransients(const etcd::Transients& transients);
  void OnHealthReports(const etcd::HealthReports& reports);
  // False if the verdicts, and who is out of reach, are as they were.
  bool WeighHealth();
  ClusterView CurrentView();
  void ApplyView();
  void TellWorkers();
  Result<> ConfirmConfig();
  Result<etcd::Candidate> DescribeMember();
  Result<NodeId> Recover(bool needs_log);

  etcd::KeyValueStore& bare_store_;
  const std::function<void(etcd::Unfit)> on_unfit_;
  const UserService::Recover recover_member_;
  const UserService::Describe describe_member_;
  const bool etcd_is_sites_;
  std::atomic<Deadline> orders_expire_at_;
  std::atomic<std::uint64_t> config_confirmed_at_ = 0;  // By the count of its connections' breaks.
  ClusterConfig cluster_;                               // These belong to those handlers.
  etcd::LiveNodes registered_;                          // With those that the health::Brake holds.
  etcd::Transients transients_;
  etcd::HealthReports reports_;
  health::Verdicts verdicts_;
  std::set<NodeId> failed_;
  std::set<NodeId> out_of_reach_;  // Members that another is cut off from; but none, unless this node's is among them.
  std::set<NodeId> lapsed_;        // They have left the roster while this node stayed in it.
  std::set<NodeId> ever_registered_;
  std::set<NodeId> distrusted_;  // See Engine::SetPeers.

  // Each uses only those above it, but for the handlers, which run only while the network does.
  std::unique_ptr<Vault> vault_;
  Holdings holdings_;
  Tombstones tombstones_;
  SharedLogReplica logs_;
  EtcdBreaks breaks_;
  etcd::EraStore eras_;
  etcd::ProvedStore proved_;
  CensusTable census_;
  RunTable table_;
  WeightTable weights_;
  ConfigTable configs_;
  Settings settings_;
  health::Monitor health_;
  Peers peers_;
  ConfigRelay config_relay_;
  Indexer indexer_{table_, peers_};
  Bin bin_{table_, peers_, configs_, settings_, cluster_.retention};
  const Catalog catalog_{table_,  peers_, *vault_,   holdings_, tombstones_,
                         census_, bin_,   settings_, indexer_,  config_relay_};
  TransientRegistry transient_registry_;
  PackSaver pack_saver_;
  TaskServices task_services_;
  std::unique_ptr<Engine> engine_;
  Leads leads_;
  Steward steward_{catalog_};
  Repairer repairer_{catalog_};
  TombstoneMover tombstone_mover_{table_, proved_, census_, peers_};
  CensusTaker census_taker_;
  Witness witness_;
  Reseater reseater_;
  Collector collector_{catalog_, logs_, census_taker_, *engine_};
  DiskWatcher disk_watcher_;
  Scrubber scrubber_;
  CopyMender mender_{catalog_, collector_};
  const Gauge gauge_;
  PeerService peer_service_;
  UserService user_service_;
  Digester digester_{catalog_, leads_, user_service_};
};

}  // namespace tine
