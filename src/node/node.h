#pragma once

#include <memory>

#include "base/error.h"
#include "cluster/config.h"

namespace tine {

class NodeNetwork;
class Roles;

// One node of a cluster: it computes tasks, leads runs, keeps its share of saved runs, and answers clients.
// Destroying it stops it, and other nodes take over what it led.
class Node {
 public:
  // Does not wait for etcd, so that a node whose cluster is gone can still give out what it keeps.
  static Result<std::unique_ptr<Node>> Start(const NodeConfig& config);
  ~Node();

 private:
  Node(std::unique_ptr<NodeNetwork> network, std::unique_ptr<Roles> roles);

  std::unique_ptr<NodeNetwork> network_;
  std::unique_ptr<Roles> roles_;
};

}  // namespace tine
