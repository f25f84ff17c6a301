#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/worker_pool.h"
#include "execute/task/nested_forks.h"
#include "execute/task/out_files.h"
#include "execute/task/patch_checks.h"
#include "execute/task/picks.h"
#include "execute/task/staged_joins.h"
#include "execute/task/superseded.h"
#include "execute/task/task_memory.h"
#include "execute/task/totals.h"
#include "execute/task/transcriber.h"

namespace tine {

// One attempt's forks and joins. Throws TaskFault if they are asked for out of order.
class Children {
 public:
  struct Joined {
    Bytes reports;                     // abi::JoinReports.
    std::optional<Conflict> conflict;  // It ends the task.
    std::uint32_t unwaived_failures = 0;
  };

  Children(TaskMemory& memory, AttemptBlobs& blobs, OutFiles& files, Transcriber& transcriber, const AddressMap& map,
           TaskHost& host)
      : memory_(memory), blobs_(blobs), files_(files), transcriber_(transcriber), map_(map), host_(host) {}

  // `fork` holds what the program chose; this adds the snapshot, and the task's files unless it has others.
  Result<> Fork(ForkSpec fork);
  bool has_forked() const { return forked_ > 0; }
  Result<Joined> Join(const abi::Join& join);
  // Whether the last join conflicted over memory, and not just because its child had. If so, whether it did in `range`.
  bool has_clashed() const { return clashed_.has_value(); }
  Result<bool> ClashesIn(Range range);
  void Abandon(std::uint64_t first_child);
  // See TaskResult::overran.
  bool has_any_overrun() const { return has_any_overrun_; }
  // The task has taken these from the common heap.
  void NotePick(Range blocks);
  // Once they are too many, nothing more is joined.
  NestedForks& nested_forks() { return nested_forks_; }

 private:
  struct OpenFork {
    std::shared_ptr<const ForkSpec> spec;
    History::ForkPoint point;
    RangeSet reduced;
    Hash checksum;           // Of `spec` and `reduced`, which may be kept for hours.
    std::uint32_t next = 0;  // The index to join next.
    bool next_needs_heap = false;
    std::optional<std::uint32_t> second_try;  // Of that child, if it is having one. It names a fork of its own.
    std::deque<std::shared_ptr<const TaskResult>> handed_over;  // The next results, if the host has given them.

    std::uint32_t next_number() const { return second_try.value_or(spec->first_child + next); }
  };
  // The state of one call to Join.
  struct Joining {
    OpenFork& fork;
    std::uint32_t begin;
    std::uint32_t end;
    Totals totals;
    PatchChecks patches;
    TaskId last_contributor;
    Joined joined;
    std::unique_ptr<StagedJoins> staged;
    std::uint32_t no_staging_below = 0;  // Where the last that was dropped began.
  };

  struct Clashed {
    History::ForkPoint fork;
    std::shared_ptr<const TaskResult> result;
  };

  bool HasStopped(const Joining& joining) const {
    return joining.joined.conflict || joining.fork.next_needs_heap || nested_forks_.are_too_many();
  }
  OpenFork& Find(std::uint64_t first_child);
  void Close(OpenFork& fork);
  void RetireSuperseded();
  // Starts merging the sections that were read in the last round too.
  Result<> MergeAhead(std::span<const BlockIndex> patched);
  Result<> JoinSome(Joining& joining);
  // Leaves results in `handed_over`, or else stages later ones.
  Result<> AwaitSome(Joining& joining);
  Result<> StartSecondTry(OpenFork& fork);
  Result<> JoinOne(Joining& joining, const std::shared_ptr<const TaskResult>& shared);
  Result<std::optional<Conflict>> FindConflict(Joining& joining, const TaskId& child,
                                               const std::shared_ptr<const TaskResult>& shared);
  // All of a join but its edits. `hash` is its HashOfJoin.
  Result<> Record(Joining& joining, const TaskId& child, const std::shared_ptr<const TaskResult>& shared,
                  const Hash& hash);
  Result<> Accept(Joining& joining, const TaskId& child, const TaskResult& result);

  void Stage(Joining& joining, const Siblings& later);
  Result<> JoinStaged(Joining& joining);
  void DropStaged(Joining& joining);

  TaskMemory& memory_;
  AttemptBlobs& blobs_;
  OutFiles& files_;
  Transcriber& transcriber_;
  const AddressMap& map_;
  TaskHost& host_;
  std::map<std::uint64_t, OpenFork> open_;  // By first child.
  std::uint64_t forked_ = 0;
  std::optional<Clashed> clashed_;  // Its fork stays open.
  bool has_any_overrun_ = false;
  Picks picks_;
  NestedForks nested_forks_;
  std::optional<Superseded> superseded_;  // The root's.
  WorkerPool sweeper_{/*max_threads=*/1,
                      /*max_queued=*/1};  // Frees what was staged, which takes longer than joining it.
};

}  // namespace tine
