#include "execute/task/task_memory.h"

#include <algorithm>

#include "base/profile/stopwatch.h"
#include "execute/task/checkpoint_codec.h"

namespace tine {

TaskMemory::TaskMemory(const TaskSpec& task, const Ref& snapshot, SnapshotTrees& trees, TaskBlobs& blobs, Pager& pager,
                       TaskHost& host, std::uint64_t rules_version)
    : pager_(pager),
      host_(host),
      rules_version_(rules_version),
      workspace_(trees, blobs, snapshot),
      history_(workspace_) {
  if (task.fork) {
    writes_.emplace(workspace_, snapshot, task.fork->keep, task.fork->reducers, task.fork->count, rules_version);
    digest_ = task.fork->digest;
  } else {
    first_discards_.emplace();
  }
  if (task.fork && rules_version >= 15) {
    digest_ = FirstDigestOfChild(digest_, task.index, task.fork->reducers);
  } else {
    FoldIntoDigest("start", snapshot.hash, task.index);
  }
}

Result<> TaskMemory::Begin(const Ref& snapshot) {
  Resume();
  return pager_.Begin(workspace_, snapshot, workspace_.blobs().task().depth(), writes_ ? &*writes_ : nullptr);
}

Result<> TaskMemory::Pause() {
  first_discards_.reset();
  std::vector<OwnWrite> writes = TRY(pager_.Seal());
  pager_.Park();  // From here on the task may wait for long: at a join or, in a replay, at any event.
  TRY(pager_.AuditBeforeWaiting());
  return Absorb(std::move(writes));
}

Result<> TaskMemory::Absorb(std::vector<OwnWrite> writes) {
  DigestSum sum;
  for (OwnWrite& write : writes) {
    sum.Add(write.digest);
    TRY(Absorb(write));
  }
  if (rules_version_ >= 15) digest_ = sum.After(digest_);
  return {};
}

// It leaves the write without its bytes.
Result<> TaskMemory::Absorb(OwnWrite& write) {
  TRY(MakeRoom());
  history_.Wrote(write.edit.block, write.stored, write.changed);
  if (writes_) writes_->Wrote(write);
  if (const Ref* ref = write.edit.bytes.ref(); ref != nullptr && writes_) own_blobs_.insert(ref->hash);
  // All of a block, as the task itself left it, needs no recipe.
  if (Edit::CarriesWholeBlock(write.edit.mask.count())) write.edit.mask = Mask::Full();
  if (rules_version_ < 15) FoldIntoDigest("write", write.edit);
  TRY(host_.Witness(event::Wrote{write.edit}));
  return workspace_.Apply(std::exchange(write.edit, {write.edit.block}));
}

Result<> TaskMemory::Merge(const TaskId& child, const TaskResult& result, std::span<const Patch* const> checked) {
  for (const Patch* patch : checked) history_.Merged(child, *patch);
  for (const Freed& freed : result.frees) {
    TRY(MakeRoom());
    NoteFreed(child, freed);
  }
  std::set<BlockIndex> patched;  // Of the edits' blocks.
  for (const Patch& patch : result.patches) {
    TRY(MakeRoom());
    if (writes_) writes_->Merged(patch.is_closed() ? TRY(patch.Open(workspace_.blobs())) : patch);
    patch.ForEachPart([&](const PatchPart& part) {
      unshown_[part.section] |= part.blocks;
      for (const Edit& edit : EditsIn(result.edits, RangeOf(part.section))) {
        if (Has(part.blocks, PositionOf(edit.block))) patched.insert(edit.block);
      }
    });
    TRY(workspace_.Apply(patch));
  }
  NoteMerged(child, result, /*ends_fork=*/false);
  const auto merge_edit = [&](const Edit& edit) -> Result<> {
    TRY(MakeRoom());
    TRY(pager_.Show(edit));
    // It has no conflict with another child's patches, but may lie over this child's own.
    return patched.contains(edit.block) ? workspace_.Apply(edit) : workspace_.ApplyBesidePatches(edit);
  };
  const auto merge_stretch = [&](const EditStretch& stretch) -> Result<> {
    if (patched.lower_bound(stretch.begin()) != patched.lower_bound(stretch.end())) {
      for (const Edit& edit : stretch.edits) TRY(merge_edit(edit));
      return {};
    }
    TRY(MakeRoom());
    pager_.Show(stretch);
    return workspace_.ApplyBesidePatches(stretch);
  };
  return ForEachStretchOrEdit(result.edits, merge_stretch, merge_edit);
}

Result<std::vector<BlockIndex>> TaskMemory::ShowPatches() {
  std::vector<BlockIndex> firsts;
  Range range;
  for (const auto& [section, blocks] : std::map(unshown_.begin(), unshown_.end())) {
    firsts.push_back(BlockAt(section, *PositionsIn{blocks}));
    for (const std::uint32_t position : PositionsIn{blocks}) {
      const Range block = RangeOf(BlockAt(section, position));
      if (range.end != block.begin && !range.empty()) pager_.Discard(std::exchange(range, {}));
      range = {range.empty() ? block.begin : range.begin, block.end};
    }
  }
  if (!range.empty()) pager_.Discard(range);
  if (!unshown_.empty()) unshown_.clear();
  // While more children may come, an overlay for each call would pile up.
  if (history_.open_forks() == 0) TRY(workspace_.SealPatches());
  return firsts;
}

Result<> TaskMemory::Merge(StagedEdits& edits) {
  TRY(pager_.Show(edits));
  return edits.Apply();
}

void TaskMemory::NoteMerged(const TaskId& child, const TaskResult& result, bool ends_fork) {
  if (!ends_fork || history_.open_forks() > 1) history_.MergedAll(child, result.edits);
  if (!writes_) return;
  for (const Edit& edit : result.edits) writes_->Merged(edit, result.net_changes);
}

Result<> TaskMemory::MergeReduction(const TaskId& child, const RangeSet& places, std::vector<Edit> totals) {
  history_.Reduced(child, places);
  if (writes_) writes_->Reduced(places);
  for (const Edit& edit : totals) {
    TRY(pager_.Show(edit));
    TRY(workspace_.Apply(edit));
  }
  return host_.Witness(event::Reduced{std::move(totals)});
}

void TaskMemory::NoteFreed(const TaskId& author, const Freed& freed) {
  history_.NoteFreed(author, freed);
  if (writes_) writes_->NoteFreed(freed);
}

Result<> TaskMemory::Discard(Range range) {
  if (writes_) writes_->ForgetFrees(range);
  pager_.Discard(range);
  FoldIntoDigest("discard", range);
  for (const BlockIndex block : TRY(workspace_.Zero(range))) {
    history_.Wrote(block, {}, Mask::Full());
    if (writes_) TRY(writes_->Zeroed(block));
  }
  if (first_discards_) first_discards_->push_back(range);
  TRY(pager_.ShrinkIfNeeded());
  return host_.Witness(event::Discarded{range});
}

Result<> TaskMemory::DropPages(Range range) {
  if (!first_discards_) return Discard(range);
  pager_.Discard(range);
  return pager_.ShrinkIfNeeded();
}

Result<bool> TaskMemory::HasStored(std::span<const abi::Range> ranges) {
  if (!writes_) return false;
  TRY(TakeWrites());
  return std::ranges::any_of(ranges, [&](abi::Range range) { return writes_->HasStored(range); });
}

Result<bool> TaskMemory::HasWritten(const RangeSet& ranges) {
  if (!writes_) return false;
  TRY(TakeWrites());
  return writes_->HasWritten(ranges);
}

Result<> TaskMemory::Finish(const RangeSet& dropped, TaskResult& result, const std::optional<Hash>& digest) {
  const PhaseScope phase(Phase::kMerging);
  writes_->Drop(dropped);
  for (OwnWrite& write : pager_.TakeEvicted()) {
    TRY(Absorb(write));
    TRY(writes_->FinishEvicted(write));
  }
  TRY(pager_.Finish(&*writes_));
  Delta delta = TRY(std::move(*writes_).Finish());
  const Hash last = rules_version_ < 15 ? Hash() : digest ? *digest : delta.last_writes.After(digest_);
  PutIntoResult(std::move(delta), last, result);
  if (own_blobs_.empty()) return {};
  for (const Edit& edit : result.edits) {
    if (const Ref* ref = edit.bytes.ref()) own_blobs_.erase(ref->hash);
  }
  host_.RetireOwn(std::vector(own_blobs_.begin(), own_blobs_.end()));
  own_blobs_.clear();
  return {};
}

void TaskMemory::Abandon() {
  for (const OwnWrite& write : pager_.TakeEvicted()) {
    if (const Ref* ref = write.edit.bytes.ref()) own_blobs_.insert(ref->hash);
  }
  if (!own_blobs_.empty()) host_.RetireOwn(std::vector(own_blobs_.begin(), own_blobs_.end()));
}

void TaskMemory::SaveRest(CheckpointWriter& writer) {
  if (writes_) writer.Put(*writes_);
}

bool TaskMemory::RestoreRest(CheckpointReader& reader) { return !writes_ || reader.Get(*writes_); }

Result<> TaskMemory::WitnessAgain() {
  if (!first_discards_) return {};
  for (const Range& range : *first_discards_) TRY(host_.Witness(event::Discarded{range}));
  return {};
}

Hash FirstDigestOfChild(const Hash& parents, std::uint32_t index, const std::vector<Reducer>& reducers) {
  return HashValues("child", parents, index, reducers);
}

void PutIntoResult(Delta delta, const Hash& digest, TaskResult& result) {
  const auto& [floating, integer, bundles] = delta.contributions.Fields();
  if (!(delta.patches.empty() && delta.edits.empty() && floating.empty() && integer.empty() && bundles.empty())) {
    result.digest = digest;
  }
  result.patches = std::move(delta.patches);
  result.edits = std::move(delta.edits);
  result.net_changes = std::move(delta.net_changes);
  result.contributions = std::move(delta.contributions);
  result.frees = std::move(delta.frees);
}

Result<Ref> InitialSnapshot(const Program& program, SnapshotTrees& trees, TaskBlobs& blobs) {
  Workspace workspace(trees, blobs, Ref());
  for (const Segment& segment : program.segments()) {
    if (segment.access != Segment::Access::kWrite) continue;
    for (std::size_t offset = 0; offset < segment.bytes.size(); offset += kBlockBytes) {
      Block contents{};
      std::ranges::copy(segment.bytes.subspan(offset, std::min(kBlockBytes, segment.bytes.size() - offset)),
                        contents.begin());
      TRY(workspace.Apply(TRY(Edit::Of(BlockOf(segment.range.begin + offset), Mask::Full(), contents, blobs))));
    }
  }
  return workspace.TakeSnapshot();
}

}  // namespace tine
