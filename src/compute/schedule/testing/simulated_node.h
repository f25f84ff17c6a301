#pragma once

#include "compute/schedule/scheduler.h"
#include "compute/schedule/testing/model_task.h"

namespace tine::schedule::testing {

class ComputeWorld;

// How far a ModelTask has got, beside what it knows itself.
struct ModelProgress {
  Duration computed{};
  Duration left_to_compute{};
  std::vector<Duration> readings;  // Of the clock.
};

struct ModelCheckpoint {
  ModelTask task;
  ModelProgress progress;
  BlobMap own_blobs;

  Duration work() const { return progress.computed; }
};
using ModelCheckpoints = std::map<std::pair<RunId, TaskId>, ModelCheckpoint>;

// The shipped Scheduler under a driver that runs ModelTasks in simulated time. A restart makes a new one.
class SimulatedNode {
 public:
  using Fetched = std::function<void(const std::optional<Error>&)>;

  SimulatedNode(ComputeWorld& world, NodeId id, std::uint32_t slots);

  // Gives the scheduler an event, and carries out the effects.
  void Tell(const std::function<void(Scheduler&)>& event);
  void Store(RunId run, const Bytes& blob);
  // Calls `then` once the blob is here or never will be, unless the run is forgotten or `wanted` stops being true
  // first.
  void Fetch(RunId run, const Ref& ref, const std::function<bool()>& wanted, const Fetched& then,
             const TaskId& reader = {});

  // For each of its attempts, once.
  void SayThatItCrawls();
  // Those that compute give up their slots for so long, as in a slow fetch.
  void MakeAttemptsWait(Duration time);

  std::size_t attempt_count() const { return attempts_.size(); }
  std::size_t CountComputing(std::optional<RunId> run = std::nullopt) const;
  // It has no run, attempt or blob.
  bool empty() const { return !scheduler_.TickPeriod() && attempts_.empty() && blobs_.empty(); }
  const Bytes& blob(RunId run, const Hash& hash) const { return blobs_.at(run).at(hash); }
  bool Has(RunId run, const Hash& hash) const { return blobs_.contains(run) && blobs_.at(run).contains(hash); }

 private:
  struct Attempt {
    AttemptId id;
    ModelTask task;
    Time started;
    std::shared_ptr<const RunTicket> ticket;
    std::uint64_t scanned_bytes = 0;
    DataUse data;
    std::uint64_t fresh_bytes = 0;
    ModelProgress progress;
    Duration unsaved{};
    bool is_checkpoint_wanted = false;
    std::optional<Time> parked_since;
    Duration cpu{};
    std::pair<Time, Time> unsliced;  // From when until when it last computed in one piece.
    Duration offered{};              // Since the last look, and how much of that it computed.
    Duration used{};
  };

  void Later(Duration delay, std::function<void()> action);
  void ScheduleTick();
  void LookAtAttempts(Scheduler& scheduler);
  void Continue(std::uint64_t serial);
  void ContinueAfter(Duration delay, std::uint64_t serial);

  // In simulated_checkpoints.cc.
  std::map<TaskId, Duration> ListCheckpoints(RunId run) const;
  void ComputeSlice(Attempt& attempt);
  void StandStill(Attempt& attempt, Duration parked_for);
  void Checkpoint(Attempt& attempt);
  void Resume(const AttemptId& id, std::vector<NodeId> nodes);
  void ResumeIfLogged(const AttemptId& id, const ModelCheckpoint& checkpoint, std::function<void()> otherwise);
  // Calls `then` once, with the work of what has been copied.
  void Copy(const CopyCheckpoint& copy, std::function<void(std::optional<Duration>)> then);
  void Apply(const TakeCheckpoint& take);
  void Apply(const CopyCheckpoint& copy);
  void Apply(const RemoveCheckpoint& remove);
  void Apply(const ForgetRun& forget);

  void Apply(const Send& send);
  void Apply(const StartAttempt& start);
  void Apply(const StopAttempt& stop) { attempts_.erase(stop.serial); }
  void Apply(const WakeAttempt& wake) { ContinueAfter({}, wake.serial); }
  void Apply(const ParkAttempt& park);
  void Apply(const ScoutChildren& order);
  void Apply(const SendBlob& send);
  void Apply(const SendSpares& send);
  void Apply(const StoreSpares& store);
  void Apply(const LoadSaved& load);
  void Apply(const LoadPacked& load);
  void Apply(const FetchEnded& ended);
  void Apply(const RootEnded& ended);
  void Apply(const DoubtLead& doubt);
  void Apply(const Stalled& stalled);

  void SayThatItWaits(const AttemptId& id, const std::shared_ptr<bool>& waiting);
  void Serve(Attempt& attempt, const ModelTask::Compute& compute);
  void Serve(Attempt& attempt, const ModelTask::Scan& scan);
  void Serve(Attempt& attempt, const ModelTask::Make& make);
  void Serve(Attempt& attempt, const ModelTask::Use& use);
  void Serve(Attempt& attempt, const Ref& ref);
  void Serve(Attempt& attempt, const std::shared_ptr<const ForkSpec>& fork);
  void Serve(Attempt& attempt, const ClockReading& reading);
  void Serve(Attempt& attempt, const Join& join);
  void Serve(Attempt& attempt, const ModelTask::Grant& grant);
  void Serve(Attempt& attempt, const ModelTask::Abandon& abandon);
  void Serve(Attempt& attempt, const Ending& ending);

  ComputeWorld& world_;
  NodeId id_;
  Scheduler scheduler_;
  std::map<RunId, BlobMap> blobs_;
  std::map<std::uint64_t, Attempt> attempts_;
  std::multimap<std::pair<RunId, Hash>, Fetched> waiting_;
  std::map<std::pair<RunId, Hash>, Time> whole_from_;  // Snapshots that were made or scanned here.
  std::map<std::tuple<RunId, TaskId, std::uint32_t, std::uint32_t>, Time> bulk_from_;  // By origin, version and piece.
  std::map<std::uint64_t, std::function<void(const std::optional<ModelCheckpoint>&)>> copying_;
  std::optional<Time> next_tick_;
  Time looked_{};
};

}  // namespace tine::schedule::testing
