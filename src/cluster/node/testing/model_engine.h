#pragma once

#include "base/simulation/threads.h"
#include "compute/engine/engine.h"
#include "compute/engine/leadership.h"
#include "compute/schedule/testing/simulated_node.h"

namespace tine::simulation {

// An Engine whose tasks are ModelTasks, on the shipped Scheduler. A run's stdout is its root's ModelState, and then
// some of the blobs that this names. Each of those blobs is also an output file, named by its place.
class ModelEngine : public Engine {
 public:
  ModelEngine(Threads& threads, schedule::testing::SimulatedNode& node, RunServices& services)
      : threads_(threads), node_(node), services_(services) {}

  void SetPeers(std::vector<NodeId> live, std::set<NodeId> failed) override;
  void ScaleTimeouts(double factor) override;
  void SetDraining(bool draining) override;
  Result<std::unique_ptr<LedRun>> Lead(RunTicket ticket) override;
  Workload workload() override { return {}; }

  // What the Scheduler's driver needs of the node. They may block.
  void OnRootEnded(const schedule::RootEnded& ended);
  void DoubtLead(const RunTicket& ticket) { services_.DoubtLead(ticket); }
  void SaveTask(RunId run, const schedule::Finished& finished);
  std::shared_ptr<SavedTasks> saved(RunId run) { return saved_[run].lock(); }
  Result<Bytes> Load(const schedule::LoadSaved& load);
  Result<Duration> ReadClock(const RunTicket& ticket, const schedule::testing::ClockReading& reading);

 private:
  class Led;
  class Local;

  Threads& threads_;
  schedule::testing::SimulatedNode& node_;
  RunServices& services_;
  std::map<std::pair<RunId, Epoch>, engine::Leadership> leaderships_;
  std::map<RunId, std::weak_ptr<SavedTasks>> saved_;
};

}  // namespace tine::simulation
