#pragma once

#include "cluster/node/testing/simulated_cluster.h"

namespace tine::simulation {

// Which copies really exist. It asks no node: it takes what a power cut at one moment would leave of each disk, opens a
// vault on that, and reads every byte. For a thread of the client host.
class Census {
 public:
  Census(SimulatedCluster& cluster, const std::vector<NodeId>& nodes);
  ~Census();

  // An error says why that node has no whole copy that the run pins.
  Result<> CheckCopy(NodeId node, RunId run, const Part& part);
  // Whether a node that has passed CheckCopy knows that this result was chosen.
  bool IsSettledOn(NodeId node, RunId run);

 private:
  const std::filesystem::path folder_;
  std::map<NodeId, Result<std::unique_ptr<Vault>>> vaults_;
};

}  // namespace tine::simulation
