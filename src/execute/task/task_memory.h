#pragma once

#include <optional>
#include <unordered_set>

#include "data/workspace/history.h"
#include "data/workspace/write_set.h"
#include "execute/task/pager.h"
#include "execute/task/result.h"
#include "execute/task/spec.h"

namespace tine {

// One attempt's memory. Every change goes through here, which keeps its four views in step: the workspace (what it is),
// the pager (what the sandbox sees), the history (what a child would conflict with) and the write set (what the parent
// will get). The digest covers them all.
class TaskMemory {
 public:
  TaskMemory(const TaskSpec& task, const Ref& snapshot, SnapshotTrees& trees, TaskBlobs& blobs, Pager& pager,
             TaskHost& host, std::uint64_t rules_version = abi::kRulesVersion);
  Result<> Begin(const Ref& snapshot);
  // Once it has been restored from a checkpoint: tells a root's host of its events so far.
  Result<> WitnessAgain();

  // Takes in what the task's own code has written. Forks and joins come between this and Resume.
  Result<> Pause();
  // The same, for a task that will not wait.
  Result<> TakeWrites() { return Absorb(TRY(pager_.Seal())); }
  void Resume() { pager_.set_masks_matter(writes_ || history_.open_forks() > 0); }

  // `checked` are its patches again, open or not, for the history.
  Result<> Merge(const TaskId& child, const TaskResult& result, std::span<const Patch* const> checked);
  // At the end of each call that joins. Returns a block of each section that it has patched.
  Result<std::vector<BlockIndex>> ShowPatches();
  // Merge, in two parts: first all the edits, and then each child that made some. The history need not hear of them
  // if their fork is about to be closed, and no other is open.
  Result<> Merge(StagedEdits& edits);
  void NoteMerged(const TaskId& child, const TaskResult& result, bool ends_fork);
  // `child` is the last whose contribution is in `totals`.
  Result<> MergeReduction(const TaskId& child, const RangeSet& places, std::vector<Edit> totals);
  // Counts as a write of all of it, and changes nothing.
  void Free(Range allocation) { NoteFreed(workspace_.blobs().task(), Freed::Of(allocation)); }
  Result<> Discard(Range range);
  // The same. But a root that has not forked has no heap in its workspace, and may do this for hours: it keeps no
  // record.
  Result<> DropPages(Range range);
  // Whether the parent would get a marked store in one of these ranges.
  Result<bool> HasStored(std::span<const abi::Range> ranges);
  // The same for any write, at any size.
  Result<bool> HasWritten(const RangeSet& ranges);
  // For a task whose children ran inline: what it and they freed.
  void NoteFreedInline(const Freed& freed) { writes_->NoteFreed(freed); }
  // The end of a task that is not the root. Writes in `dropped` are left out. If its last writes were not all made
  // since its last Pause, `digest` is what it would then have ended with.
  Result<> Finish(const RangeSet& dropped, TaskResult& result, const std::optional<Hash>& digest = {});
  // The end of one that has failed, so that none of its writes is wanted. It may follow Finish.
  void Abandon();

  // Two tasks whose memory differs have different digests, provided that each merge is folded in by its caller.
  const Hash& digest() const { return digest_; }
  void FoldIntoDigest(std::string_view purpose, const auto&... values) {
    digest_ = HashValues(purpose, digest_, values...);
  }
  // For a hash that could be made in advance. It takes one round of the hash function.
  void ChainIntoDigest(const Hash& hash) { digest_ = ChainDigest(digest_, hash); }

  Workspace& workspace() { return workspace_; }
  History& history() { return history_; }

 private:
  void NoteFreed(const TaskId& author, const Freed& freed);
  Result<> Absorb(std::vector<OwnWrite> writes);
  Result<> Absorb(OwnWrite& write);
  void SaveRest(CheckpointWriter& writer);
  bool RestoreRest(CheckpointReader& reader);

  Pager& pager_;
  TaskHost& host_;
  const std::uint64_t rules_version_;
  Workspace workspace_;
  History history_;
  std::optional<WriteSet> writes_;                    // The root has none.
  std::unordered_map<SectionIndex, Blocks> unshown_;  // Patched, and perhaps still in the pager's window.
  std::unordered_set<Hash> own_blobs_;                // Of its own writes, unless it is the root.
  Hash digest_;
  // The root's, until its first fork. It has no other events by then.
  std::optional<std::vector<Range>> first_discards_;
  TINE_CHECKPOINTED((digest_, workspace_, own_blobs_, first_discards_, pager_),
                    (host_, rules_version_, history_, writes_, unshown_))
};

// From rules 15: the digest that a child starts with, in a fork that was made at `parents`.
Hash FirstDigestOfChild(const Hash& parents, std::uint32_t index, const std::vector<Reducer>& reducers = {});

// Moves it into the result, but for `last_writes`. `digest` is the task's last, from rules 15.
void PutIntoResult(Delta delta, const Hash& digest, TaskResult& result);

// The root's snapshot: the program's initialised data.
Result<Ref> InitialSnapshot(const Program& program, SnapshotTrees& trees, TaskBlobs& blobs);

}  // namespace tine
