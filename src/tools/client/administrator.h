#pragma once

#include <functional>
#include <span>

#include "cluster/catalog/messages.h"
#include "cluster/config/cluster_folder.h"
#include "cluster/config/plan.h"

namespace tine {

// Gets the cluster's latest configuration into `client`, and into the files of its folder; or, if that
// is where the latest is, into etcd. kUnavailable if another command is changing that folder.
Result<> RefreshConfig(const ClusterFolder& folder, ClientConfig& client);

// Starts etcd over from the best of the members that answer, and returns that one's node once it votes. Nothing
// if etcd has a quorum as it is.
Result<std::optional<NodeId>> RecoverCluster(const ClusterFolder& folder);

// Changes a running cluster. Every call may be interrupted and made again, or overlap with another command's. Those
// that wait do so without end, unless another command undoes what they wait for. But after etcd has gone back, a node
// that is yet to be heard may know of a change. Then all but RemoveUnheard and SeatEtcd wait a while, and give up.
class Administrator {
 public:
  // Is told what is being waited for, when that changes.
  using Report = std::function<void(const std::string& line)>;

  static Result<Administrator> Open(const ClusterFolder& folder, Report report);

  const ClusterConfig& cluster() const { return client_.cluster; }

  // Writes their folders, and tells the cluster of them. It starts nothing.
  using ChooseAddresses = std::function<Result<std::vector<HostPort>>(const ClusterConfig& latest)>;
  Result<std::vector<NodeId>> Add(const ChooseAddresses& choose, std::span<const std::string> racks,
                                  const NodeResources& resources, const std::filesystem::path& data_root);
  Result<> AwaitReady(std::span<const NodeId> nodes);
  // Returns once etcd has the members that it should; or has one, which is not `draining`, while some are. It could not
  // grow from there without those, and they may be dead.
  Result<> SeatEtcd(std::span<const NodeId> draining = {});

  // They get nothing new from now on, and run no member of etcd once this returns.
  Result<> Drain(std::span<const NodeId> nodes);
  // Until they lead and hold nothing.
  Result<> AwaitIdle(std::vector<NodeId> nodes);
  // For nodes that are being drained.
  Result<> Resume(std::span<const NodeId> nodes);
  // For nodes that have been drained. Local ones are also stopped.
  Result<> Remove(std::span<const NodeId> nodes);
  // Removes at once those of `nodes` that are down and for which the census waits, and returns the rest. The cluster
  // may be left with too few nodes to take a job, and their seats are yet to be moved.
  Result<std::vector<NodeId>> RemoveUnheard(std::vector<NodeId> nodes);

  // Returns what holds afterwards. With an empty `change`, it only reads that.
  Result<Retention> Retain(const RetentionChange& change);
  Result<> ListTools(const ListedTools& tools);
  // Every credential that they have been issued so far. It waits for no node that is down.
  Result<> Revoke(std::span<const std::string> users);
  // 0 is none.
  Result<> SetQuota(std::span<const std::string> users, std::uint64_t bytes);

  // Raises the cluster's level to the newest of this release, after which no node can go back to one that lacks it.
  enum class IfNodeIsSilent : bool { kRefuse, kGoOn };
  Result<> FinishUpgrade(IfNodeIsSilent silent);

 private:
  Result<> SpreadSeatsOverRacks();
  Result<> AwaitNewMembers(const ClusterConfig& before);
  Administrator(ClusterFolder folder, ClientConfig client, Report report)
      : folder_(std::move(folder)), client_(std::move(client)), report_(std::move(report)) {}

  // Waits for any other command that is changing the folder, and then refreshes the configuration.
  Result<Fd> LockLatest();
  using Edit = std::function<Result<>(ClusterConfig&)>;
  // Once the census is complete, applies `edit` to the latest configuration.
  Result<> Change(const Edit& edit);
  // The same at once. If the census is not complete, it is a forced change: see MergeHistories.
  Result<> ChangeNow(const Edit& edit);
  // As the next generation: to etcd, the folder and the nodes' disks.
  Result<> Write(const Edit& edit, bool is_forced);
  Result<> AwaitCensus();
  Result<> AwaitSaved();
  Result<> CheckMayGrow() const;
  // Calls `attempt` until it gives anything but kUnavailable.
  Result<> Persist(const std::function<Result<>()>& attempt);
  // Those that take jobs, by the latest configuration. An error if one of them never will.
  Result<std::set<NodeId>> Ready(std::span<const NodeId> nodes);

  ClusterFolder folder_;
  std::size_t vacant_seats_ = 0;  // As of the last Ready.
  UnfitToSeat unfit_;             // Likewise.
  std::string waiting_;           // Likewise: what some node says that it waits for.
  ClientConfig client_;
  Report report_;
};

}  // namespace tine
