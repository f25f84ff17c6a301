// What a running task needs from its node. Every call comes from the thread that runs the task, and may block it.
// An error ends the attempt, with that error.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "data/store/cache.h"
#include "data/workspace/closed_patches.h"
#include "execute/task/child_hint.h"
#include "execute/task/event.h"
#include "execute/task/join.h"
#include "execute/task/test_view.h"
#include "execute/tool/exchange.h"
#include "execute/tool/listed_tools.h"

namespace tine {

class CheckpointKeeper;
class TestWindow;

// How far a task has got in its chain.
struct LogCursor {
  std::uint64_t entries = 0;
  Hash head;                        // Of those entries.
  std::uint64_t left_of_last = 0;   // If that is a run of answers.
  std::uint64_t readings_left = 0;  // Of the last that has leased readings of the clock.
  TINE_FIELDS(entries, head, left_of_last, readings_left)
};

// A task is not timed out within its first `slices`. See abi::TimeoutCounter.
struct TimeoutMark {
  std::uint64_t slices = 0;
  bool stops_at_next = false;
  std::optional<std::uint64_t> slices_at_end;  // If it ended in time, and that was logged by 0.7.0 or later.
  TINE_FIELDS(slices, stops_at_next, slices_at_end)
};

// See abi::ClockLease.
struct ClockReading {
  std::chrono::nanoseconds time{};
  std::optional<std::uint64_t> repeats;  // How many more of the task's readings it serves, if that has been logged.
};

// One attempt's view of its task's chain in the run's input log. Each call gives the chain's next entry, or takes a new
// value from the world and appends it.
class TaskLog {
 public:
  virtual ~TaskLog() = default;
  virtual Result<std::chrono::nanoseconds> Now() = 0;
  // Where a reading is new, some later call of this log, such as a commit, calls `end_lease` for its repeats.
  using EndLease = std::function<Result<std::uint64_t>()>;
  virtual Result<ClockReading> LeaseClock(const EndLease& /*end_lease*/) { return ClockReading{TRY(Now()), 0}; }
  // Nothing, if the job has no such --live file.
  virtual Result<std::optional<Bytes>> ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) = 0;
  virtual Result<Bytes> ReadStdin(std::uint64_t size) = 0;
  // Its `source` is used only when the chain has no more entries, and is first made to repeat the earlier calls.
  // The next commit has it confirm its replies.
  virtual Result<> UseTool(ToolUse& /*use*/) { return Fail(ErrorKind::kAbort, "this log has no tools"); }
  // A task may poll for hours, so a run of equal answers to either of these is one entry. See abi::Call::kPollStdin.
  virtual Result<std::uint64_t> PollStdin(std::chrono::nanoseconds patience) = 0;
  // For whatever interrupts a task at a tick. `decide` is called only when the chain has no more entries.
  virtual Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& decide) = 0;
  // The chain's next entry, if that is a mark. If it has no more, and may have, whatever `decide` gives is appended.
  using DecideTimeout = std::function<Result<std::optional<TimeoutMark>>()>;
  virtual Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& decide) = 0;
  // In a log that was given: the first mark still to come that says where the task ended or was stopped.
  virtual Result<std::optional<TimeoutMark>> PeekLastMark() { return std::nullopt; }
  // Only for a chain of its own: see runs/run/cancellations.h. Nothing, if that is empty.
  virtual Result<std::optional<Cancellation>> ReadCancellation() { return std::nullopt; }
  // Called before anything that depends on the entries leaves the attempt. Returns once they are safe; kUnavailable if
  // another attempt appended first, in which case this one must start again. Free if there is nothing new.
  virtual Result<> Commit() = 0;
  virtual bool has_uncommitted() const { return false; }

  // For a checkpoint. It commits first.
  virtual Result<LogCursor> Tell() { return Fail(ErrorKind::kNotFound, "this log has no cursor"); }
  // Before any other call, and only if there are entries to skip. kBadInput if the chain does not begin with them.
  virtual Result<> Seek(const LogCursor& /*cursor*/) { return Fail(ErrorKind::kBadInput, "this log has no cursor"); }
};

// The results of consecutive children of one fork.
struct Siblings {
  std::uint32_t first = 0;
  std::vector<std::shared_ptr<const TaskResult>> results;
};

// As a BlobSource it is asked only for what the run's cache lacks, and leaves what it finds there.
class TaskHost : public BlobSource {
 public:
  // For a blob that would only save work, and may have been retired. It fails soon rather than have a task run again.
  virtual Result<Blob> GetIfKept(const Ref& ref) { return Get(ref); }

  // One for each child of the next fork.
  virtual void DescribeChildren(std::span<const ChildHint> /*hints*/) {}
  // Lets the children start. From now on, `fork->first_child` names the fork.
  virtual Result<> Fork(std::shared_ptr<const ForkSpec> fork) = 0;

  // Waits for the join's first child, without holding a slot, and returns its result and those of any that follow it
  // without a gap, stopping after one that is kNeedsHeap. Each result is handed over once.
  //
  // Rather than wait, it may show results that `join.ahead` asks for, which does not hand them over. If it shows none,
  // it will show no more from there on.
  virtual Result<Siblings> Await(const Join& join) = 0;
  // The join's children have all been shown, and now count as handed over.
  virtual void Skip(const Join& /*join*/) {}

  // The child's result was kNeedsHeap: run it again, with this added to its grants. It will be awaited again.
  virtual Result<> Grant(std::uint32_t first_child, std::uint32_t index, Range grant) = 0;

  // The rest of the fork's children will never be joined. The end of the attempt implies this for all its forks.
  virtual void Abandon(std::uint32_t first_child) = 0;

  // Has other nodes combine what they can of these bundles of the task's children, all of one section, and takes those
  // out of the list. Returns contributions that stand for them.
  virtual std::vector<Edit> Fold(std::span<const Reducer> /*reducers*/, std::vector<Ref>& /*bundles*/) { return {}; }

  // Has other nodes make these comparisons. Returns the sections that they found to be apart; it need not try.
  virtual std::vector<SectionIndex> Compare(std::span<const PatchComparison> /*comparisons*/) { return {}; }

  // The task has used up its grants. With one more, it goes on just as if it had been run again with that in its spec;
  // with nothing, it ends as kNeedsHeap.
  virtual Result<std::optional<Range>> AwaitGrant(std::uint64_t /*wanted_bytes*/) { return std::nullopt; }

  // Called whenever the task stops, and for each blob that it makes. A task that may never be joined waits here rather
  // than use up what the rest of its run needs.
  virtual Result<> AwaitTurn() { return {}; }

  // Asked now and then while the task runs on with logged values that it has not committed.
  virtual bool WantsCommit() { return false; }

  // Whether its slot has been given to another task. It is asked as often as CheckpointKeeper::IsDue.
  virtual bool IsParked() const { return false; }
  // Waits until it has one again, and calls `meanwhile` now and then.
  virtual Result<> AwaitSlot(const std::function<Result<>()>& /*meanwhile*/) { return {}; }

  // About how many children of the task's fork will run on this node, itself included. None if there is no other node,
  // and so nothing to fetch.
  virtual std::uint32_t SiblingsHere() const { return 0; }

  // Whether nobody needs the events or the snapshots of the task's forks, so that its children may run inline.
  virtual bool MayRunInline() const { return false; }
  // Whether tasks of the run are waiting here for a slot, so that more of them would start no sooner.
  virtual bool HasBacklog() { return false; }

  // Told of each blob that the task puts in the cache.
  virtual void OnMade(const Hash& /*hash*/, std::size_t /*size_bytes*/) {}

  // And of each that it reads, though not again while it stays mapped. It guides where siblings run.
  virtual void OnRead(const Ref& /*ref*/, std::size_t /*size_bytes*/) {}

  // Told of each event as it happens, which may be before the logged values that it rests on are committed.
  virtual Result<> Witness(TaskEvent /*event*/) { return {}; }

  // Root only: no task that is yet to be joined has these in its snapshot. If they `are_lineage`, a child that has
  // been joined would need them to make its blobs again.
  virtual void Retire(std::vector<Ref> /*refs*/, bool /*are_lineage*/) {}

  // Not the root, and as it ends: it made these for its own snapshots, and its result does not need them. A child of
  // its would, to make its blobs again.
  virtual void RetireOwn(std::span<const Hash> /*hashes*/) {}

  virtual Result<std::optional<std::string>> FindTool(const std::string& name) { return ListedTools().Find(name); }

  virtual TaskLog& log() = 0;

  // For a test of a list, before it runs. If there is one, that makes its result.
  virtual Result<std::optional<Cancellation>> FindCancellation() { return std::nullopt; }
  // Null, if nobody can look at the task while it runs.
  virtual TestWindow* test_window() { return nullptr; }

  // Asked once, as the attempt begins. Without one it takes no checkpoints.
  virtual CheckpointKeeper* checkpoint_keeper() { return nullptr; }

  // Root only: what has been added to its transcript since the last call, all of it final. It is what a running or
  // aborted run has to show. The root's result holds the whole transcript again.
  virtual void Publish(Transcript addition) = 0;
  // Root only: the start of the text that it will publish next, all inline, to be shown already.
  virtual void Preview(std::vector<TextPiece> /*text*/) {}
};

}  // namespace tine
