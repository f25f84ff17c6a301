#pragma once

#include "cluster/node/task_services.h"
#include "cluster/node/transient_link.h"

namespace tine {

// All that a transient node does, wired to whatever network and engine it is given: real ones, or a simulation's. It
// runs tasks, and sends their results and checkpoints to standing nodes. It has no vault, and never speaks to etcd.
class TransientRoles {
 public:
  // Start the transport afterwards, and stop it before destroying the TransientRoles.
  struct Surroundings {
    Transport& transport;
    TransientLink& link;  // It has registered.
    std::function<decltype(Engine::Start)> start_engine;
    health::DiskProbe::Usage disk_usage;
    std::function<void(const TransientLink::News&)> on_news;  // Before anything is sent to the nodes that it names.
  };

  TransientRoles(const NodeConfig& config, const Surroundings& surroundings);
  ~TransientRoles();

  // No other node judges this one. So this fails once it finds that it only half works, or has lost its id: it should
  // then Leave, and may join afresh. With kBadInput the cluster has refused it for good.
  Result<> Check() const;
  // Has its tasks' checkpoints and results saved on standing nodes, and ends its registration.
  void Leave(Deadline give_up);
  Peers& peers() { return peers_; }

 private:
  void Run(const std::stop_token& stop);
  void ApplyNews();
  Result<> CheckHealth();
  void Handle(PeerRequest request, Rpc::Reply reply);

  TransientLink& link_;
  const std::function<void(const TransientLink::News&)> on_news_;
  const std::uint64_t memory_bytes_;
  const std::filesystem::path data_dir_;
  std::map<NodeId, Deadline> silent_since_;  // It belongs to the thread.
  mutable Mutex mutex_;
  Result<> state_ GUARDED_BY(mutex_);

  health::Monitor health_;
  Peers peers_;
  PackSaver pack_saver_;
  TaskServices task_services_;
  std::unique_ptr<Engine> engine_;
  WorkerPool gauging_{1, /*max_queued=*/16};
  WorkerPool looks_{16, /*max_queued=*/256};
  std::jthread thread_;
};

}  // namespace tine
