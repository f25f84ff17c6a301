#pragma once

#include <map>
#include <set>

#include "compute/schedule/given_up_tests.h"
#include "compute/schedule/lineage.h"
#include "compute/schedule/longest_first.h"
#include "compute/schedule/pace.h"
#include "compute/schedule/rounds.h"
#include "execute/task/join.h"

namespace tine::schedule {

// Results of consecutive children, which stay ready.
struct Preview {
  std::uint32_t first = 0;
  std::vector<Answer> answers;
};

// The root's children, joined or not, but for those of forks that it has abandoned.
struct RootsChildren {
  Indexes forked;                  // By number.
  std::map<TaskId, Answer> ended;  // Those whose answers are at hand.
  Indexes dropped;
  Indexes retried;  // Only their second tries count.
};

// What the root's children have taken, by number.
struct Efforts {
  Indexes passed;
  std::map<std::uint32_t, Effort> notable;    // Of those. The others took next to nothing.
  std::map<std::uint32_t, Effort> cut_short;  // How far those got that failed, or have not ended.

  void OnEnded(std::uint32_t number, const Answer& answer);
  void OnGotTo(std::uint32_t number, const Effort& effort);
};

struct StartedChild {
  std::uint32_t number = 0;
  std::optional<Duration> lent_for;
  Answer answer;  // Its bytes are null until it has ended, or if they were not kept.
};

// The owner's side of the forks that this node's attempts have open. Each child goes from pending to lent, perhaps
// several times, and then to ready and taken exactly once, however many results arrive for it.
class Forks {
 public:
  struct Loan {
    NodeId node{};  // May be this one.
    Time confirmed{};
    bool remake = false;
    Time lent = confirmed;
    std::optional<Duration> worked;  // See Claims::WorkOf.
    bool is_revoked = false;
  };
  struct Lent {
    const Lineage::Family* family;
    std::vector<Assignment> children;
  };

  Forks(Link& link, const Lineage& lineage) : link_(link), lineage_(lineage) {}

  // Children whose results are remembered are ready at once. If `held`, the rest are not lent until Release.
  // The parent has made `fresh_bytes` of blobs since its last fork.
  void Open(const Lineage::Family& family, bool held, std::uint64_t fresh_bytes = 0, Forecast forecast = {});
  void Release(const TaskId& parent);
  // Closes the forks of `parent` whose first child is in [first, last]. Returns the children lent to this node.
  std::vector<TaskId> Close(const TaskId& parent, std::uint32_t first, std::uint32_t last);

  // Once the root has been stopped. It may lack the answer of a child that was joined.
  RootsChildren ListRootsChildren() const;
  const Indexes& abandoned_by_root() const { return abandoned_by_root_; }
  const Efforts& efforts() const { return efforts_; }

  // Whether Take would return anything; if `in_bulk`, enough to be worth waking the parent for.
  bool CanTake(const TaskId& parent, const Join& join, bool in_bulk) const;
  std::vector<Ending> Take(const TaskId& parent, const Join& join);
  // What the join asks to see while it waits. Nothing, if Take would return anything.
  bool CanPreview(const TaskId& parent, const Join& join) const;
  Preview PreviewFor(const TaskId& parent, const Join& join) const;
  // As Take, for children that have all been previewed.
  void Skip(const TaskId& parent, const Join& join);
  // Makes a child that was taken pending again.
  void Grant(const ForkId& id, std::uint32_t index, Range grant);
  // See LedRun::CancelTest.
  bool Cancel(std::uint32_t test);
  void SetCancelled(std::span<const std::uint32_t> tests) { cancelled_ = {tests.begin(), tests.end()}; }
  std::vector<TaskId> ListCancelledToRun() const;
  // Lends an unfinished child to this node, whoever has it.
  Lent TakeBack(const TaskId& task);
  // Makes pending again each child that is ready, and that no join has asked for. Their results still count in
  // ready_bytes until a join asks for more of that fork, so that they do not just come back.
  void ShedResultsAhead();
  // See kToolUnfit and kCannotSpill. Such a node is lent nothing of this run.
  bool IsUnfit(NodeId node) const;
  void OnPull(NodeId from, const Room& room) { pulls_[from] = {link_.now(), room.all_bytes}; }

  // The depth of the deepest pending child that this node should run, if there is any.
  std::optional<std::size_t> DeepestPending() const;
  bool IsPending(const TaskId& task) const;
  // Whether its fork is.
  bool IsOpen(const TaskId& task) const { return Find(task) != nullptr; }
  // An attempt at it has just failed, and it is too soon for the next.
  bool IsPausing(const TaskId& task) const;
  // A new lead deserves as many attempts as the last had.
  void ForgetFailures() { failures_.clear(); }
  // And a task that has got further than ever deserves them afresh.
  void ForgetFailures(const TaskId& task) { failures_.erase(task); }
  // It is pending, but had better wait for another node, or for its turn by address.
  bool IsMeantForLater(const TaskId& task) const;
  // The other nodes that children are waiting for.
  std::vector<NodeId> Hosts() const;
  // How many other nodes the pending children could keep busy.
  std::uint64_t Backlog() const;
  // And for how much slot time, going by their siblings.
  Duration BacklogTime() const;
  // For a node with that much memory for tasks. It goes by the first fork that has a forecast.
  Outlook OutlookFor(std::uint64_t all_bytes = UINT64_MAX) const;
  const Remainder& remainder() const { return remainder_; }
  TimeLeft EstimateTimeLeft() const;
  // By its forecast, or else by its siblings.
  Effort Expected(const TaskId& task) const;
  // Whether a pending child had better wait, although it is the next of that join.
  bool IsBehindLonger(const TaskId& task, const Join& join) const;
  void OnCheckpoint(const TaskId& task, Duration done);
  // An attempt here has read that much.
  void OnFootprint(const TaskId& task, std::uint64_t size_bytes);
  void OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches);

  // To this node. There must be such a child. If slots `may_spread`, each stays with the family that gave it up, since
  // a parent's own thread can run the child that it awaits; or else it takes the largest subtree, so as to be left
  // alone for long. But no subtree is begun while a join has nothing under way. If they may not, all go deep first.
  Lent LendToSlot(bool may_spread);
  Lent LendHere(const TaskId& task);
  // Up to `most` of its first pending children, leaving enough for the node's other slots.
  Lent LendSiblings(const Lineage::Family& family, std::uint64_t most);
  // To another, which gets big subtrees, and enough to outlast a round trip. `rivals` others want some too.
  // A slow node gets none of a fork's last children. It has no children if the node must first free some memory.
  std::optional<Lent> LendShallowest(NodeId to, std::uint32_t slots, std::size_t rivals, const Room& room);
  // Whether this node has had the child for long, and it DeservesBackup.
  bool IsKeptTooLong(const TaskId& task) const;
  // Moves such a child's loan to another node, unless that is slow too. The attempt here goes on.
  std::optional<Lent> LendBackup(const TaskId& task, NodeId to);
  // That very child, which is pending; unless the node is slow.
  std::optional<Lent> LendOutOfTurn(const TaskId& task, NodeId to);
  // To a node that has another attempt at the task under way; unless it is slow, or a suspect.
  void MoveLoan(const TaskId& task, NodeId to);
  // The borrower is told to stop, and the loan lapses.
  void Revoke(const TaskId& task) { loans_.at(task).is_revoked = true; }
  void LendRemake(const TaskId& task, NodeId to) { loans_[task] = {to, link_.now(), true}; }
  std::map<NodeId, std::size_t> CountRemakes() const;

  const Loan* FindLoan(const TaskId& task) const;
  // `node` says that it is working on `task`. Returns whether that is wanted. `expected`: its fork is yet to be opened.
  bool Confirm(const TaskId& task, NodeId node, bool expected);
  // How far its attempt has got. If it is ahead of the borrower's, as after a short silence, it gets the loan back.
  // Returns whether it is behind, and had better stop.
  bool OnWorked(const TaskId& task, NodeId node, std::optional<Duration> worked);
  void OnReturned(const TaskId& task, NodeId from);
  // Returns whether the child became ready.
  bool OnFinished(const Finished& finished, NodeId from);
  // The node says so itself. Its tasks are backed up like those of one that has shown itself slow.
  void OnCrawling(NodeId node);
  // An earlier attempt at the child has left results of its descendants about.
  void MarkAgain(const TaskId& task) { again_.insert(task); }

  // Takes back what was lent to nodes that have gone quiet, and to slow ones once their fork has nothing else to lend.
  // `claimed` says whether this node is still working on a task.
  void Tick(const std::function<bool(const TaskId&)>& claimed);

  // Of the root's open forks, or the first very many. Only for people to look at.
  std::vector<StartedChild> ListStartedChildren() const;
  // Adds the attempts that have been under way for a while.
  void ShowLoans(TimelineBuilder& timeline) const;

  bool empty() const { return open_.empty() && loans_.empty(); }
  // Whether there is room for the results of more children than are ready or lent already.
  bool MayLendToOthers() const;
  std::uint64_t ready_bytes() const { return ready_bytes_; }
  // Of the root's, since a task last ended on another node.
  std::uint64_t rounds_kept_here() const { return rounds_kept_here_; }

 private:
  struct Fork {
    const Lineage::Family* family;
    std::uint32_t count = 0;
    bool held = false;
    Indexes unfinished;  // Neither ready nor taken.
    Indexes pending;     // Unfinished, and not lent.
    std::map<std::uint32_t, Ending> ready;
    std::map<std::uint32_t, std::vector<Range>> grants;
    std::uint32_t asked_end = 0;  // Of all that joins have asked for.
    std::uint64_t shed_bytes = 0;
    Pace pace;
    std::uint32_t rank = 0;  // See Rounds::Shape.
    LongestFirst order;
    Time opened{};
    Time joined{};                         // When a join last took a child, or else when it was opened.
    std::unique_ptr<Placement> placement;  // Null once all have finished, and for a narrow one on a node that is alone.

    std::uint32_t IndexOf(const TaskId& task) const { return task.number() - family->id.first_child; }
    std::vector<Range> GrantsOf(std::uint32_t index) const;
    std::optional<std::uint32_t> FirstToPreview(const Join& join) const;
  };
  struct LastPull {
    Time when{};
    std::uint64_t all_bytes = 0;
  };
  struct Unfit {
    Time until{};
    Duration pause{};  // The last one.
  };
  using BacklogKey = std::pair<std::size_t, ForkId>;  // The children's depth comes first.

  static BacklogKey KeyOf(const ForkId& id) { return {id.parent.empty() ? 0 : id.parent.depth() + 1, id}; }
  const Fork* Find(const TaskId& task) const;
  Fork* Find(const TaskId& task) { return const_cast<Fork*>(std::as_const(*this).Find(task)); }
  void OnRootsForkClosed(const Fork& fork, bool is_abandoned);
  static void AddReady(const Fork& fork, std::map<TaskId, Answer>& answers);
  void BeginPlacing(Fork& fork, std::uint64_t fresh_bytes);
  const Fork* DeepestForHere() const;
  const Fork* ShallowestFor(NodeId node, std::uint64_t all_bytes) const;
  void OnVacated(const Fork& fork);
  const Fork* BesideVacated(const std::set<BacklogKey>& forks) const;
  const Fork* ChooseToSpread() const;
  bool IsLentByLength(const Fork& fork) const;
  // Of the largest node that a child may wait for.
  std::uint64_t MostBytes() const;
  std::optional<std::uint32_t> LongestFor(const Fork& fork, std::uint64_t all_bytes) const;
  bool HasWorkFor(const Fork& fork, NodeId node, std::uint64_t all_bytes) const;
  bool IsKnownSlow(NodeId node) const;
  void ReleaseGivenUp();
  void GrantToCancelled(Fork& fork);
  void NoteCrawlingNode();
  void NoteUnfit(NodeId node, ErrorCode why, Duration wasted);
  void DropSuspectHomes();
  bool IsTooDearFor(const TaskId& task, NodeId node) const;
  void RecallDearLoans();
  void UpdateEstimates();
  void NoteCrowding(Time since);
  bool IsLate(const TaskId& task, const Loan& loan);
  bool DeservesBackup(const Fork& fork, const TaskId& task) const;
  bool IsQuickerHere(const TaskId& task, const Loan& loan) const;
  void UpdateBacklog(const Fork& fork);
  void Unpend(Fork& fork, std::uint32_t index);
  Lent LendNext(Fork& fork, std::uint64_t most, NodeId to, std::uint32_t slots);
  Assignment Lend(Fork& fork, std::uint32_t index, NodeId to);
  void NoteEnd(const TaskId& task, const Loan& loan, Span::Kind kind);
  void Requeue(const TaskId& task);
  void MakeReady(Fork& fork, std::uint32_t index, Ending ending);
  std::optional<Error> RetryOrGiveUp(const TaskId& task, const Error& error, bool is_remake);

  Link& link_;
  const Lineage& lineage_;
  std::map<ForkId, Fork> open_;
  Rounds rounds_;
  ForkId vacated_;                 // Its parent has just begun to wait, or a child of it has just ended here.
  std::set<BacklogKey> backlog_;   // Forks that have children to lend.
  std::set<BacklogKey> forecast_;  // Those of them that had a forecast for some.
  std::set<BacklogKey> starved_;   // Those that a slot has left while they were being joined, with none on loan.
  std::map<TaskId, Loan> loans_;
  std::map<NodeId, Time> slow_until_;  // What one fork has shown of a node holds for the next.
  std::set<TaskId> again_;
  // Their loans are not given back until then. A slow node is ahead of its backup at first, and so is one that keeps
  // falling silent.
  std::map<TaskId, Time> racing_until_;
  Efforts efforts_;
  Indexes abandoned_by_root_;
  std::map<TaskId, Answer> left_by_root_;  // Ready when its last attempt ended. The lineage may have had no room.
  std::map<TaskId, int> failures_;
  GivenUpTests given_up_{link_};
  std::set<std::uint32_t> cancelled_;  // Children of the root.
  std::map<NodeId, Unfit> unfit_;
  std::map<NodeId, LastPull> pulls_;
  std::multimap<Time, TaskId> retries_;
  std::uint64_t ready_bytes_ = 0;
  std::uint64_t rounds_kept_here_ = 0;
  Time next_sweep_{};
  Remainder remainder_;
  double seconds_at_present_rate_ = 0;  // For all of that, if some is pending.
};

}  // namespace tine::schedule
