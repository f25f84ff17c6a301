// The part of Pager that keeps a task's large, densely written state in slabs. See journal/large-state.md.

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/profile/stopwatch.h"
#include "execute/task/block_image.h"
#include "execute/task/pager.h"

namespace tine {
namespace {

constexpr std::uint32_t kGroupBlocks = ReadableBlocks::kGroupBlocks;
constexpr std::uint32_t kGroupPages = kSlabBytes / kPageBytes;

// A slab is fresh memory, and slots serve one sibling after another. What a parent will get must be hashed anyway.
constexpr std::size_t kFewestBlocksOfRoot = 64;
constexpr std::size_t kFewestDroppedBlocks = 256;
constexpr std::size_t kFewestKeptBlocks = 1024;

// A slab costs about as much as faults on a third of its pages. A task that has copied this many is likely to go on.
constexpr std::uint64_t kPagesOfLongTask = (64 << 20) / kPageBytes;

// Only small pages show whether they were touched. So a fill that cannot be seen gets those again, now and then.
constexpr std::uint32_t kGroupsPerCheckOfFill = 16;

// Ten times what one costs.
constexpr std::chrono::milliseconds kTimeWorthASlab{5};
constexpr std::chrono::milliseconds kShortestTimeToCount{200};
constexpr std::size_t kBlocksSealedInARow = 8 * std::size_t{kGroupBlocks};

Range RangeOfGroup(BlockIndex group) { return {StartOf(group), StartOf(group + kGroupBlocks)}; }

}  // namespace

bool Pager::IsMostlyWritten(BlockIndex group) {
  std::uint32_t written = 0;
  for (BlockIndex block = group; block < group + kGroupBlocks; ++block) {
    written += writable_.Find(block) != nullptr || HasEvictedMarks(block) ? 1 : 0;
  }
  return 2 * written >= kGroupBlocks;
}

Result<bool> Pager::BelongsInSlab(BlockIndex block, Step step) {
  const BlockIndex group = ReadableBlocks::GroupOf(block);
  if (writable_.slabs().MembersOf(group) != 0) return true;
  const bool is_dropped = IsDropped(RangeOf(block));
  const bool comes_back = HasEvictedMarks(block);
  const std::size_t fewest = writes_ == nullptr ? kFewestBlocksOfRoot
                             : is_dropped       ? kFewestDroppedBlocks
                                                : kFewestKeptBlocks;
  const bool is_thrashing = comes_back && step == 0 && writable_.entries().size() >= writable_.share().own();
  if (!is_thrashing && evicted_.size() + writable_.entries().size() < fewest) return false;
  if (comes_back || step == 0) return IsMostlyWritten(group);
  // One pass over what the task inherited is streamed.
  return IsMostlyWritten(group - step * kGroupBlocks) && (is_dropped || TRY(workspace_->LeafOf(block)) == Leaf());
}

Result<bool> Pager::IsFrontOfFreshFill(BlockIndex block) {
  if (block != ReadableBlocks::GroupOf(block) || !IsWritable(block - 1) || HasEvictedMarks(block)) return false;
  if (TRY(workspace_->LeafOf(block)) != Leaf()) return false;
  if (const WritableBlock* behind = writable_.Find(block - 1)) {
    return behind->is_in_slab() && std::to_underlying(block) / kGroupBlocks % kGroupsPerCheckOfFill != 0;
  }
  // Small objects may be filled only once all are allocated. Until then the heap's headers take a quarter of the pages.
  const auto copies = TRY(private_.CountCopies(RangeOfGroup(block - kGroupBlocks)));
  return !copies.empty() && copies.begin()->second >= kGroupPages / 4;
}

Result<bool> Pager::TryMapSlab(BlockIndex needed) {
  const BlockIndex group = ReadableBlocks::GroupOf(needed);
  if (!HasSpareMappings() || !writable_.slabs().HasRoomFor(group)) return false;
  UnguardAround(group);
  if (!large_since_) TimeWithLargeState();

  std::vector<std::pair<BlockIndex, Bytes>> images;
  EvictedMarks wild_stores(blobs_);
  if (!private_.empty()) {
    BlockImageWriter writer;
    const auto keep = [&](BlockIndex block, const Block& /*baseline*/, std::span<const WrittenLine> lines) -> Result<> {
      images.emplace_back(block, ToBytes(writer.Write(lines)));
      return {};
    };
    TRY(private_.Look(RangeOfGroup(group), keep, &wild_stores));
  }

  std::vector<BlockIndex> blocks;
  for (BlockIndex block = group; block < group + kGroupBlocks; ++block) {
    const WritableBlock* slot = writable_.Find(block);
    if ((slot != nullptr && slot->is_in_slab()) || map_.KindOf(block, depth_) != Kind::kWorkspace) continue;
    if (block != needed && !IsWritable(block)) {
      const std::optional<Leaf> source = TRY(SourceOf(block));
      if (source ? !TRY(IsAtHand(*source)) : !evicted_.contains(block)) continue;
    }
    if (slot != nullptr) TRY(EvictWritable({&block, 1}));
    blocks.push_back(block);
  }
  private_.Remove(RangeOfGroup(group));
  readable_.Remove(RangeOfGroup(group));
  writable_.AddToSlab(blocks);
  for (const BlockIndex block : blocks) TRY(Load(block, *writable_.Find(block)));
  for (const auto& [block, image] : images) CHECK(TRY(ApplyImage(block, image, wild_stores)));
  return true;
}

Result<bool> Pager::ApplyImage(BlockIndex block, ByteView image, EvictedMarks& wild_stores) {
  if (!ApplyBlockImage(image, writable_.Find(block)->contents(), [&]() -> Block& { return MarksToWrite(block); })) {
    return false;
  }
  if (wild_stores.has_wild_stores()) TRY(wild_stores.Restore(block, MarksToWrite(block)));
  return true;
}

Block& Pager::MarksToWrite(BlockIndex block) {
  const WritableBlock& writable = *writable_.Find(block);
  if (writable.mapped_marks() == nullptr) {
    UnguardAround(ReadableBlocks::GroupOf(block));
    writable_.MapMarks(ReadableBlocks::GroupOf(block));
  }
  return *writable.mapped_marks();
}

void Pager::UnguardAround(BlockIndex group) {
  ForgetImages({StartOf(group - kGroupBlocks), StartOf(group + 2 * kGroupBlocks)});
}

std::chrono::nanoseconds Pager::TimeWithLargeState() {
  const std::chrono::nanoseconds now = sandbox_.cpu_time();
  if (!large_since_) large_since_ = now;
  return now - *large_since_;
}

Result<> Pager::MoveDenseCopiesToSlabs() {
  if (!budget_.MayLendMore() || !private_.MayBeDense()) return {};
  const std::chrono::nanoseconds time = TimeWithLargeState();
  if (!private_.HasGrownSinceCount() && time < 2 * counted_time_ + kShortestTimeToCount) return {};
  counted_time_ = time;
  const PhaseScope phase(Phase::kPaging);
  const std::map<BlockIndex, std::uint32_t> counts = TRY(private_.CountCopies());
  std::uint64_t pages = writable_.slabs().bytes() / kPageBytes;
  for (const auto& [group, count] : counts) pages += count;

  std::optional<BlockIndex> after_full;
  for (const auto& [group, count] : counts) {
    const bool is_front_of_fill = after_full == group && count < kGroupPages;
    if (count == kGroupPages) after_full = group + kGroupBlocks;
    // A thinly written group grows by moving.
    const bool may_be_thin = pages >= kPagesOfLongTask && !budget_.IsMuchPinned();
    if (!is_front_of_fill && count < kGroupPages / (may_be_thin ? 8 : 2)) continue;
    // A full one has no faults left to save, and gains only by its huge page.
    const bool has_earned_it = time >= 2 * kTimeWorthASlab * (writable_.slabs().bytes() / kSlabBytes + 1);
    if (!is_front_of_fill && count > kGroupPages / 4 * 3 && !has_earned_it) continue;
    BlockIndex block = group;
    while (!private_.Contains(block)) ++block;
    if (!TRY(TryMapSlab(block))) break;
    TRY(MakeRoom());
    // The fill then faults, and goes on in slabs.
    const BlockIndex next = group + kGroupBlocks;
    if (is_front_of_fill && !counts.contains(next)) private_.Remove(RangeOfGroup(next));
  }
  TRY(sandbox_.Flush());
  return private_.CountAgainLater();
}

void Pager::RememberSlabs() {
  usual_slabs_.clear();
  const std::optional<std::chrono::nanoseconds> since = std::exchange(large_since_, std::nullopt);
  counted_time_ = {};
  if (!since) return;
  for (const auto& [block, writable] : writable_.entries()) {
    if (writable.is_in_slab() && block == ReadableBlocks::GroupOf(block)) usual_slabs_.push_back(block);
  }
  // Nobody looks at how much of them was written. So a wrong guess must cost little beside the task that led to it.
  if (sandbox_.cpu_time() - *since < usual_slabs_.size() * kTimeWorthASlab) usual_slabs_.clear();
}

void Pager::ClearInSlab(BlockIndex block, WritableBlock& writable, bool changed) {
  writable_.slabs().OnMarksCleared(block);
  if (&writable.baseline() != &ZeroBlock()) return;
  if (changed) writable.Undo(changes_);
  writable_.slabs().OnContentsCleared(block);
}

Result<> Pager::SealSlabsInParallel() {
  while (!writable_.slabs().empty()) {
    std::vector<std::pair<BlockIndex, WritableBlock*>> blocks;
    for (auto& [block, writable] : writable_.entries()) {
      if (writable.is_in_slab()) blocks.emplace_back(block, &writable);
      if (blocks.size() * kBlockBytes >= budget_.limit_bytes() / 16) break;  // They are in memory twice for a while.
    }
    std::vector<std::optional<OwnWrite>> writes(blocks.size());
    const auto seal = [&](std::size_t turn, TaskBlobs& blobs) -> Result<> {
      BlockChanges changes;
      for (std::size_t i = turn * kBlocksSealedInARow; i < std::min((turn + 1) * kBlocksSealedInARow, blocks.size());
           ++i) {
        const auto [block, writable] = blocks[i];
        if (!writable->TakeChanges(changes)) continue;
        writes[i] = TRY(WriteOf(block, changes, {writable->contents(), writable->baseline(), kAllPages}, blobs));
      }
      return {};
    };
    TRY(blobs_.MakeInParallel((blocks.size() + kBlocksSealedInARow - 1) / kBlocksSealedInARow, seal));
    for (std::size_t i = 0; i < blocks.size(); ++i) {
      if (writes[i]) evicted_.emplace(blocks[i].first, *std::move(writes[i]));
      writable_.Remove(blocks[i].first);
    }
    writable_.slabs().GiveKeptBack();
  }
  return {};
}

bool Pager::MustGiveSlabsBack() const { return !writable_.slabs().empty() && budget_.WantsLentBack(); }

Result<> Pager::GiveSlabsBack() {
  while (!writable_.slabs().empty() && !budget_.MayLendMore()) TRY(Evict(RangeOfGroup(writable_.slabs().LastGroup())));
  return {};
}

}  // namespace tine
