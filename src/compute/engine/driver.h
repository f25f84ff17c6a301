#pragma once

#include <map>
#include <thread>
#include <unordered_map>

#include "compute/engine/checkpoint_service.h"
#include "compute/engine/desk.h"
#include "compute/engine/history_exchange.h"
#include "compute/engine/lane.h"
#include "compute/engine/leadership.h"
#include "compute/engine/runners.h"
#include "compute/engine/scouts.h"
#include "compute/engine/task_threads.h"
#include "compute/engine/transfers.h"
#include "compute/schedule/scheduler.h"

namespace tine::engine {

// Gives the scheduler its events, one at a time, and carries out its effects. There is no scheduler thread: whichever
// thread has an event takes the lock, so a task that ends goes on to the next with no hand-over.
class Driver final : public Engine {
 public:
  Driver(const Options& options, RunServices& services, Transport* transport);
  ~Driver() override;

  void SetPeers(std::vector<NodeId> live, std::set<NodeId> failed) override;
  void ScaleTimeouts(double factor) override;
  void SetRacks(std::vector<std::uint32_t> racks) override;
  void SetDraining(bool draining) override;
  void SaveTasks(Deadline give_up) override;
  bool IsSavingTasks() override;
  LastReport PrepareForAbort(RunId run, bool is_first) override;
  ViewsOfTests LookAtTests(RunId run, std::optional<std::uint32_t> only, const TestLook& look) override;
  Result<std::unique_ptr<LedRun>> Lead(RunTicket ticket) override;
  std::set<RunId> ListRunsOnDisk() override;
  void RemoveFromDisk(const std::set<RunId>& runs) override;
  Workload workload() override;
  double relative_speed() override;
  std::uint64_t memory_bytes() override { return cache_.budget().limit_bytes(); }

  // Calls `event(scheduler)` under the lock, and then does what follows from it. If that includes starting attempts and
  // `next` is not null, the first lane of them is left there for the caller to run.
  template <class Event>
  auto Tell(Event event, std::shared_ptr<Lane>* next = nullptr) {
    Turn turn(*this, next);
    return event(scheduler_);
  }

  // For a lane that Tell has left. Start runs it on another thread, unless it is null. In case neither comes soon,
  // TakeBackIfSlow has its attempts started anew.
  void Start(std::shared_ptr<Lane> lane);
  void RunHere(Lane& lane);
  void TakeBackIfSlow(const std::shared_ptr<Lane>& lane);

  // Null unless the scheduler knows the run.
  std::shared_ptr<Site> FindSite(RunId run);
  // Null unless this node leads the run in that epoch.
  std::shared_ptr<Leadership> FindLeadership(RunId run, Epoch epoch);

  bool alone() const { return transport_ == nullptr; }
  std::size_t node_count() const { return node_count_; }  // Those that are live.
  RunServices& services() const { return services_; }
  HistoryExchange& histories() { return history_exchange_; }
  void SaveHistory(const RunTicket& ticket, const HistoryFile& file);
  Runners& runners() { return runners_; }
  Transfers& transfers() { return transfers_; }
  CheckpointService& checkpoints() { return checkpoints_; }

 private:
  using Deferred = std::vector<std::function<void()>>;
  using Attempts = std::vector<std::shared_ptr<Attempt>>;

  // Holds the lock for one event. With `to_wake`, waking attempts is left to the caller.
  class Turn {
   public:
    Turn(Driver& driver, std::shared_ptr<Lane>* next, Attempts* to_wake = nullptr);
    ~Turn();

   private:
    Driver& driver_;
    std::shared_ptr<Lane>* next_;
    Attempts* to_wake_;
    std::unique_lock<std::mutex> lock_;
  };

  // These run under the lock, and leave all that is slow in `deferred_`.
  void ApplyEffects(std::shared_ptr<Lane>* next);
  void Apply(schedule::StartAttempt& start, std::shared_ptr<Lane>* next);
  void Apply(schedule::Send& send);
  void SendOutbox();
  void Apply(const schedule::StopAttempt& stop);
  void Apply(const schedule::WakeAttempt& wake);
  void Apply(const schedule::ParkAttempt& park);
  void Apply(schedule::ScoutChildren& order);
  void Apply(const schedule::SendBlob& send);
  void Apply(schedule::SendSpares& send);
  void Apply(schedule::StoreSpares& store);
  void Apply(const schedule::LoadSaved& load);
  void Apply(const schedule::LoadPacked& load);
  void Apply(const schedule::FetchEnded& ended);
  void Apply(const schedule::RootEnded& ended);
  void Apply(const schedule::DoubtLead& doubt);
  void Apply(const schedule::Stalled& stalled);
  void Apply(const schedule::TakeCheckpoint& take);
  void Apply(const schedule::CopyCheckpoint& copy);
  void Apply(const schedule::RemoveCheckpoint& remove);
  void Apply(const schedule::ForgetRun& forget);
  void BeginLane(std::shared_ptr<Lane>* next);
  Result<std::shared_ptr<Site>> OpenSite(RunId run);
  std::shared_ptr<Site> SiteOf(RunId run) const;
  void Report(Lane::Contents& contents);
  void BreakUpSlowLanes();
  void ShedResults();
  void EndAttemptsToSpare(RunId run, bool is_modest);
  void AbortRunsOverBudget();
  void LookAtSandboxes();

  // Returns a lane for the caller to run next, if there is one.
  std::shared_ptr<Lane> ReportEndedLanes();
  void KeepTime(const std::stop_token& stop);

  RunServices& services_;
  Transport* transport_;
  std::atomic<std::size_t> node_count_ = 1;
  Cache cache_;
  Histories histories_;
  HistoryExchange history_exchange_{histories_, transport_};
  Runners runners_;
  Transfers transfers_;
  CheckpointService checkpoints_;

  Desk<std::shared_ptr<Lane>> ended_lanes_;

  std::mutex mutex_;
  schedule::Scheduler scheduler_;
  std::vector<schedule::Effect> effects_;
  std::map<std::pair<NodeId, RunId>, std::vector<schedule::Message>> outbox_;
  std::map<std::pair<NodeId, RunId>, std::vector<Hash>> blob_outbox_;
  Deferred deferred_;
  Attempts to_wake_;
  std::map<RunId, std::shared_ptr<Site>> sites_;
  std::map<std::pair<RunId, Epoch>, std::shared_ptr<Leadership>> leaderships_;
  std::unordered_map<std::uint64_t, std::shared_ptr<Attempt>> attempts_;
  std::shared_ptr<Lane> newest_lane_;
  // Lanes that may have to be broken up, made since the last tick and in the one before.
  std::vector<std::weak_ptr<Lane>> young_lanes_;
  std::vector<std::weak_ptr<Lane>> older_lanes_;
  std::optional<schedule::Duration> tick_period_;
  std::condition_variable_any tick_period_shortened_;
  std::chrono::steady_clock::time_point looked_at_sandboxes_;
  bool is_leaving_ = false;
  bool closing_ = false;

  TaskThreads task_threads_;
  Scouts scouts_;
  WorkerPool purger_{SIZE_MAX};  // Ends the sandboxes of runs that are over.
  std::jthread timer_;
};

}  // namespace tine::engine
