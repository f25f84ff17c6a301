#pragma once

#include "cluster/catalog/courier.h"
#include "cluster/node/testing/simulated_cluster.h"
#include "data/store/memory_blobs.h"

namespace tine::simulation {

// A user with one job, who never gives up. Its calls are for a thread of the
// cluster's client host. It holds each reply up against rule 19: it is a breach if the run has a second answer, or is
// said not to exist after it was acknowledged.
class ModelClient : private Courier {
 public:
  ModelClient(SimulatedCluster& cluster, schedule::testing::ModelProgram program);

  void Submit();
  void Stop(bool remove);
  // These two are the administrator's, for a run that has been removed.
  void Purge();
  void Restore();
  Result<RunEntry> Find();
  // Waits for the run to be settled.
  RunEntry Wait();
  // Reads all that the run has saved, and replays it serially from its input log. A wrong answer is a breach; an error
  // means only that it could not be read just now.
  Result<> Verify();
  // The same, and also: each part is really on as many of its holders as it should be, not counting the `useless`, and
  // nothing else of the run is on any `sound` node.
  // A lead that was replaced, and has no way to know it, may still be starting logs.
  Result<> Audit(const std::vector<NodeId>& sound, const std::set<NodeId>& useless, bool lead_may_not_know);
  // Just after the run was acknowledged, each holder must really have its copy, unless it was damaged after
  // `submitted`.
  void CheckNewCopies(Time submitted, const std::map<NodeId, Time>& damaged_at);
  // Looks the run up now and then, and never returns.
  void KeepAsking(std::chrono::milliseconds longest_pause);
  // For a loss beyond what is promised. If no disk has the results any more, the run may be denied or called aborted.
  // `emptied` counts the disks that have been so far.
  void OnDisksLost(std::size_t emptied);
  // Whether it has been told the acknowledged answer since then, if it has a right to be.
  bool is_served() const { return is_served_; }
  bool may_be_in_bin() const { return may_be_removed_ && !may_be_purged_; }

  RunId run() const { return run_; }
  // In which it first tried to submit.
  std::optional<etcd::Era> era() const { return era_; }
  // Before Submit.
  void NameJob(std::string name) { spec_.name = std::move(name); }
  void SetPriority(std::int32_t priority) { spec_.priority = priority; }
  // For requests of one's own, as this user.
  Courier& courier() { return *this; }

  bool SaysThatItWaitsForItsLog(NodeId lead);

 private:
  std::unique_ptr<Courier> Clone() const override { return std::unique_ptr<Courier>(new ModelClient(*this)); }
  std::vector<Bytes> Exchange(std::span<const NodeId> nodes, PeerRequest request) override;

  template <class Request>
  Result<typename Request::Reply> Call(Request request);
  void Enlarge();
  NodeId ChooseNode();
  void Administer(const UserRequest& request);
  // For a request that is about to be made. Tells later whether its reply is bound by rule 19.
  std::function<bool()> Promise() const;
  void Persist(const std::function<Result<>()>& attempt);
  Result<> Replay(const SavedResults& results, BlobSource& source);
  Result<std::vector<Member>> Store(const FileRef& file);
  void List();
  void Hear(const RunEntry& entry, bool was_promised);
  Result<> CountCopies(const RunEntry& entry, const std::set<NodeId>& useless);
  void Breach(std::string_view what);

  SimulatedCluster& cluster_;
  const schedule::testing::ModelProgram program_;
  RunId run_;  // It changes only if the cluster refuses it.
  MemoryBlobs files_;
  RunSpec spec_;
  std::optional<NodeId> node_;  // It stays with one that works, but looks the run up at any.
  std::size_t nodes_tried_ = 0;
  std::set<NodeId> passed_over_;
  std::optional<RunEntry> answer_;  // The first that it heard of.
  bool acknowledged_ = false;
  std::optional<etcd::Era> era_;  // In which it was first submitted.
  bool may_be_removed_ = false;
  bool may_be_purged_ = false;
  unsigned losses_ = 0;
  bool is_served_ = true;
  bool has_lost_every_copy_ = false;  // Of `answer_`'s results, with three disks or more.
};

}  // namespace tine::simulation
