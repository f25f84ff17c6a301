#pragma once

#include <thread>

#include "cluster/config/config_table.h"
#include "cluster/config/seat_watch.h"
#include "cluster/etcd/proved_store.h"
#include "cluster/node/catalog.h"
#include "cluster/node/config_relay.h"

namespace tine {

// Gives the seat of a member of etcd that is gone to another node, by the same change of the configuration, and on the
// same conditions, as `tine cluster drain`. Every member that votes tries; the generation lets one of them succeed.
// In the same way it adds the sixth and the seventh seat, once the cluster has nodes enough.
class Reseater {
 public:
  // See etcd::Member::OtherVotes. It may be null.
  using AskMember = std::function<etcd::Votes()>;

  Reseater(const Catalog& catalog, const etcd::ProvedStore& proved, ConfigTable& configs, const ConfigRelay& applied,
           AskMember ask_member);

 private:
  void Run(const std::stop_token& stop);
  // The seat that should go to another node; or the one after the last, if that should be added.
  std::optional<std::size_t> FindDueSeat();
  Result<> Fill(std::size_t seat, const std::stop_token& stop);
  // `cluster` with the seat on the best node that answers, and has room.
  Result<ClusterConfig> PlanMove(const ClusterConfig& cluster, std::size_t seat, Errand& errand);

  const Catalog& catalog_;
  const etcd::ProvedStore& proved_;
  ConfigTable& configs_;
  const ConfigRelay& applied_;
  const AskMember ask_member_;
  SeatWatch watch_;  // It belongs to `thread_`.
  std::jthread thread_;
};

}  // namespace tine
