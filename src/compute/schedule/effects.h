// What a scheduler asks its driver to do.
#pragma once

#include "compute/schedule/messages.h"
#include "execute/task/first_touch.h"

namespace tine::schedule {

struct AttemptId {
  RunId run{};
  TaskId task;
  std::uint64_t serial = 0;  // Unique on this node.
};

struct Send {
  NodeId to{};
  Message message;
};

struct StartAttempt {
  AttemptId id;
  TaskSpec spec;
  std::shared_ptr<const RunTicket> ticket;
  // It is expected to be tiny, so it shares a slot with the attempt in the effect before: run it after that one, and
  // report them together. If they take longer than a tick, report what has finished, and Promote or PutBack the rest.
  bool lined_up = false;
  // Its siblings have spent much of their time waiting for blobs. So whenever it waits for one, SetFetching at once.
  bool waits_often = false;
  bool remake = false;  // It has ended before, and is run for the sake of a blob.
  // It goes on from the first of these nodes' checkpoints that can be had soon and fits, and says OnCheckpointTaken.
  std::vector<NodeId> checkpoint_on;
};

// The blobs that a parent has made since its last fork.
struct FreshBlobs {
  std::uint64_t size_bytes = 0;
  std::uint64_t companion_bytes = 0;  // Of those that are sent whenever the head of the fork's snapshot is.
};

// What an attempt took.
struct Cost {
  Duration wall{};
  Duration cpu{};  // Its sandbox's, and its thread's on the node.
  PhaseTimes phases;
  std::uint64_t faulted_bytes = 0;  // What a node with a cold cache would have had to fetch, at least.
  MadeBlobs made;
  DataUse data;
  std::uint64_t faults = 0;
  std::uint64_t fresh_bytes = 0;  // Of all the run's attempts on this node, so far. See Counts.
  Duration sandbox_cpu{};         // Of `cpu`.
};

// The scheduler has already forgotten the attempt, and given its slot away.
struct StopAttempt {
  std::uint64_t serial = 0;
};

// The attempt has its slot back, and its Await or its LookAhead will now succeed.
struct WakeAttempt {
  std::uint64_t serial = 0;
};

// While it is parked, its slot is another's. It is to stand still as soon as it can, and to take a checkpoint if that
// lasts. It may yet wait, fork or end meanwhile.
struct ParkAttempt {
  std::uint64_t serial = 0;
  bool is_parked = false;
};

// Follow each of these children to its first touch, and answer with OnScouted. It may give up at any of them.
struct ScoutChildren {
  RunId run{};
  std::uint64_t serial = 0;
  std::shared_ptr<const ForkSpec> fork;
  std::vector<std::uint32_t> indexes;
  Distractions distractions;
};

struct SendBlob {
  NodeId to{};
  RunId run{};
  Hash hash;
};

// Add the blobs that its spares list, and send it as a message of its ticket's run and epoch.
struct SendSpares {
  NodeId to{};
  Keep keep;
};

// Put these in the cache as if they had been made here: a copy would be retired with the snapshot that has it.
struct StoreSpares {
  RunId run{};
  std::vector<Bytes> blobs;
};

// Put a blob of the program or an input in the cache, and answer with OnBlobStored or OnSavedMissing.
struct LoadSaved {
  std::shared_ptr<const RunTicket> ticket;
  Hash hash;
  bool own_disk_only = false;
};

// Put the blob in the cache and answer with OnBlobStored; or else see that Options::may_be_packed is false from now on.
struct LoadPacked {
  RunId run{};
  Ref ref;
};

// The blob is in the cache, or never will be; or nobody has demanded it, and it has been given up.
struct FetchEnded {
  RunId run{};
  Hash hash;
  std::optional<Error> error;
};

// The root has ended, or this node no longer leads the run.
struct RootEnded {
  RunId run{};
  Epoch epoch{};
  Ending ending;
};

// The run's lead does not answer this node. If that is so for others too, it had better be replaced.
struct DoubtLead {
  std::shared_ptr<const RunTicket> ticket;
};

// On the lead, for its log: the run has stood still, and all its attempts are started again. See Run::Tick.
struct Stalled {
  RunId run{};
  std::string how;
};

// As soon as it can, whatever that costs.
struct TakeCheckpoint {
  std::uint64_t serial = 0;
};

// Copy that node's checkpoint to this one's disk, unless it is there, and answer with OnCheckpointCopied.
struct CopyCheckpoint {
  RunId run{};
  TaskId task;
  NodeId from{};
  Duration work{};
};

struct RemoveCheckpoint {
  RunId run{};
  TaskId task;
  Duration most_work{};
};

// Free all that the run has on this node.
struct ForgetRun {
  RunId run{};
  bool is_over = false;  // Otherwise it may yet have another lead, so its checkpoints are kept for a while.
};

using Effect = std::variant<Send, StartAttempt, StopAttempt, WakeAttempt, SendBlob, SendSpares, StoreSpares, LoadSaved,
                            LoadPacked, FetchEnded, RootEnded, DoubtLead, Stalled, TakeCheckpoint, CopyCheckpoint,
                            RemoveCheckpoint, ForgetRun, ParkAttempt, ScoutChildren>;

}  // namespace tine::schedule
