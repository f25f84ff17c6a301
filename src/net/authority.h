#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/error.h"
#include "base/ids.h"
#include "net/pool.h"

namespace tine {

// Issues the credentials of one cluster, each as a folder for Credentials::Load. Keys are on the curve P-256.
class Authority {
 public:
  // Makes a new one and saves it in `folder`, which only the cluster's administrator needs.
  static Result<Authority> Create(const std::filesystem::path& folder);
  static Result<Authority> Load(const std::filesystem::path& folder);

  // `host` is how others reach the node. etcd's members check it.
  Result<> IssueToNode(NodeId node, const std::string& host, const std::filesystem::path& folder) const;
  Result<> IssueToUser(const User& user, const std::filesystem::path& folder) const;
  // `user` gets the pool as its one group. Its nodes' identities go in the same folder. The users' key signs them, so
  // that etcd admits none.
  Result<> IssueToPool(User user, const Pool& pool, const std::filesystem::path& folder) const;

  // Whether `user` can be a user's name, and so a folder's.
  static Result<> CheckUserName(const std::string& user);
  static Result<> CheckGroups(const Groups& groups);

 private:
  class Signer;

  Result<> WriteUser(const User& user, const std::filesystem::path& folder) const;
  Result<> WriteCredentials(const std::string& identity_pem, const std::filesystem::path& folder) const;

  std::shared_ptr<const Signer> nodes_;
  std::shared_ptr<const Signer> users_;
};

}  // namespace tine
