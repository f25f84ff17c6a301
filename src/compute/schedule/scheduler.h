// One node's part in computing runs: which task runs where, where blobs are, and what to do when either is lost.
// It has no sockets, threads or clock. Its driver calls Advance, then one event, then TakeEffects.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>

#include "compute/schedule/effects.h"
#include "compute/schedule/slots.h"

namespace tine::schedule {

class Scheduler {
 public:
  static constexpr Duration kBusyTick = std::chrono::milliseconds(10);  // The shortest TickPeriod.

  explicit Scheduler(Options options);
  ~Scheduler();

  // Tells it the time, by any steady clock. Timers are looked at only in Tick.
  void Advance(Time now);
  void Tick();
  // How often Tick should be called just now. Nothing, if there are no runs.
  std::optional<Duration> TickPeriod() const;
  // Hands out idle slots, and appends all that is to be done.
  void TakeEffects(std::vector<Effect>& effects);

  void SetPeers(std::vector<NodeId> live, std::set<NodeId> failed = {}) {
    node_.peers.SetLive(std::move(live), std::move(failed));
  }
  void ScaleTimeouts(double factor) { node_.peers.ScaleTimeouts(factor); }
  void SetRacks(std::vector<std::uint32_t> racks) { node_.racks = std::move(racks); }
  void SetDraining(bool draining) {
    if (!std::exchange(node_.draining, draining)) node_.draining_since = node_.now;
  }
  // While it is draining: whether stopping the node now would lose work that is about to be saved.
  bool IsSaving() const;
  void OnMessage(NodeId from, const Message& message);
  void OnCargo(NodeId from) { node_.peers.OnCargo(from); }
  void OnLoss(NodeId peer) { node_.peers.Suspect(peer); }
  // It has left something that the driver asked unanswered for a whole patience.
  void OnLate(NodeId peer) { node_.peers.SuspectIfSilent(peer); }

  // Leading. Once Lead has succeeded, RootEnded follows at least once; the first is the one that counts.
  Result<> Lead(const RunTicket& ticket);
  // These do nothing unless this node leads the run in that epoch. The root is started at most once.
  void StartRoot(RunId run, Epoch epoch);
  void StopRoot(RunId run, Epoch epoch);
  void Resign(RunId run, Epoch epoch);
  // While it is draining: ends the root with kMustStartAgain, if another lead would have next to nothing to repeat.
  void MoveRootIfCheap(RunId run, Epoch epoch);
  // Before the root is started: results of its children, which an earlier epoch has saved.
  void Restore(RunId run, Epoch epoch, NodeId maker, std::span<const Finished> results);
  // See Crew::cpu_shares.
  CpuShares cpu_shares(RunId run, Epoch epoch) const;
  void RestoreCpuShares(RunId run, Epoch epoch, const CpuShares& shares);
  // In place of starting it.
  void RecallRootsChildren(RunId run, Epoch epoch);
  bool IsRecallingRootsChildren(RunId run, Epoch epoch) const;
  void EndRun(RunId run, Epoch epoch);
  RootsChildren ListRootsChildren(RunId run, Epoch epoch) const;
  Indexes AbandonedByRoot(RunId run, Epoch epoch) const;
  Efforts efforts(RunId run, Epoch epoch) const;
  // As in LedRun.
  bool CancelTest(RunId run, Epoch epoch, std::uint32_t test);
  void RestoreCancelled(RunId run, Epoch epoch, std::span<const std::uint32_t> tests);
  std::optional<NodeId> FindNodeOfTest(RunId run, Epoch epoch, std::uint32_t test) const;
  std::vector<StartedChild> ListStartedChildren(RunId run, Epoch epoch) const;
  std::optional<Progress> progress(RunId run, Epoch epoch) const;
  std::optional<Activity> Observe(RunId run, Epoch epoch) const;

  // The run cannot go on, whoever leads it.
  void Abort(RunId run, std::string reason, ErrorCode code = {});

  // From attempts, as in TaskHost. Those from an attempt that has been stopped are ignored.
  void Fork(const AttemptId& id, const std::shared_ptr<const ForkSpec>& spec, const FreshBlobs& fresh = {},
            Forecast forecast = {});
  // If it returns nothing, the attempt has given up its slot until WakeAttempt.
  std::vector<Ending> Await(const AttemptId& id, const Join& join);
  Preview LookAhead(const AttemptId& id, const Join& join);
  void Skip(const AttemptId& id, const Join& join);
  void Grant(const AttemptId& id, std::uint32_t first_child, std::uint32_t index, Range grant);
  void Abandon(const AttemptId& id, std::uint32_t first_child);
  bool IsUnderWay(const AttemptId& id) const;
  bool IsAwaited(const AttemptId& id) const;  // See Tasks::IsAwaited.
  bool HasBacklog(RunId id) const;            // See TaskHost::HasBacklog.
  // Whether it waits at a join though no join is waiting for it, or is below such a task on this node.
  bool IsInUnawaitedTree(const AttemptId& id) const;
  // Whether it waits for data, and little would be lost if it were started again.
  bool IsYoungAndFetching(const AttemptId& id) const;
  // See Tasks::ShedResults. The bytes are those of the lineage, which has the first results to arrive.
  std::uint64_t BytesToShed(RunId run) const;
  void ShedResults(RunId run);
  // An attempt holds no slot while it waits for a slow fetch.
  void SetFetching(const AttemptId& id, bool fetching);
  // The same, for a wait that may rightly last for ever. SetFetching ends it.
  void BeginAwaitingClient(const AttemptId& id);
  // Its sandbox gets only a small share of a processor. To be repeated every second while that lasts.
  void OnCrawling(const AttemptId& id);
  // A few times a second: for how long its sandbox has had the turn since the last call, and how much processor time it
  // got. And after those of all attempts, all the processor time that the node's own threads have had.
  void OnTurns(const AttemptId& id, Duration offered, Duration used);
  void OnOwnThreads(Duration total);
  double relative_speed() const { return node_.relative_speed(); }
  // Stops it, as if it had ended with that error.
  void FailAttempt(const AttemptId& id, Error error);
  void Finish(const AttemptId& id, Ending ending, const Cost& cost);
  // For attempts that were lined up: one has begun, and needs a slot of its own; one has not, and will not.
  void Promote(const AttemptId& id);
  void PutBack(const AttemptId& id);

  // With a touch for each of the order's first children.
  void OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches);

  // Not while its last one is being copied.
  bool MayCheckpoint(const AttemptId& id) const;
  // It is on this node's disk.
  void OnCheckpointTaken(const AttemptId& id, Duration work);
  // With the work of the one that is now here, or nothing if that failed.
  void OnCheckpointCopied(const CopyCheckpoint& copy, std::optional<Duration> work);

  // For blobs that the run's cache lacks. Fetch ends in FetchEnded if it is repeated every second until then.
  // `reader` is the task that waits, if one does.
  void Fetch(RunId run, const Ref& ref, const TaskId& reader = {});
  // For a blob that can be done without. It mostly ends in FetchEnded, with or without the blob.
  void TryFetch(RunId run, const Ref& ref);
  void Prefetch(RunId run, std::span<const Ref> refs);
  void OnBlobStored(RunId run, const Hash& hash);
  void OnBlobLacking(RunId run, NodeId node, const Hash& hash);
  void OnOwnBlobLost(const AttemptId& id);
  void OnSavedMissing(RunId run, const Hash& hash, const Error& error);

  // The nodes to tell that the root has superseded some blobs, the lead first. None, if they must be kept all the same.
  std::vector<NodeId> BeginRetiring(RunId run);
  // Whether this is the node that is asked for the task's blobs.
  bool IsHolder(RunId run, const TaskId& origin) const;
  // Whether this node leads the run, and has kept many of its rounds in a row to itself.
  bool RunsAlone(RunId run) const;

  // Null if the run is not known here.
  std::shared_ptr<const RunTicket> ticket(RunId run) const;
  // The other nodes that have worked on the run, and seem to be well.
  std::set<NodeId> HealthyCrew(RunId run) const;
  // Where a finished child of one of this node's tasks left its blobs.
  std::optional<NodeId> HolderOf(RunId run, const TaskId& task) const;
  // What it reported. The answer's bytes are null if there was no room to keep them.
  std::optional<Finished> FindFinished(RunId run, const TaskId& task) const;
  // As LastReport::forked.
  std::map<TaskId, std::uint32_t> CountForks(RunId run) const;
  // Has a finished child run again, unless it already is. False if it cannot be.
  bool Remake(RunId run, Epoch epoch, const TaskId& task);
  Workload workload() const { return {node_.options.slots, node_.busy_slots, runs_.size(), attempts_, task_cpu_}; }
  const Peers& peers() const { return node_.peers; }

 private:
  Run* Find(RunId run) const;
  Run* FindLed(RunId run, Epoch epoch) const;
  Run& Admit(const RunTicket& ticket);
  void OnRunMessage(NodeId from, const Message& message);
  void TakeUpOffers();
  void OnUnknownRun(NodeId from, const Message& message);
  void Forget(RunId run, bool is_over);
  void Bury(RunId run, Epoch epoch);
  bool Buried(RunId run, Epoch epoch) const;

  Node node_;
  std::optional<Time> last_advance_;
  Time all_ticked_{};
  std::map<RunId, std::unique_ptr<Run>> runs_;
  Shares shares_{node_};
  Slots slots_{node_, shares_};
  std::map<RunId, Epoch> ended_;
  std::deque<RunId> ended_order_;
  std::uint64_t attempts_ = 0;
  Duration task_cpu_{};
  Duration own_threads_cpu_{};
  // Since OnOwnThreads.
  Duration slot_time_{};
  Duration sandbox_cpu_{};
};

}  // namespace tine::schedule
