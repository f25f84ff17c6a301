#include "cluster/etcd/site_etcd.h"

#include <algorithm>

#include "base/worker_pool.h"
#include "cluster/etcd/gateway.h"
#include "cluster/etcd/gateway_json.h"

namespace tine::etcd {
namespace {

constexpr std::uint16_t kUsualPort = 2379;
constexpr std::string_view kPlain = "http://", kSecure = "https://";

}  // namespace

Result<> SiteEtcd::SetEndpoints(std::span<const std::string> urls) {
  endpoints.clear();
  tls = !urls.empty() && urls.front().starts_with(kSecure);
  const std::string_view scheme = tls ? kSecure : kPlain;
  for (std::string_view url : urls) {
    if (!url.starts_with(scheme)) {
      return Fail(ErrorKind::kBadInput, "etcd's endpoints must all start with https://, or all with http://; see '{}'",
                  url);
    }
    std::string_view host = url.substr(scheme.size());
    if (host.ends_with('/')) host.remove_suffix(1);
    HostPort address = TRY(HostPort::Parse(host, kUsualPort));
    // One member must not confirm its own answers.
    if (std::ranges::count(endpoints, address) > 0) return Fail(ErrorKind::kBadInput, "{} is listed twice", url);
    endpoints.push_back(std::move(address));
  }
  if (cert_file.empty() != key_file.empty()) {
    return Fail(ErrorKind::kBadInput, "give both a certificate and its key for etcd, or neither");
  }
  if (!tls && !(ca_file.empty() && cert_file.empty())) {
    return Fail(ErrorKind::kBadInput, "with TLS files, etcd's endpoints must start with https://");
  }
  return {};
}

std::vector<std::string> SiteEtcd::Urls() const {
  std::vector<std::string> urls;
  urls.reserve(endpoints.size());
  for (const HostPort& address : endpoints) urls.push_back(std::string(tls ? kSecure : kPlain) + address.ToString());
  return urls;
}

std::vector<MemberAddress> SiteEtcd::Members() const {
  std::vector<MemberAddress> members;
  members.reserve(endpoints.size());
  for (const HostPort& address : endpoints) members.push_back({NodeId(members.size()), address});
  return members;
}

std::vector<Result<>> SiteEtcd::Probe() const {
  const std::vector<MemberAddress> members = Members();
  const auto probe = [&](const MemberAddress& member) -> Result<> {
    const auto connection = TRY(GatewayConnection::Open(member, *this, Gateway::kPatience, {}));
    const Json response = TRY(connection->Call("kv/txn", ToJson({.then = {Get{prefix}}}), Gateway::kPatience, {}));
    if (const std::optional<Refusal> refusal = ToRefusal(response)) return std::unexpected(refusal->error);
    if (RevisionOf(response) == 0) return Fail(ErrorKind::kUnavailable, "its answer is not that of etcd 3.4 or later");
    return {};
  };
  std::vector<Result<>> results(members.size());
  ForEachInParallel(members.size(), members.size(), [&](std::size_t i) { results[i] = probe(members[i]); });
  return results;
}

}  // namespace tine::etcd
