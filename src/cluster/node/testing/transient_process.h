#pragma once

#include "cluster/node/testing/model_engine.h"
#include "cluster/node/testing/wire.h"
#include "cluster/node/transient_roles.h"

namespace tine::simulation {

// One life of a transient node: the shipped TransientRoles, wired as TransientNode wires them. It is never destroyed.
class TransientProcess {
 public:
  TransientProcess(Threads& threads, NodeConfig config, Wire::Directory directory, TransientLink::Call call);

  // On a thread of the node. It returns once the node has registered.
  void Join(schedule::testing::SimulatedNode& scheduler);

  Wire& wire() { return wire_; }
  TransientLink& link() { return link_; }
  TransientRoles& roles() { return *roles_; }
  ModelEngine& engine() { return *engine_; }

 private:
  Threads& threads_;
  const NodeConfig config_;
  Wire wire_;
  TransientLink link_;
  ModelEngine* engine_ = nullptr;
  std::unique_ptr<TransientRoles> roles_;
};

}  // namespace tine::simulation
