#pragma once

#include "catalog/courier.h"
#include "node/testing/simulated_cluster.h"
#include "store/memory_blobs.h"

namespace tine::simulation {

// A user with one job, who takes each request to any node and never gives up. Its calls are for a thread of the
// cluster's client host.
class ModelClient : private Courier {
 public:
  ModelClient(SimulatedCluster& cluster, schedule::testing::ModelProgram program);

  void Submit();
  void Stop(bool remove);
  // Waits for the run to be settled.
  RunEntry Wait();
  // Reads all that the run has saved, and replays it serially from its input log. A wrong answer is a breach; an error
  // means only that it could not be read just now.
  Result<> Verify();
  // The same, and also: each part is on as many disks as it should be, and nothing else of the run is anywhere.
  Result<> Audit();

  RunId run() const { return run_; }

 private:
  std::unique_ptr<Courier> Clone() const override { return std::unique_ptr<Courier>(new ModelClient(*this)); }
  std::vector<Bytes> Exchange(std::span<const NodeId> nodes, PeerRequest request) override;

  template <class Request>
  Result<typename Request::Reply> Call(Request request);
  void Persist(const std::function<Result<>()>& attempt);
  Result<> Replay(const SavedResults& results, BlobSource& source);
  Result<> CountCopies(const RunEntry& entry, const std::vector<FileRef>& files);

  SimulatedCluster& cluster_;
  const schedule::testing::ModelProgram program_;
  const RunId run_;
  MemoryBlobs files_;
  RunSpec spec_;
  std::optional<FileRef> results_;  // The first that it heard of.
};

}  // namespace tine::simulation
