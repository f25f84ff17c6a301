#include "node/node.h"

#include <spdlog/spdlog.h>

#include "base/small_file.h"
#include "cluster/node_network.h"
#include "node/peer_service.h"
#include "node/scrubber.h"
#include "node/steward.h"
#include "node/task_services.h"
#include "node/user_service.h"

namespace tine {
namespace {

constexpr const char* kVaultFolder = "vault";
constexpr const char* kLogFolder = "input-logs";
constexpr const char* kSpillFolder = "spill";

std::vector<std::uint32_t> NumberHosts(const ClusterConfig& cluster) {
  std::map<std::string, std::uint32_t> numbers;
  std::vector<std::uint32_t> hosts;
  for (const HostPort& node : cluster.nodes)
    hosts.push_back(numbers.try_emplace(node.host, numbers.size()).first->second);
  return hosts;
}

// A vault that cannot be mended is set aside, not deleted. The node then comes back empty, and repair fills it.
Result<std::unique_ptr<Vault>> OpenVault(const std::filesystem::path& folder) {
  if (Vault::IsDamaged(folder)) {
    const std::string aside = fmt::format("{}.damaged-{}", folder.native(), std::time(nullptr));
    if (std::rename(folder.c_str(), aside.c_str()) != 0) return FailWithErrno(aside);
    spdlog::error("the vault is damaged, and is now {}; check the disk, then delete that folder", aside);
  }
  return Vault::Open(folder);
}

}  // namespace

// Each part uses only those above it, but for the handlers, which run only while the network does.
struct Node::Parts {
  Parts(const NodeConfig& config, std::unique_ptr<NodeNetwork> opened_network, std::unique_ptr<Vault> opened_vault)
      : network(std::move(opened_network)),
        vault(std::move(opened_vault)),
        holdings(config.id, *vault),
        logs(config.data_dir / kLogFolder),
        table(network->store()),
        peers(network->transport(), NumberHosts(config.cluster), std::bind_front(&PeerService::Handle, &peer_service)),
        engine(Engine::Start({config.id, config.slots, config.memory_bytes, config.data_dir / kSpillFolder},
                             task_services, &network->transport())),
        leads(catalog, *engine, config.slots) {}

  void OnMembership(const etcd::LiveNodes& live) {
    const std::shared_ptr<const ClusterView> before = peers.view();
    peers.SetLive(live);
    engine->SetPeers(peers.view()->LiveNodes());
    steward.OnViewChanged();
    const auto self = live.find(peers.self());
    if (self != live.end() && !before->IsLive({self->first, self->second})) collector.ReviewAll();
  }

  std::unique_ptr<NodeNetwork> network;
  std::unique_ptr<Vault> vault;
  Holdings holdings;
  SharedLogReplica logs;
  RunTable table;
  Peers peers;
  const Catalog catalog{table, peers, *vault, holdings};
  TaskServices task_services{catalog};
  std::unique_ptr<Engine> engine;
  Leads leads;
  Steward steward{catalog};
  Collector collector{catalog, logs, leads};
  std::jthread scrubber{[this](const std::stop_token& stop) { Scrub(catalog, stop); }};
  PeerService peer_service{catalog, logs, leads, collector};
  UserService user_service{catalog};
};

Node::Node(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Result<std::unique_ptr<Node>> Node::Start(const NodeConfig& config) {
  // The port comes first: it keeps a second process of the same node away from the folder.
  std::unique_ptr<NodeNetwork> network = TRY(NodeNetwork::Open(config));
  for (const char* folder : {kLogFolder, kSpillFolder}) TRY(MakeSyncedFolder(config.data_dir / folder));
  std::unique_ptr<Vault> vault = TRY(OpenVault(config.data_dir / kVaultFolder));

  auto parts = std::make_unique<Parts>(config, std::move(network), std::move(vault));
  parts->network->transport().ServeClients(std::bind_front(&UserService::Handle, &parts->user_service));
  parts->network->membership().OnChange(std::bind_front(&Parts::OnMembership, parts.get()));
  parts->network->Start();
  return std::unique_ptr<Node>(new Node(std::move(parts)));
}

Node::~Node() {
  parts_->network->Stop();
  parts_->peers.Cancel();
}

}  // namespace tine
