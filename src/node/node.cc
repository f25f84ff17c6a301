#include "node/node.h"

#include "cluster/node_network.h"
#include "node/roles.h"

namespace tine {

Node::Node(std::unique_ptr<NodeNetwork> network, std::unique_ptr<Roles> roles)
    : network_(std::move(network)), roles_(std::move(roles)) {}

Result<std::unique_ptr<Node>> Node::Start(const NodeConfig& config) {
  // The port comes first: it keeps a second process of the same node away from the folder.
  std::unique_ptr<NodeNetwork> network = TRY(NodeNetwork::Open(config));
  std::unique_ptr<Roles> roles =
      TRY(Roles::Start(config, {network->transport(), network->store(), network->membership(), Engine::Start}));
  network->transport().ServeClients(std::bind_front(&Roles::Serve, roles.get()));
  network->Start();
  return std::unique_ptr<Node>(new Node(std::move(network), std::move(roles)));
}

Node::~Node() { network_->Stop(); }

}  // namespace tine
