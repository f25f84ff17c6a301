#pragma once

#include <map>
#include <set>

#include "compute/schedule/forks.h"

namespace tine::schedule {

// A task that this node has undertaken to run. There is at most one for each task.
struct Claim {
  enum class Phase : std::uint8_t {
    kQueued,
    kLinedUp,  // See StartAttempt.
    kRunning,  // The only phase that holds a slot, unless it is parked.
    kAwaiting,
    kFetching,
    kDeferred,  // A remake that has no attempt, and is queued again once fewer come before it.
  };

  const Lineage::Family* family;
  Assignment assignment;
  NodeId owner{};  // Who gets the result. May be this node.
  bool remake = false;

  Phase phase = Phase::kQueued;
  Time since{};                         // When it was queued.
  std::uint64_t serial = 0;             // Of its attempt.
  bool extra = false;                   // It runs beside the node's slots rather than in one.
  bool parked = false;                  // See ParkAttempt. Only while it is kRunning or kFetching.
  Duration expected{};                  // For how long it would run, when it was queued. Zero if unknown.
  bool awaited = false;                 // Its owner, on another node, has said that it is.
  bool backed_up = false;               // Its loan has been moved to another node, though it may have come back.
  bool awaits_client = false;           // While it is kFetching.
  Time fetching_since{};                // Likewise.
  Join join;                            // Its latest.
  std::uint32_t forked = 0;             // How many children it has had, second tries apart.
  Time checkpoint_asked = Time::min();  // When its attempt was last told to take one.
  Duration worked{};                    // Less the time, while it is running. See Claims::WorkOf.
  Speed speed{std::chrono::seconds(6)};
  std::optional<Time> straggling_since;  // When it first was.
  Duration cpu_seen{};                   // Its sandbox's, as far as Tasks::OnTurns has told.
  // Claims::LastAwaiting's note of the child that it last found this one waiting for. Null once that has ended.
  mutable const std::pair<const TaskId, Claim>* awaited_child = nullptr;

  bool is_running() const { return phase == Phase::kRunning && !parked; }
};

enum class Seat : std::uint8_t {
  kSlot,
  kExtra,    // Beside the node's slots.
  kLinedUp,  // In the slot of the attempt that was started last.
};

// The worker's side of a run: the tasks queued and started on this node, and the slots that they hold.
class Claims {
 public:
  explicit Claims(Link& link) : link_(link) {}

  Claim* Find(const TaskId& task);
  // Null if the attempt has been stopped.
  Claim* Find(const AttemptId& id);
  const std::map<TaskId, Claim>& all() const { return claims_; }

  Claim& Add(const TaskId& task, Claim claim);
  Claim& Start(const TaskId& task, Seat seat);
  // A blocked attempt takes its slot back at once, even if the node is full: it then starts nothing until it is not.
  void SetPhase(Claim& claim, Claim::Phase phase);
  void Park(const TaskId& task);
  void Unpark(const TaskId& task, Seat seat);
  // With when each was parked.
  const std::map<TaskId, Time>& parked() const { return parked_; }
  // Moves an attempt that is running beside the slots into one.
  void SeatExtra();
  // Attempts that have only just left their slots to wait, and may need them for long afterwards.
  std::uint32_t CountBriefWaits() const;
  // Of the waits that are going on, but for those for a client.
  std::optional<Duration> LongestWaitForData() const;
  std::uint32_t CountHeldSlots() const { return link_.progress().running - extra_running_ + CountBriefWaits(); }
  // How far its attempt has got: the work of its last checkpoint, and its time in a slot since. Nothing if that is
  // little, or if it has forked.
  std::optional<Duration> WorkOf(const Claim& claim) const;
  void SetWork(Claim& claim, Duration work) const { claim.worked = work - (claim.is_running() ? link_.now() : Time()); }
  // Stopping its attempt is up to the caller, and so is LimitWaitingRemakes.
  void Remove(const TaskId& task);

  // A remake may need another, and so on back through every round of a loop, and each that waits holds a sandbox. So
  // all but the earliest few are stopped when they wait, and queued again in their turn. That cannot deadlock: a task
  // needs only its own family line and the tasks whose names come before its own, and a remake is not counted while one
  // of its descendants is. Returns those that it has stopped and whose forks are to be closed.
  [[nodiscard]] std::vector<TaskId> LimitWaitingRemakes();

  // The deepest, and of those the first.
  const TaskId* NextQueued() const { return queued_.empty() ? nullptr : &queued_.begin()->second; }
  // Queued tasks that have waited for a slot so long that their owners should try elsewhere.
  std::vector<TaskId> Stale() const;

  // The run waits for this task, and so for whatever child it is joining.
  void MarkCritical(const TaskId& task) { critical_.insert(task); }
  const std::set<TaskId>& critical() const { return critical_; }

  // Follows the joins of a claimed task down through the children that this node has lent to itself, for as long as
  // they wait too. A step costs the same at any depth.
  const std::pair<const TaskId, Claim>& LastAwaiting(const TaskId& task) const;

  void ObserveTime(const Lineage::Family& family, Duration took, Duration fetching);
  // How many children of the fork are worth running in a row with no word to the scheduler in between.
  std::uint64_t LineLength(const Lineage::Family& family) const;

  // For how many slots to ask for a lease now, so that it is here in time and yet does not go stale.
  std::uint32_t SlotsSoonIdle() const;

  std::size_t queued() const { return queued_.size(); }
  std::size_t started() const { return claims_.size() - queued_.size() - lined_up_ - deferred_; }
  // Whether so many attempts wait for blobs that no more should be started beside them.
  bool AreTooManyFetching(bool are_links_full) const;
  bool lined_up() const { return lined_up_ > 0; }
  bool extra_running() const { return extra_running_ > 0; }

 private:
  using QueueKey = std::pair<std::ptrdiff_t, TaskId>;
  static QueueKey KeyOf(const TaskId& task) { return {-static_cast<std::ptrdiff_t>(task.depth()), task}; }
  bool WaitsOften() const;
  void Count(Claim& claim, int change);

  Link& link_;
  std::map<TaskId, Claim> claims_;
  std::set<QueueKey> queued_;
  std::set<TaskId> critical_;
  std::map<TaskId, Time> parked_;
  std::set<std::pair<TaskId, TaskId>> remakes_;  // The name first: a second try's id sorts after later rounds.
  const Lineage::Family* timed_ = nullptr;
  Duration recent_time_{};
  Duration recent_fetching_{};  // Of that.
  std::uint32_t lined_up_ = 0;
  std::uint32_t fetching_ = 0;
  std::uint32_t deferred_ = 0;
  std::uint32_t extra_running_ = 0;
};

}  // namespace tine::schedule
