// The part of Pager that makes blocks writable, and takes them back.

#include <algorithm>

#include "base/check.h"
#include "base/profile/stopwatch.h"
#include "execute/task/pager.h"

namespace tine {
namespace {

constexpr std::uint32_t kGroupBlocks = PrivateBlocks::kGroupBlocks;
static_assert(kGroupBlocks == ReadableBlocks::kGroupBlocks);
constexpr std::uint32_t kBlocksStreamedAtOnce = 16;  // With their marks, they fit in a processor's cache.
constexpr std::uint32_t kMostStreamedPasses = 3;     // A new slot costs as much as streaming its block this often.
constexpr std::uint32_t kLoneFaultsForSpan = 32;
constexpr std::uint32_t kLoneFaultsForKeptSpan = 1024;  // Until then, groups keep their copies for the next sibling.
// To copy so many lines of a private block, and get them out again, costs about as much as a fault for a slot.
constexpr std::int64_t kPrivateLinesPerFault = 200;
constexpr std::uint32_t kFaultsPerLostFault = 8;  // So trying private blocks again and again adds at most an eighth.
// A blob can be spilled and a mask cannot, so a whole block is better than an intricate mask that nobody needs.
constexpr std::size_t kMostNeedlessMaskBytes = 256;
constexpr std::size_t kMostExactMaskBytes = 64;  // Beyond that, whole lines are quicker to copy than their bytes.

Mask SimpleCoverOf(Bitmap bytes) {
  if (Edit::CarriesWholeBlock(bytes.count())) return Mask::Full();
  if (Mask exact(bytes); exact.code_bytes() <= kMostExactMaskBytes) return exact;
  bytes.WidenToLines();
  Mask lines(bytes);
  return lines.code_bytes() <= kMostNeedlessMaskBytes && !Edit::CarriesWholeBlock(lines.count()) ? lines : Mask::Full();
}

}  // namespace

Result<> Pager::StoreZeros(Range range) {
  const PhaseScope phase(Phase::kPaging);
  TRY(ShrinkIfNeeded());
  readable_.Remove(range);
  private_.Remove(range);
  evicted_marks_.Forget(range);
  for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) {
    // Without masks, the edit depends on which bytes change.
    if (writable_.Find(block) != nullptr || (!masks_matter_ && TRY(workspace_->LeafOf(block)) != Leaf())) {
      TRY(ViewToWrite(block, kAllPages))->fill(0);
      writable_.Find(block)->MarkAll();
      continue;
    }
    ForgetEvicted(block);
    streamed_.erase(block);
    if (masks_matter_) {
      static const Bitmap kAll = Mask::Full().ToBitmap();
      const Hash digest = DigestOfWrites(block, kAll, ZeroBlock());
      evicted_.emplace(block, OwnWrite{.stored = Mask::Full(), .edit = {block, Mask::Full()}, .digest = digest});
    } else {
      evicted_marks_.KeepFull(RangeOf(block));
    }
  }
  return {};
}

Result<> Pager::FaultToWrite(BlockIndex block) {
  if (const auto streamed = streamed_.find(block); streamed != streamed_.end() && evicted_.contains(block)) {
    const bool is_cheaper_so = evicted_.size() > writable_.share().own() && streamed->second < kMostStreamedPasses;
    if (!is_cheaper_so) streaming_credit_ -= kCreditPerComeback;
  }
  // The first block of a fill may be written only at its end.
  const bool starts_as_usual = block == std::exchange(last_write_fault_, block) + 1 && usual_run_ > 2 &&
                               writable_.Find(block - 1) != nullptr && writable_.Find(block - 2) == nullptr;
  const Step step = IsDense(block - 1) || starts_as_usual ? 1 : IsDense(block + 1) ? -1 : 0;
  if (TRY(BelongsInSlab(block, step)) && TRY(TryMapSlab(block))) return {};
  if (step == 0) {
    TRY(MapSlot(block, Use::kWrite));
    return {};
  }

  TRY(EvictFilledBehind(block, step));
  const bool beyond_own = MayGoBeyondOwn(block);
  const std::vector<BlockIndex> ahead = TRY(BlocksAhead(block, step));
  // Always upwards, so that neighbours share a mapping.
  if (step > 0) TRY(MapSlot(block, Use::kFill));
  for (const BlockIndex next : ahead) {
    WritableBlock* writable = writable_.Add(next, Use::kFill, beyond_own && evicted_.contains(next));
    if (writable == nullptr) break;
    TRY(Load(next, *writable));
  }
  if (step < 0) TRY(MapSlot(block, Use::kFill));
  return {};
}

bool Pager::MayGoBeyondOwn(BlockIndex block) const {
  return evicted_.contains(block) && HasSpareMappings() && budget_.MayLendMore();
}

Result<WritableBlock*> Pager::MapSlot(BlockIndex block, Use use) {
  const bool beyond_own = MayGoBeyondOwn(block);
  WritableBlock* writable = writable_.Add(block, use, beyond_own);
  if (writable == nullptr) {
    TRY(EvictWritable(writable_.PickVictims()));
    writable = writable_.Add(block, use, beyond_own);
    CHECK(writable != nullptr);
  }
  TRY(Load(block, *writable));
  return writable;
}

Result<std::vector<BlockIndex>> Pager::BlocksAhead(BlockIndex block, Step step) {
  std::uint32_t run = 0;
  if (block == fill_.second && (block > fill_.first) == (step > 0)) {
    run = step * (std::to_underlying(block) - std::to_underlying(fill_.first));
  }
  const auto is_in_run = [&](BlockIndex other) { return writable_.Find(other) != nullptr || evicted_.contains(other); };
  while (run < kLongestUsualRun + kBlocksStreamedAtOnce && is_in_run(block - step * (run + 1))) ++run;
  const std::uint32_t count =
      std::min(run < usual_run_ ? usual_run_ - run : run - usual_run_ + 1, kBlocksStreamedAtOnce);

  std::vector<BlockIndex> ahead;
  for (BlockIndex next = block + step; ahead.size() + 1 < count; next = next + step) {
    if (IsWritable(next) || map_.KindOf(next, depth_) != Kind::kWorkspace) break;
    const std::optional<Leaf> source = TRY(SourceOf(next));
    if (!source || !TRY(IsAtHand(*source))) break;
    ahead.push_back(next);
  }
  fill_ = {block - step * run, (ahead.empty() ? block : ahead.back()) + step};
  std::ranges::sort(ahead);
  return ahead;
}

Result<bool> Pager::TryMapPrivate(BlockIndex block) {
  const bool is_stack = kStacks.Contains(StartOf(block));  // The node reads it.
  // And the monitor reads private pages.
  const BlockIndex first = ReadableBlocks::GroupOf(block);
  if (!protections().In({StartOf(first), StartOf(first + kGroupBlocks)}).empty()) return false;
  if (is_stack || HasEvictedMarks(block) || IsDense(block - 1) || IsDense(block + 1)) return false;
  if (faults_before_private_ > 0) return --faults_before_private_, false;
  sparse_faults_ = std::min(sparse_faults_ + 1, kSparseFaultsToGoPrivate);
  if (sparse_faults_ < kSparseFaultsToGoPrivate && !(private_.has_groups() && IsDropped(RangeOf(block)))) return false;
  if (!private_.may_grow() || !HasSpareMappings()) return false;
  const std::optional<Leaf> source = TRY(SourceOf(block));
  if (!source) return false;

  for (BlockIndex other = first; other < first + kGroupBlocks; ++other) {
    if (IsWritable(other) || HasEvictedMarks(other) || map_.KindOf(other, depth_) != Kind::kWorkspace) continue;
    std::optional<Frame> baseline;
    if (other == block || private_.may_grow())
      baseline = TRY(FindFrameAround(other, ReadableBlocks::Appetite::kZerosToo));
    if (!baseline && other == block) baseline = TRY(FrameOf(*source));
    if (!baseline) continue;
    readable_.Forget(other);
    last_images_.erase(other);
    private_.Add(other, *std::move(baseline));
  }
  return true;
}

Result<> Pager::FinishPrivate(WriteSet* writes) {
  std::int64_t lost_faults = 0;  // What they have cost beyond slots.
  bool saw_all = true;
  const auto finish = [&](BlockIndex block, const Block& baseline, std::span<const WrittenLine> lines) -> Result<> {
    lost_faults += std::ssize(lines) / kPrivateLinesPerFault - 1;
    if (writes == nullptr || !writes->Wanted(block)) return {};
    if (lines.size() <= WriteSet::kMostLines && writes->IsFresh(block)) return writes->FinishLines(block, lines);
    Block contents = baseline;
    Expand(lines, changes_, contents);
    return writes->FinishBlock(block, changes_, contents);
  };
  TRY(private_.LookAndUndo(finish, [&](Range range) {
    const bool is_dropped = writes == nullptr || !writes->Wanted(range);
    saw_all &= !is_dropped;
    return is_dropped;
  }));
  if (!saw_all || lost_faults < kSparseFaultsToGoPrivate) return {};
  sparse_faults_ = 0;
  faults_before_private_ = kFaultsPerLostFault * lost_faults;
  private_.Clear();
  return {};
}

Result<bool> Pager::TryMapSpan(BlockIndex block) {
  if (!abi::kHeap.Contains(StartOf(block)) || IsMapped(block - 1) || IsMapped(block + 1)) return false;
  if (HasEvictedMarks(block) || workspace_->has_pending_patches() || TRY(workspace_->LeafOf(block)) != Leaf()) {
    return false;
  }
  if (!readable_.Contains(block)) lone_faults_on_zeros_ = std::min(lone_faults_on_zeros_ + 1, kLoneFaultsForKeptSpan);
  const bool is_kept = writes_ != nullptr && !IsDropped(RangeOf(block));
  if (lone_faults_on_zeros_ < (is_kept ? kLoneFaultsForKeptSpan : kLoneFaultsForSpan)) return false;
  if (!HasSpareMappings() || !private_.MayAddSpan()) return false;

  Gap gap(block, abi::kHeap);
  gap.AvoidBlocks(writable_.entries());
  gap.AvoidBlocks(evicted_);
  evicted_marks_.Narrow(gap);
  private_.Narrow(gap);
  // A workspace can only be searched upwards. Halving may leave some of the gap for another fault.
  for (int turn = 1; !gap.range().empty(); ++turn) {
    const std::optional<BlockIndex> used = TRY(workspace_->NextInUse(gap.range().first_block()));
    if (!used) break;
    const bool is_below = *used < block;
    gap.Avoid(
        RangeOf(is_below && turn % 4 == 0 ? *used + std::to_underlying(block - std::to_underlying(*used)) / 2 : *used));
    if (!is_below) break;
  }
  for (const abi::Protection& closed : protections().In(gap.range())) gap.Avoid(Range(closed.pages));
  const Range span = gap.range();
  if (span.size() < kSlabBytes) return false;
  ForgetImages(span);
  readable_.Remove(span);
  private_.AddSpan(span);
  return true;
}

bool Pager::IsDense(BlockIndex block) {
  const WritableBlock* writable = writable_.Find(block);
  if (writable == nullptr) return false;
  // More is at stake beside a slab, so a byte in a third of the pages counts too.
  return writable->LooksDense() || (writable->is_in_slab() && std::popcount(writable->Differences().pages()) >= 6);
}

Result<bool> Pager::MapWithoutEvicting(BlockIndex block, Need need) {
  const PhaseScope phase(Phase::kPaging);
  if (MustShrink() || !HasSpareMappings()) return false;
  TRY(MakeRoom());
  readable_.SetMostMappings(MostMappings() / 8 * 7 - MappingsToWrite());
  const std::optional<Leaf> source = need == Need::kSlot ? std::nullopt : TRY(SourceOf(block));
  if (source && need == Need::kReading) {
    TRY(prefetcher_.OnFault(block, RunBelow(block), /*touch=*/std::nullopt));
    TRY(MapRunToRead(block, *source));
    return true;
  }
  WritableBlock* writable =
      writable_.Add(block, source && source->is_zero() ? Use::kWrite : Use::kRead, /*beyond_own=*/false);
  if (writable != nullptr) TRY(Load(block, *writable));
  return writable != nullptr;
}

std::uint32_t Pager::MappingsToWrite() const {
  return 2 * writable_.share().size() + writable_.slabs().mappings() + private_.mappings() + guard_mappings_ +
         protections().mappings();
}

bool Pager::HasSpareMappings() const { return MappingsToWrite() < MostMappings() / 2; }

Result<> Pager::Load(BlockIndex block, WritableBlock& writable) {
  loading_ = block;
  last_images_.erase(block);
  const std::optional<Leaf> leaf = TRY(workspace_->LeafOf(block));
  // A recipe is not merged into a frame for one task's sake.
  if (leaf && (!leaf->is_recipe || leaf->overlaid || readable_.Contains(block))) {
    writable.Load(leaf->is_zero() ? Frame() : TRY(blobs_.FrameOf(*leaf)), leaf);
  } else {
    TRY(workspace_->Read(block, writable.contents()));
    writable.Loaded(leaf);
  }
  if (readable_.Contains(block)) readable_.Forget(block);
  if (const auto evicted = evicted_.find(block); evicted != evicted_.end()) {
    const Edit& edit = evicted->second.edit;
    const bool is_zeros_on_zeros = leaf && leaf->is_zero() && edit.bytes == Payload();  // As in a new vector.
    if (!is_zeros_on_zeros) TRY(edit.ApplyTo(writable.contents(), blobs_));
    const Mask& stored = evicted->second.stored;
    if (!stored.empty()) stored.full() ? writable.MarkAll() : stored.Copy(MarkedBlock(), MarksToWrite(block));
    ForgetEvicted(block);
  }
  loading_.reset();
  if (evicted_marks_.has_wild_stores() || (evicted_marks_.Contains(block) && !evicted_marks_.IsFull(block))) {
    return evicted_marks_.Restore(block, MarksToWrite(block));
  }
  if (evicted_marks_.IsFull(block)) writable.MarkAll();
  evicted_marks_.Forget(RangeOf(block));
  return {};
}

void Pager::ForgetEvicted(BlockIndex block) {
  const auto evicted = evicted_.extract(block);
  if (const Ref* ref = evicted ? evicted.mapped().edit.bytes.ref() : nullptr) blobs_.Withdraw(*ref);
}

Result<> Pager::Reload(BlockIndex block, WritableBlock& writable) {
  const Recipe recipe = TRY(workspace_->RecipeOf(block));
  const std::optional<Leaf> leaf = TRY(workspace_->LeafOf(block));
  if (leaf && writable.IsNear(recipe.base)) {
    const Frame base = recipe.base.is_zero() ? Frame() : TRY(blobs_.FrameOf(recipe.base));
    return writable.Follow(*leaf, recipe, ContentsOf(base), blobs_);
  }
  TRY(Load(block, writable));
  writable.Remember(recipe);
  return {};
}

Result<> Pager::EvictFilledBehind(BlockIndex block, Step step) {
  if (streaming_credit_ < 0) return {};
  // What nobody keeps need never be hashed.
  if (IsDropped(RangeOf(block)) && writable_.slots_in_use() + kBlocksStreamedAtOnce <= writable_.share().own())
    return {};
  // Once slots have piled up, a pass that changes only some of each block is streamed too.
  const bool are_many = writable_.entries().size() > kLongestUsualRun;
  std::vector<BlockIndex> filled;
  for (std::uint32_t distance = 2; distance <= 2 * kBlocksStreamedAtOnce; ++distance) {  // A store may straddle.
    const WritableBlock* writable = writable_.Find(block - step * distance);
    if (writable == nullptr || writable->is_in_slab()) break;
    if (writable->LooksFilledOnce() || (are_many && writable->is_new() && writable->LooksDense())) {
      filled.push_back(block - step * distance);
    }
  }
  if (filled.size() < kBlocksStreamedAtOnce / 2) return {};
  std::ranges::sort(filled);
  streaming_credit_ = std::min(streaming_credit_ + std::ssize(filled), kMostStreamingCredit);
  for (const BlockIndex other : filled) ++streamed_[other];
  return EvictWritable(filled);
}

Result<> Pager::EvictWritable(std::span<const BlockIndex> blocks) {
  const PhaseScope phase(Phase::kMerging);
  for (const BlockIndex block : blocks) {
    WritableBlock& writable = *writable_.Find(block);
    const auto keep_wild_stores = [this, block](std::uint32_t offset, ByteView marks) {
      evicted_marks_.KeepWildStores(StartOf(block) + offset, marks);
    };
    if (writable.TakeChanges(changes_, keep_wild_stores)) {
      TRY(SetAside(block, writable));
      if (!masks_matter_) TRY(evicted_marks_.Keep(block, changes_.stored));
    }
    writable_.Remove(block);
  }
  return {};
}

Result<> Pager::EvictPrivate(Range range) {
  if (private_.empty()) return {};
  const PhaseScope phase(Phase::kMerging);
  const auto set_aside = [&](BlockIndex block, const Block& baseline, std::span<const WrittenLine> lines) -> Result<> {
    TRY(MakeRoom());
    Block contents = baseline;
    Expand(lines, changes_, contents);
    if (!masks_matter_) TRY(evicted_marks_.Keep(block, changes_.stored));
    return SetAside(block, contents, baseline);
  };
  TRY(private_.Look(range, set_aside, &evicted_marks_));
  private_.Remove(range);
  return {};
}

Result<> Pager::SetAside(BlockIndex block, const Block& contents, const Block& baseline, Pages pages) {
  std::optional<OwnWrite> write = TRY(WriteOf(block, changes_, {contents, baseline, pages}, blobs_));
  if (write) evicted_.emplace(block, *std::move(write));
  return {};
}

Result<std::optional<OwnWrite>> Pager::WriteOf(BlockIndex block, const BlockChanges& changes, const Versions& versions,
                                               TaskBlobs& blobs) const {
  const auto& [contents, baseline, pages] = versions;
  OwnWrite write;
  const Bitmap written = masks_matter_            ? changes.All()
                         : changes.stored.empty() ? changes.changed
                                                  : Bitmap::OfDifferences(contents.data(), baseline.data(), pages);
  Mask mask;
  if (masks_matter_) {
    write.stored = Mask(changes.stored);
    write.changed = Mask(changes.changed);
    mask = write.changed.empty() ? write.stored : Mask(written);
    // An only child may well be a level of a divide and conquer, whose own children would each have to merge this.
    if (is_only_child_ && mask.code_bytes() > kMostNeedlessMaskBytes && mask.count() > kBlockBytes / 8 &&
        !Edit::CarriesWholeBlock(mask.count())) {
      mask = Mask::Full();
    }
  } else {
    mask = SimpleCoverOf(written);
  }
  if (mask.empty()) return std::nullopt;
  write.edit = TRY(Edit::Of(block, std::move(mask), contents, blobs));
  write.digest = DigestOfWrites(block, written, contents, &write.edit);
  return write;
}

}  // namespace tine
