#include <fmt/ranges.h>

#include "cluster/config/data_folder.h"
#include "net/socket.h"
#include "tools/doctor/checks.h"

namespace tine::doctor {
namespace {

namespace fs = std::filesystem;
using enum Finding::Verdict;

Finding CheckCredentials(const NodeConfig& config) {
  const std::string copy =
      fmt::format("copy nodes/{}/credentials from the cluster's folder, and let this user own it", ToString(config.id));
  const Result<Credentials> credentials = Credentials::Load(config.credentials);
  if (!credentials) return {"credentials", kFailed, credentials.error().message, copy};
  if (credentials->identity() != Identity(config.id)) {
    return {"credentials", kFailed, fmt::format("they are not {}'s", ToString(config.id)), copy};
  }
  const fs::path key = config.credentials / Credentials::kIdentityFile;
  std::error_code ignored;
  if ((fs::status(key, ignored).permissions() & fs::perms::others_read) != fs::perms::none) {
    return {"credentials", kWarning, "anyone may read the node's private key", "chmod 600 " + key.string()};
  }
  return {"credentials", kOk, ToString(config.id) + "'s"};
}

Finding CheckPorts(const NodeConfig& config) {
  if (const Result<Fd> any_port = ListenOn({config.listen.host, 0}); !any_port) {
    return {"ports", kFailed, fmt::format("{} is not an address of this host", config.listen.host),
            "run the node on its own host; behind NAT, change `listen` to 0.0.0.0"};
  }
  std::vector<std::uint16_t> ports = {config.listen.port};
  if (const std::optional<std::size_t> position = config.cluster.EtcdPosition(config.id)) {
    const etcd::MemberAddress& member = config.cluster.etcd[*position];
    ports.insert(ports.end(), {member.client.port, member.peer.port});
  }
  for (const std::uint16_t port : ports) {
    const Result<Fd> listener = ListenOn({config.listen.host, port});
    if (listener) continue;
    return {"ports", kWarning, listener.error().message,
            fmt::format("nothing, if this node is running; otherwise `ss -ltnp sport = {}` shows who has it", port)};
  }
  return {"ports", kOk, fmt::format("{} free on {}", fmt::join(ports, ", "), config.listen.host)};
}

Finding CheckWouldStart(const NodeConfig& config) {
  const std::string id = ToString(config.id);
  if (config.cluster.state(config.id) == NodeState::kRemoved) {
    return {"node", kFailed, id + " has been removed", "`tine cluster add` makes a new node"};
  }
  Result<> fit = config.cluster.CheckLevel();
  if (fit) fit = CheckDataFolder(config);
  if (!fit) return {"node", kFailed, fit.error().message, "do that, since the node will not start until then"};
  return {"node", kOk, fmt::format("{} can use {}", id, config.data_dir.native())};
}

Finding CheckSiteEtcd(const etcd::SiteEtcd& site) {
  const std::vector<std::string> urls = site.Urls();
  std::vector<std::string> problems;
  for (std::size_t i = 0; const Result<>& probe : site.Probe()) {
    if (!probe) problems.push_back(fmt::format("{}: {}", urls[i], probe.error().message));
    ++i;
  }
  if (!problems.empty()) {
    return {"etcd", problems.size() == urls.size() ? kFailed : kWarning, fmt::to_string(fmt::join(problems, "; ")),
            "start it, with its JSON gateway on, or correct [site_etcd] in cluster.toml"};
  }
  if (urls.size() == 1) {
    return {"etcd", kWarning, "the site's answers, but with one endpoint no second member can confirm what it says",
            "list each of its members under [site_etcd] in cluster.toml"};
  }
  return {"etcd", kOk, fmt::format("the site's answers at all {} endpoints", urls.size())};
}

}  // namespace

Findings CheckNodeSetup(const NodeConfig& config) {
  Findings findings = {CheckCredentials(config), CheckPorts(config), CheckWouldStart(config)};
  if (config.cluster.site_etcd) findings.push_back(CheckSiteEtcd(*config.cluster.site_etcd));
  return findings;
}

}  // namespace tine::doctor
