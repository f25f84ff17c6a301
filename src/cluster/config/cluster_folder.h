// The folder that `tine cluster init` and `tine cluster up` write. Each node's and each user's part can be copied
// elsewhere by itself. What a method here has written outlasts a power cut.
//
//   cluster.toml  credentials/                            the administrator's, who is the user "admin"
//   authority/                                            the keys that issue credentials
//   nodes/n3/     node.toml  cluster.toml  credentials/   and by default data/; for a local node, log and pid
//   users/NAME/   cluster.toml  credentials/                a user's, or a pool's
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/fd.h"
#include "cluster/config/config.h"

namespace tine {

class ClusterFolder {
 public:
  explicit ClusterFolder(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path node_folder(NodeId node) const { return path_ / "nodes" / ToString(node); }
  std::filesystem::path node_file(NodeId node) const { return node_folder(node) / "node.toml"; }
  std::filesystem::path user_folder(const std::string& user) const { return path_ / "users" / user; }

  bool has_cluster() const;
  std::vector<NodeId> ListNodes() const;  // Those that have a folder here.

  // Node n3 gets the data folder `data_root`/n3, if there is a `data_root`.
  Result<> Create(const ClusterConfig& cluster, const NodeResources& resources,
                  const std::filesystem::path& data_root = {}) const;
  // Writes the folder of one of `cluster`'s nodes.
  Result<> AddNode(const ClusterConfig& cluster, NodeId node, const NodeResources& resources,
                   const std::filesystem::path& data_root) const;
  // To be held from reading the configuration until the folder has been updated. kUnavailable if another command has
  // it.
  Result<Fd> TryLockConfig() const;
  // Rewrites every cluster.toml that is here.
  Result<> Update(const ClusterConfig& cluster) const;
  // Running nodes accept the new credential at once, even if the user's earlier ones have been revoked.
  Result<> AddUser(const std::string& user, const Groups& groups = {}) const;
  // Writes the folder from which up to `size` transient nodes can run at once. It is a user's, by that name. Each call
  // gives out new ids.
  Result<> AddPool(const std::string& name, std::uint32_t size) const;
  // What the credential that was last issued to that user says, if it is still here.
  std::optional<User> FindUser(const std::string& user) const;

 private:
  std::filesystem::path authority_folder() const { return path_ / "authority"; }

  std::filesystem::path path_;  // Absolute.
};

}  // namespace tine
