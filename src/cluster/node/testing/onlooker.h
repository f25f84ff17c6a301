#pragma once

#include "cluster/node/testing/model_client.h"

namespace tine::simulation {

// A user who keeps looking at a narrated run, as `tine run`, `logs` and `tests` do, and remembers all that was shown.
// Its calls are for a thread of the cluster's client host.
class Onlooker {
 public:
  Onlooker(SimulatedCluster& cluster, schedule::testing::ModelProgram program);

  ModelClient& client() { return client_; }
  // Submits the job, and looks on until its run is settled.
  void Start();
  RunEntry entry() const { return cluster_.entries().at(client_.run()); }
  std::size_t shown_bytes() const { return std::max(followed_.size(), logged_.size()); }
  std::size_t shown_verdicts() const { return verdicts_.size(); }
  // For faults beyond what is promised. Otherwise it is a breach if a lead shows less text than it or another had.
  void AllowLoss() { may_have_lost_ = true; }
  // What its lead last said that it waits for.
  const std::string& waiting_for() const { return waiting_for_; }

  // What a settled run has. Each character of its text is in capitals if it is stderr's.
  struct Kept {
    std::string text;
    std::map<std::uint32_t, bool> has_passed;
    std::map<std::string, Hash> files;
  };
  Kept AwaitEnd();
  // It is a breach unless this run has all that was shown, and nothing that `whole` lacks. That is of the same job.
  void CheckAgainst(Onlooker& whole);

 private:
  void Follow();
  void ReadLogs();
  void ReadVerdicts();
  Result<Kept> ReadKept();

  SimulatedCluster& cluster_;
  ModelClient client_;
  WatchRun watch_;
  std::string followed_;
  std::string logged_;
  std::map<std::uint32_t, bool> verdicts_;
  std::string waiting_for_;
  bool may_have_lost_ = false;
};

}  // namespace tine::simulation
