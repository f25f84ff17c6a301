#pragma once

#include <optional>
#include <set>

#include "data/workspace/closed_patches.h"
#include "data/workspace/free_log.h"
#include "data/workspace/own_write.h"
#include "data/workspace/patch_log.h"
#include "data/workspace/stretches.h"
#include "data/workspace/workspace.h"
#include "data/workspace/write_log.h"

namespace tine {

// What a task has written and merged since the oldest of its forks that can still be joined. It decides conflicts, from
// masks alone: only the parent's unmarked changes ever make it read a block.
class History {
 public:
  struct ForkPoint {
    Moment moment{};
    Ref snapshot;  // The parent's own memory then.
  };
  struct Clash {
    Address address = 0;  // The lowest, so that a report does not depend on which block was compared first.
    TaskId other;         // Whose write to it came last.
  };

  static std::optional<Clash> Lower(std::optional<Clash> a, std::optional<Clash> b) {
    return b && (!a || b->address < a->address) ? b : a;
  }

  explicit History(const Workspace& workspace) : workspace_(workspace) {}

  // Only what happens while a fork is open is remembered.
  ForkPoint OpenFork(Ref snapshot);
  void CloseFork(const ForkPoint& fork);
  std::size_t open_forks() const { return open_.size(); }

  void Wrote(BlockIndex block, const Mask& stored, const Mask& changed);
  void Merged(const TaskId& child, const Edit& edit);
  void MergedAll(const TaskId& child, std::span<const Edit> edits);
  void Merged(const TaskId& child, const Patch& patch);
  // By the task itself, or by a child that it has merged.
  void NoteFreed(const TaskId& author, const Freed& freed);
  void Reduced(const TaskId& child, const RangeSet& places);

  // Each check below must come after this, for all that it is to look at. It reads the outlines of the closed patches
  // that were merged there.
  Result<> OpenPatchesIn(SectionIndex section, Blocks blocks);
  const ClosedPatches& closed_patches() const { return closed_; }
  // For a closed patch: whether anything but closed patches may have been written near it.
  bool MayClash(const ForkPoint& fork, const Patch& patch) const;

  // For a child's edits, in block order.
  Result<std::optional<Clash>> CheckEdits(const ForkPoint& fork, std::span<const Edit> edits) const;
  // For one that is open.
  Result<std::optional<Clash>> CheckPatch(const ForkPoint& fork, const Patch& patch) const;
  // For a child's frees, in address order. It opens the patches that it needs, and its cost does not grow with their
  // size.
  Result<std::optional<Clash>> CheckFrees(const ForkPoint& fork, std::span<const Freed> frees);
  // The last free of that byte since the fork, if there was one.
  const FreeLog::Entry* FreeAt(const ForkPoint& fork, Address address) const {
    return freed_.First({address, address + 1}, fork.moment);
  }
  // Whether CheckEdits might find a clash. It reads no block, and needs no patch to be opened.
  bool MayClash(const ForkPoint& fork, std::span<const Edit> edits) const;
  // For a child's reductions, which clash only with what other children stored or freed.
  std::optional<Clash> CheckReductions(const ForkPoint& fork, const RangeSet& places) const;

 private:
  const WriteLog::Stamp& StampFor(const TaskId& author);
  void Add(WriteLog& log, BlockIndex block, const TaskId& author, const Mask& mask);
  bool MayClash(const ForkPoint& fork, const Edit& edit) const;
  bool MayClash(const ForkPoint& fork, const EditStretch& stretch) const;
  // Of all but patches.
  Blocks BlocksWritten(const ForkPoint& fork, SectionIndex section) const;
  // No section from `section` up to the result has a write other than a free.
  SectionIndex NextSection(const ForkPoint& fork, SectionIndex section) const;
  // Of these logs, the patches, and the frees of any task but `except`.
  Clash ClashAt(const ForkPoint& fork, Address address, std::span<const WriteLog* const> logs,
                const TaskId& except = {}) const;
  Result<std::optional<Clash>> CheckEach(const ForkPoint& fork, std::span<const Edit> edits) const;
  // For their bytes in `range`, which is within one section.
  Result<std::optional<Clash>> CheckFreesIn(const ForkPoint& fork, std::span<const Freed> frees, Range range);
  // The parent's unmarked changes to the edit's bytes, less those that it has undone since the fork.
  Result<std::unique_ptr<Bitmap>> NetChanges(const ForkPoint& fork, const Edit& edit) const;

  const Workspace& workspace_;
  std::set<Moment> open_;
  std::uint64_t clock_ = 0;
  WriteLog::Stamp latest_;  // Writes share it until another author writes, or a fork is made.
  std::uint64_t next_sweep_ = 0;
  WriteLog stored_;
  WriteLog changed_;
  WriteLog merged_;
  PatchLog patched_;
  ClosedPatches closed_;
  WriteLog reduced_;
  FreeLog freed_;
};

}  // namespace tine
