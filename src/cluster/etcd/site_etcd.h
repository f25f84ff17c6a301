#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/etcd/member_address.h"

namespace tine::etcd {

// An etcd that the site already runs, for a cluster whose nodes run no members.
struct SiteEtcd {
  std::vector<HostPort> endpoints;
  bool tls = false;
  // Absolute paths of PEM files, the same on every host. Any may be empty. With no `ca_file`, the host's authorities
  // count.
  std::string ca_file;
  std::string cert_file;
  std::string key_file;
  std::string prefix;  // Of all the cluster's keys.
  TINE_FIELDS(endpoints, tls, ca_file, cert_file, key_file, prefix)
  bool operator==(const SiteEtcd&) const = default;

  // Fills in the first two from URLs as etcdctl takes them, and checks that the files go with those. Errors are
  // kBadInput.
  Result<> SetEndpoints(std::span<const std::string> urls);
  std::vector<std::string> Urls() const;
  // For a Gateway. The "node" of each is only its place among the endpoints.
  std::vector<MemberAddress> Members() const;

  // For each endpoint, whether a read through etcd's quorum works from this host. They are tried at once, for a few
  // seconds.
  std::vector<Result<>> Probe() const;
};

}  // namespace tine::etcd
