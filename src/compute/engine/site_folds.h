#pragma once

#include "compute/engine/fold_tree.h"
#include "compute/engine/site.h"

namespace tine::engine {

class Driver;

// The other nodes of one run, for one thread's folds.
class SiteFolds final : public FoldPeers {
 public:
  SiteFolds(Driver& driver, Site& site, std::stop_token stop) : driver_(driver), site_(site), stop_(std::move(stop)) {}

  Replies Ask(std::span<const FoldRequest> requests) override;
  std::set<NodeId> Healthy() override;
  std::vector<std::optional<NodeId>> HoldersOf(std::span<const Ref> bundles) override;

 private:
  struct Asked {
    NodeId node{};
    Hash name;
    std::chrono::steady_clock::time_point deadline;
    Arrivals<FoldReply>::Arrival arrival;
  };

  std::optional<FoldReply> Await(const Asked& asked);

  Driver& driver_;
  Site& site_;
  std::stop_token stop_;
};

}  // namespace tine::engine
