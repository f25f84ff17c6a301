#pragma once

#include "compute/schedule/checkpoint_copies.h"
#include "compute/schedule/checkpoint_index.h"
#include "compute/schedule/claims.h"
#include "compute/schedule/crew.h"
#include "compute/schedule/fetches.h"
#include "compute/schedule/invitations.h"
#include "compute/schedule/recalls.h"
#include "compute/schedule/reports.h"
#include "compute/schedule/spares.h"

namespace tine::schedule {

// The life of one run's tasks on a node, as owner and as worker: from fork, through lease and attempt, to join.
//
// A task is *critical* if the run cannot end before it does: the root, a remake, and the child that a critical task is
// joining, on whichever node. Critical tasks go first, and are exempt from every limit; so others, which may be endless
// and never joined, can be held back freely.
class Tasks {
 public:
  Tasks(Link& link, Crew& crew, Fetches& fetches) : link_(link), crew_(crew), fetches_(fetches) {}

  // The root's ending is emitted as RootEnded.
  void StartRoot();
  void StopRoot();
  // Stops the root, but leaves its children running for the next lead, on this node too.
  void LeaveRoot();
  // In a new epoch. The root's children belong to whichever node leads.
  void FollowLead();
  void StopAll();
  void Restore(NodeId maker, std::span<const Finished> results);
  void RecallRootsChildren();
  bool IsRecalling(const TaskId& task) const { return recalls_.Waiting(task); }

  // From attempts. They are ignored, or give false or nothing, if the attempt has been stopped.
  void Fork(const AttemptId& id, const std::shared_ptr<const ForkSpec>& spec, const FreshBlobs& fresh,
            Forecast forecast);
  std::vector<Ending> Await(const AttemptId& id, const Join& join);
  Preview LookAhead(const AttemptId& id, const Join& join);
  void Skip(const AttemptId& id, const Join& join);
  void Grant(const AttemptId& id, std::uint32_t first_child, std::uint32_t index, Range grant);
  void Abandon(const AttemptId& id, std::uint32_t first_child);
  // Whether the task is the root, a remake, or part of a join that an awaited task has begun. Any other may never be
  // joined. A task that is on loan learns it with its lease, or else within a heartbeat.
  bool IsAwaited(TaskId task) const;
  void SetFetching(const AttemptId& id, bool fetching, bool from_client = false);
  void Finish(const AttemptId& id, Ending ending, const Cost& cost);
  void Promote(const AttemptId& id);
  void PutBack(const AttemptId& id);
  bool MayCheckpoint(const AttemptId& id);
  void OnCheckpointTaken(const AttemptId& id, Duration work);
  // See Scheduler::OnTurns. One that would end sooner elsewhere takes a checkpoint, and the node then asks for backups
  // as one that crawls does.
  void OnTurns(const TaskId& task, Duration offered, Duration used);

  void OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches) {
    forks_.OnScouted(order, touches);
    if (forks_.MayLendToOthers()) recruiter_.Summon(forks_.Hosts());
  }

  // From owners.
  void On(NodeId from, const Invite& invite) { offers_.OnInvite(from, invite.urgent, invite.outlook); }
  void On(NodeId from, const NoWork&) { offers_.OnNoWork(from); }
  void On(NodeId from, const Lease& lease);
  void On(NodeId from, const Receipt& receipt);
  void On(NodeId from, const Recall& recall);
  void On(NodeId from, const Keep& keep);
  void On(NodeId, const DropCheckpoint& drop) { copies_.OnDrop(drop); }
  // From workers.
  void On(NodeId from, const KeepCheckpoint& keep);
  void On(NodeId from, const CheckpointKept& kept);
  void On(NodeId from, const Pull& pull);
  void On(NodeId from, const Report& report);

  bool CanUseSlot() const;
  bool HasWorkHere() const { return claims_.NextQueued() != nullptr || forks_.DeepestPending() || HasParked(); }
  // Whether the next task of outlook() was chosen with this node's memory in mind.
  bool IsNextMeantForHere() const { return HasWorkHere() || offers_.is_outlook_from_lease(); }
  // Its owner can as well lend it to another node.
  bool HasOnlyLeasedWork() const { return claims_.queued() > 0 && !forks_.DeepestPending() && !CriticalUnstarted(); }
  // Of what it would run next on this node.
  Outlook outlook() const;
  // Whether a task that may never be joined holds one of this node's slots.
  bool RunsUnawaited() const;
  // Returns false if the slot is being kept for the reply to a pull.
  bool UseSlot(std::uint32_t idle_slots);
  // For when there is a slot but no memory. Starts a critical task, if attempts here may be waiting for its data.
  bool StartForWaiting();
  // For when endless tasks hold every slot. A run has at most one extra attempt running.
  bool CanStartExtra() const { return !claims_.extra_running() && CriticalUnstarted(); }
  Effort ExpectedOfExtra() const;
  bool extra_running() const { return claims_.extra_running(); }
  void StartExtra() { StartHere(*CriticalUnstarted(), Seat::kExtra); }
  void SeatExtra() { claims_.SeatExtra(); }

  // A parked attempt has the run's next slot on this node. If none comes soon, it takes a checkpoint, and the task is
  // returned to its owner; so it holds no memory for long, and can go on wherever there is a slot.
  struct Harm {
    bool is_awaited = false;
    bool is_stuck_here = false;  // It could not be returned.
    Duration left{};
    auto operator<=>(const Harm&) const = default;
  };
  struct Parkable {
    std::uint32_t count = 0;
    TaskId first;  // The one whose parking would do the least harm.
    Harm harm;
  };
  Parkable FindParkable() const;
  void Park(const TaskId& task) { claims_.Park(task); }
  const Claims& claims() const { return claims_; }
  bool HasParked() const { return !claims_.parked().empty(); }
  bool HasTaskToResume() const { return checkpoints_.NextLost(link_.self()).has_value(); }
  bool AwaitsLease() const { return offers_.AwaitsReply(); }
  std::uint32_t CountHeldSlots() const { return claims_.CountHeldSlots(); }
  std::uint32_t CountBriefWaits() const { return claims_.CountBriefWaits(); }

  // Has a finished task run again on `node`, for the sake of its blobs.
  void Remake(const Lineage::Done& done, NodeId node);
  // The same, on whichever node of the crew has the fewest such tasks.
  void RemakeAnywhere(const Lineage::Done& done);
  // Stops the task's attempt, as if it had ended with that error.
  void FailAttempt(const TaskId& task, Error error);

  // Gives up the results that no join is waiting for. Those that are wanted after all are made again.
  void ShedResults() {
    lineage_.ShedAnswers();
    forks_.ShedResultsAhead();
  }

  void ForgetFailures() { forks_.ForgetFailures(); }
  bool CancelTest(std::uint32_t test) { return forks_.Cancel(test); }
  void SetCancelled(std::span<const std::uint32_t> tests) { forks_.SetCancelled(tests); }

  // While the node is draining. Whether an attempt has yet to take its checkpoint, or to have it copied.
  bool IsSaving() const;
  // Likewise. Whether another lead would have next to nothing to repeat.
  bool IsRootCheapToMove() const;

  void Tick();
  bool working() const { return !claims_.all().empty() || !forks_.empty() || !reports_.empty(); }
  // Whether one is executing, or waits for what no other task of the run can give: a slot, or its client.
  bool CanMove() const;
  bool lined_up() const { return claims_.lined_up(); }
  // Children of this node's tasks are waiting, and no other node is taking any.
  bool unhelped() const { return forks_.DeepestPending() && recruiter_.accepted() == 0; }
  bool tied() const { return recruiter_.tied(); }
  bool invited() const { return !offers_.empty(); }
  bool invited_urgently() const { return offers_.urgent(); }

  const Lineage& lineage() const { return lineage_; }
  const Forks& forks() const { return forks_; }
  const Claim* FindClaim(const TaskId& task) const;
  // Whether an attempt that is under way here has got as far as forking this child.
  bool HasForked(const TaskId& child) const;
  // Whether any is under way whose serial is lower.
  bool HasAttemptBefore(std::uint64_t serial) const;

 private:
  // Where each chain of critical joins leaves this node's started attempts.
  std::vector<TaskId> CriticalEnds() const;
  std::optional<TaskId> CriticalUnstarted() const;
  bool IsUnstarted(const TaskId& task) const;
  bool HadBetterWait(const TaskId& critical) const;
  bool Throttled() const;
  // Whether this node may yet open the task's fork.
  bool IsExpected(const TaskId& task) const;
  // Does for the adopted what a Report and its Receipt do for tasks on other nodes.
  void ConfirmAdopted();
  void NoteOwnWork();
  void StartCancelled();

  // These two return the fork of what they started, or null if it was under way already.
  const Lineage::Family* StartHere(const TaskId& task, Seat seat);
  const Lineage::Family* StartLent(const Forks::Lent& lent, Seat seat);
  void LineUpSiblings(const Lineage::Family& family);
  void BeginRecall(const TaskId& task, const std::vector<NodeId>& nodes);
  void Return(const TaskId& task);
  // Returns whether there is now a claim to run.
  bool Undertake(const Lineage::Family& family, const Assignment& child, NodeId owner, bool remake);
  void Conclude(const TaskId& task, Ending ending, const Cost& cost);
  // Lost data is made again on the node that asks for it. If that has no room, those that wait for data must move.
  void FailReaders(const Error& error);
  void Accept(NodeId from, const Finished& finished);
  void WakeIfReady(const TaskId& parent, bool in_bulk);
  void Stop(const TaskId& task);
  void Drop(const TaskId& task);
  void LimitWaitingRemakes();
  // The children that this node has lent to itself and is running, if it crawls. Each attempt gets one backup.
  std::vector<TaskId> InNeedOfBackups() const;
  // Those who want a task's blobs are sent where its loan is, so that attempt is the critical one, and not this node's.
  bool IsLentToAnother(const TaskId& task) const;
  void CloseForks(const TaskId& parent, std::uint32_t first, std::uint32_t last);
  void EndRecall(const TaskId& task);

  void TellOwner(const Checkpointed& place);
  void NoteCheckpoint(const Checkpointed& place, bool is_running_there);
  // Ends an attempt that began without that checkpoint, and cannot have got as far. The next will go on from it.
  void RestartIfBehind(const Checkpointed& place);
  // Of two attempts at a task, the one whose checkpoint is the later gets the loan, and the other is stopped.
  bool MustYield(const TaskId& task, NodeId node);
  // Those on this node's disk that belong in its reply to a Recall.
  std::vector<Checkpointed> CheckpointsFor(const TaskId& recalled) const;
  Assignment WithCheckpoint(const Lineage::Family& family, Assignment child, NodeId borrower) const;
  bool CanCheckpoint(const Claim& claim) const;
  bool IsSavedSinceDraining(const TaskId& task, const Claim& claim) const;
  // Has each attempt take a checkpoint, and returns its task to another node's fork once that has been copied.
  void MoveTasksAway();
  bool CanLeave(const TaskId& task, const Claim& claim) const;
  bool IsStraggling(const TaskId& task, const Claim& claim) const;
  void ReturnLongParked();

  Link& link_;
  Crew& crew_;
  Fetches& fetches_;
  Lineage lineage_{link_};
  Forks forks_{link_, lineage_};
  Claims claims_{link_};
  Reports reports_{link_, claims_};
  Recalls recalls_{link_};
  Spares spares_{link_, lineage_};
  CheckpointCopies copies_{link_};
  CheckpointIndex checkpoints_{link_, forks_};
  Recruiter recruiter_{link_};
  Offers offers_{link_};
  Duration pulled_for_{};       // The length of the child that was on offer.
  std::set<TaskId> backed_up_;  // See Claim::backed_up.
  std::set<TaskId> adopted_;    // Children of the root that were running here when this node came to lead.
  bool is_root_over_ = false;   // In this epoch.
};

}  // namespace tine::schedule
