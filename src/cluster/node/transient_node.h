#pragma once

#include <memory>
#include <stop_token>

#include "cluster/config/config.h"

namespace tine {

// One life of a transient node, under one id. Destroying it saves its tasks elsewhere, takes it out of the cluster, and
// deletes all that it had on its disk.
class TransientNode {
 public:
  struct Options {
    std::filesystem::path pool;  // The folder that `tine cluster add-pool` wrote.
    // Where the other nodes reach it. Without a host, that by which this one reaches them; without a port, n0's.
    HostPort address;
    std::filesystem::path data_root;  // It makes a folder of its own there.
    NodeResources resources;
  };

  // Waits for as long as the cluster is out of reach, or the pool is full. kCancelled once `stop` is requested.
  static Result<std::unique_ptr<TransientNode>> Join(const Options& options, const std::stop_token& stop);
  virtual ~TransientNode() = default;

  // See TransientRoles::Check.
  [[nodiscard]] virtual Result<> Check() const = 0;
};

}  // namespace tine
