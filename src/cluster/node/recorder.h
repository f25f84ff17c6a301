#pragma once

#include "cluster/node/computation.h"

namespace tine {

// Takes a run that this node has computed to the stage `recorded`: its results and packs are pinned on three disks, and
// etcd has chosen them. Every call blocks.
class Recorder {
 public:
  struct Hooks {
    std::function<RunEntry()> entry;  // As it was last seen.
    // Changes it if it is still this lead's, and still open.
    std::function<Result<>(const std::function<Result<>(RunEntry&)>&)> write;
    WaitForRoom::SayWait say_wait;
    std::function<void()> leave_full_disk;  // See ProgressKeeper::EntryHooks.
    // Sees an answer before anything is proposed. An error ends the recording. May be empty.
    std::function<Result<>(const RunRecord&)> approve;
  };

  // The run began at `start`.
  Recorder(const Catalog& catalog, Computation& computation, Deadline start, Hooks hooks, std::stop_token stop)
      : catalog_(catalog), computation_(computation), start_(start), hooks_(std::move(hooks)), stop_(std::move(stop)) {}

  // It waits for nodes and for room, as long as that may help and no other lead would do better.
  Result<> RecordAnswer(const TaskResult& root);
  // Unless the run must keep its progress, this one makes do with the copies that it gets, and waits only briefly.
  Result<> RecordAbort(const Error& why);
  // If that has failed, and no other lead would do better: the disks may have room for less, if not for less than
  // was saved.
  Result<> RecordLessOfAbort(Error why, const Error& failure);

 private:
  Result<> TryAnswer(const TaskResult& root);
  Result<> AwaitRoomHere(const TaskResult& root, const Error& refusal, WaitForRoom& room);
  // It may name a million files, so it is not copied; and an answer's are dropped from it once they are saved.
  Result<> Record(RunRecord& record);
  // Adds the parts that have the record's packs, and secures the entry.
  Result<> Secure(RunEntry& entry, const RunRecord& record, const Failures& failures, bool is_retry);
  bool may_hand_over() const { return hooks_.entry().handovers < kMaxHandovers; }

  const Catalog& catalog_;
  Computation& computation_;
  const Deadline start_;
  const Hooks hooks_;
  const std::stop_token stop_;
  std::optional<RunRecord> salvage_;  // Written here, but not recorded.
  bool has_ended_tasks_ = false;      // So the answer cannot be written again.
};

// Calls `attempt` until it gives anything but kUnavailable, at most `tries` times.
Result<> Persist(RunId run, const std::stop_token& stop, unsigned tries, const std::function<Result<>()>& attempt);
// How many that is, for saving a run that has ended so.
unsigned TriesFor(RunStatus status);

// A vault whose disk is full or damaged drops blobs, so the error may be only that one of them is missing.
bool IsTroubleOnThisNode(const Error& error);
Error NameFullDisk(Error error, const Vault& vault);

}  // namespace tine
