#pragma once

#include <functional>
#include <span>

#include "catalog/messages.h"
#include "cluster/cluster_folder.h"
#include "cluster/plan.h"

namespace tine {

// Gets the cluster's latest configuration into `client`, and into the files of its folder; or, if that
// is where the latest is, into etcd.
Result<> RefreshConfig(const ClusterFolder& folder, ClientConfig& client);

// Starts etcd over from the best of the members that answer, and returns that one's node once it votes. Nothing
// if etcd has a quorum as it is.
Result<std::optional<NodeId>> RecoverCluster(const ClusterFolder& folder);

// Changes a running cluster. Every call may be interrupted and made again. Those that wait do so without end.
class Administrator {
 public:
  // Is told what is being waited for, when that changes.
  using Report = std::function<void(const std::string& line)>;

  static Result<Administrator> Open(const ClusterFolder& folder, Report report);

  const ClusterConfig& cluster() const { return client_.cluster; }

  // Writes their folders, and tells the cluster of them. It starts nothing.
  Result<std::vector<NodeId>> Add(std::span<const HostPort> addresses, const NodeResources& resources,
                                  const std::filesystem::path& data_root);
  Result<> AwaitReady(std::span<const NodeId> nodes);
  // Returns once etcd has the members that it should.
  Result<> SeatEtcd();

  // They get nothing new from now on, and run no member of etcd once this returns.
  Result<> Drain(std::span<const NodeId> nodes);
  // Until they lead and hold nothing.
  Result<> AwaitIdle(std::span<const NodeId> nodes);
  // For nodes that are being drained.
  Result<> Resume(std::span<const NodeId> nodes);
  // For nodes that have been drained. Local ones are also stopped.
  Result<> Remove(std::span<const NodeId> nodes);

  Result<> Retain(const Retention& retention);

 private:
  Administrator(ClusterFolder folder, ClientConfig client, Report report)
      : folder_(std::move(folder)), client_(std::move(client)), report_(std::move(report)) {}

  Result<> Change(const std::function<Result<>(ClusterConfig&)>& change);
  // Calls `attempt` until it gives anything but kUnavailable.
  Result<> Persist(const std::function<Result<>()>& attempt);
  // Those that take jobs, by the latest configuration. An error if one of them never will.
  Result<std::set<NodeId>> Ready(std::span<const NodeId> nodes);

  ClusterFolder folder_;
  std::size_t vacant_seats_ = 0;  // As of the last Ready.
  UnfitToSeat unfit_;             // Likewise.
  ClientConfig client_;
  Report report_;
};

}  // namespace tine
