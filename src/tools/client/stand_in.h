#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "tools/client/cluster_link.h"

namespace tine {

// Tells a run's lead that its client is still there, while that is held up: by a pager that does not read its stdout,
// say. The lead would otherwise abort a job that is waiting for stdin or a live file.
class StandIn {
 public:
  // `link` must outlive it, and is not used.
  StandIn(const ClusterLink& link, RunId run);

  void While(const std::function<void()>& may_block);

 private:
  void Run(const std::stop_token& stop);

  const ClusterLink& link_;
  const RunId run_;
  std::atomic<Deadline> due_ = Deadline::max();
  std::jthread thread_;
};

}  // namespace tine
