// The errors that code must tell apart. Their wording may change from one release to the next; these numbers never do.
#pragma once

#include "base/error.h"

namespace tine {

// Only append. A node may be sent a code that it does not know: it then goes by the error's kind, and passes both on.
enum class ErrorCode : std::uint16_t {
  kNone = 0,
  kUnknownRequest = 1,  // The node is of a release that has no such request.
  kIdNotFree = 2,       // The run's id is another's, or may be. The client draws another.

  // Why an attempt at a task failed. The first two say nothing against the task.
  kLeadOutOfReach = 3,
  kGaveWay = 4,        // Its node was short of memory, which may have gone to another run or test.
  kOutOfAttempts = 5,  // Retries mostly go to its parent's node, so the fault may be the lead's.
  kRootCrawls = 6,     // The root has no backup, so the run moves. That is never a reason to abort it.

  kInTheWay = 7,  // An answer that cannot be saved yet takes room on its lead that another job may need.

  // In a run's entry, after etcd has gone back to an earlier state.
  kOnlyProposed = 8,  // A node has a result that may never have been chosen.
  kCannotTell = 9,    // No node that is left has its result.

  kFutureRevision = 10,  // That member of etcd has not got as far.
  kIndexInUse = 11,      // Another process keeps a vault's log from being moved into its index.
  kOlderFormat = 12,     // A vault must be migrated before it is opened.
  kOtherLevel = 13,      // The peer's release, or its cluster, shares no level with ours.
  kOtherFormat = 14,     // Only another release can read it.

  kNotCaughtUp = 25,  // A node that has restarted cannot know yet what a user may read.

  kBadCheckpoint = 30,  // It is damaged, incomplete, or another task's or build's. The task can start over.

  kPackLost = 40,        // No node that is alive has one of the packs that a record names. Its files can be made again.
  kMustStartAgain = 41,  // A lead has let go of what it now needs. That is never a reason to abort the run.
  kNoRoomForProgram = 42,  // Other runs' programs take all the memory that this node has for programs.
  kCrowdedOut = 45,        // Other runs hold the memory that this one needs. It stands back, and starts again.
  kTaskTooLarge = 46,      // A listed test has outgrown its node's memory. The other tests go on.

  kLoggedFirst = 50,  // Another attempt at the task has appended to its chain, so this one must start again.

  kToolUnfit = 70,    // That node lacks a tool, cannot confine or hold it, or has one that replies otherwise.
  kCannotSpill = 71,  // That node's disk does not take what its memory cannot hold.
};

}  // namespace tine
