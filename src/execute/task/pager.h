#pragma once

#include <map>

#include "data/workspace/outline.h"
#include "data/workspace/staged_edits.h"
#include "data/workspace/write_set.h"
#include "execute/task/address_map.h"
#include "execute/task/attempt_blobs.h"
#include "execute/task/prefetcher.h"
#include "execute/task/private_blocks.h"
#include "execute/task/readable_blocks.h"
#include "execute/task/writable_blocks.h"

namespace tine {

// Shows a task's workspace and inputs to a sandbox, through a bounded window of mappings, and finds what the task
// writes. The window outlives the task, so a sibling usually runs without a single fault.
//
// What is mapped, read ahead or evicted depends on the host and on earlier tasks. Nothing that the Pager returns does.
class Pager final : private Prefetcher::Window {
 public:
  Pager(Sandbox& sandbox, MemoryBudget& budget, AttemptBlobs& blobs, const AddressMap& map, std::uint64_t window_bytes,
        LoopEnds& loop_ends);
  ~Pager() { sandbox_.set_audit(nullptr); }

  // Forgets the last task, however it ended. `workspace` is at `snapshot`. The root has no `writes`. Both must stay
  // valid while the task runs.
  Result<> Begin(const Workspace& workspace, const Ref& snapshot, std::size_t depth, const WriteSet* writes);

  // The blocks, other than zeros, that have been mapped since.
  std::uint64_t faulted_bytes() const { return faulted_blocks_ * kBlockBytes; }
  // About the most that the task has had written at once. It may include blocks that its last sibling left writable.
  std::uint64_t MeasurePeakBytes();

  // Maps the block; false if the task may not make this access.
  Result<bool> Fault(Address address, bool write);
  // First, for a fault on a write. True if only a checkpoint had made that read-only: it is now writable again.
  bool UnguardAt(Address address);
  // Whether it is in the heap that the task has closed as unused, or among marks of that which no sandbox has mapped.
  bool IsOfUnusedHeap(Address address) const;
  // For rules 10: whether the address is among the marks of memory that the task uses.
  Result<bool> IsAmongMarksInUse(Address address);
  // For want of memory or mappings. Each hole that is made in the window may take more of those.
  Result<> ShrinkIfNeeded();
  // After a TimerExpired.
  Result<> KeepWithinBudget();
  // A block as the task sees it, until the next call. Null if the task may not make this access.
  Result<const Block*> View(BlockIndex block);
  Result<Block*> ViewToWrite(BlockIndex block, Pages pages);
  // Once the task has been given up, whatever call here may have failed: View maps nothing, and nothing else is called.
  void Abandon() { peeked_ = std::make_unique<Block>(); }
  // Those that may not be zero, in order. The range must be in the workspace.
  Result<std::vector<BlockIndex>> ListBlocksInUse(Range range);
  // Takes the blocks of this range out of the window. What the task wrote there still counts.
  Result<> Evict(Range range);
  // Until the next Begin. The sandbox then faults on what this forbids, and it is for the caller not to map that.
  Result<> Protect(const abi::Protection& protection);
  const Protections& protections() const { return sandbox_.protections(); }
  // As if the task's marked code had zeroed these whole blocks of the heap.
  Result<> StoreZeros(Range range);

  // What the task has written since the last call, in block order. The caller must apply it to the workspace.
  Result<std::vector<OwnWrite>> Seal();
  // Between Seal and the task's next instruction. If nobody will ask which bytes it wrote, Seal gives only the edits.
  void set_masks_matter(bool matter) { masks_matter_ = matter; }
  // Between Seal and the task's next instruction: this edit is being made to the workspace.
  Result<> Show(const Edit& edit);
  // The same for all of these, at a cost that goes by the size of the window if that is less.
  void Show(const EditStretch& stretch);
  Result<> Show(const StagedEdits& edits);
  // After Seal, for a task that may wait: it keeps its window only if the node can spare that.
  void Park();
  // After Park. Nobody measures a sandbox while its task waits.
  Result<> AuditBeforeWaiting();
  // These whole blocks are being zeroed in the workspace, and what the task wrote to them no longer counts.
  void Discard(Range range);

  // For an InlineWindow, which changes the slots behind its back from a Seal on. Meanwhile nothing else here may be
  // called that could evict one. The first is false if there is no room; the block must not be mapped so already.
  enum class Need : std::uint8_t {
    kReading,
    kSlot,     // With no page open.
    kWriting,  // The same, unless the block is zeros: then all of it is open, as a task is likely to go on filling it.
  };
  Result<bool> MapWithoutEvicting(BlockIndex block, Need need);
  WritableBlocks& slots() { return writable_; }
  bool IsMapped(BlockIndex block) override { return readable_.Contains(block) || IsWritable(block); }
  bool MustShrink() const;

  // The end of a task, cheaper than Seal: the writes that have left the window, then those that are still in it.
  std::vector<OwnWrite> TakeEvicted();
  Result<> Finish(WriteSet* writes);

 private:
  using Kind = AddressMap::Kind;
  using Step = std::int32_t;  // Of a fill, from block to block: 1 or -1.
  using Use = WritableBlocks::Use;

  static constexpr abi::Range kStacks = {abi::kInputs.end, abi::kHeap.begin};
  static constexpr std::uint32_t kLongestUsualRun = 64;
  static constexpr std::int64_t kCreditPerComeback = 16;
  static constexpr std::uint32_t kSparseFaultsToGoPrivate = 48;

  enum class Access : std::uint8_t { kRead, kWrite, kReadByNode, kWriteByNode };

  struct LastImage {
    Hash hash;                // Empty, if nothing was written.
    bool is_guarded = false;  // The block has been read-only since.
  };
  struct Saving;

  Result<bool> Fault(Address address, Access access);
  Result<const Block*> Peek(BlockIndex block);
  // Charges the run for any memory that its sandbox has helped itself to, so that the budget's usual rule stops it.
  Result<> Audit(bool is_settled);
  Result<> Shrink();
  Result<> Revalidate();
  Result<> RevalidateReadable();
  Result<> FaultToRead(BlockIndex block);
  Result<> MapRunToRead(BlockIndex block, const Leaf& source);
  // Maps the blocks around this one that cost nothing to map, if the task seems to be reading most of them.
  Result<> MapAround(BlockIndex block, Kind kind);
  Result<std::optional<Frame>> FindFrameAround(BlockIndex block, ReadableBlocks::Appetite appetite);
  // Whether the last read fault on the block found another recipe.
  bool IsChanging(BlockIndex block, const Hash& recipe);
  Result<> FaultToWrite(BlockIndex block);
  bool MayGoBeyondOwn(BlockIndex block) const;
  Result<WritableBlock*> MapSlot(BlockIndex block, Use use);
  // Maps the block and its group as private, if tasks have lately been writing a little in many places.
  Result<bool> TryMapPrivate(BlockIndex block);
  // Maps all the untouched zeros around the block as private, if tasks have lately touched zeros in many places.
  Result<bool> TryMapSpan(BlockIndex block);
  Result<> FinishPrivate(WriteSet* writes);
  void ForgiveFaults();
  // Whether the parent gets nothing of what the task writes there.
  bool IsDropped(Range range) const { return writes_ != nullptr && !writes_->Wanted(range); }
  bool IsDense(BlockIndex block);
  // Those to map for a fill that has got this far: up to where the last task's ended, and then more and more.
  Result<std::vector<BlockIndex>> BlocksAhead(BlockIndex block, Step step);
  std::uint32_t MappingsToWrite() const;
  bool HasSpareMappings() const;
  Result<> EvictPrivate(Range range);
  // A task that fills its memory once is best served by a few slots, each emptied while it is still in the processor's
  // cache.
  Result<> EvictFilledBehind(BlockIndex block, Step step);
  // How many of the blocks just below this one are mapped: the length of the scan that seems to be going on.
  std::uint32_t RunBelow(BlockIndex block);
  bool IsWritable(BlockIndex block) { return writable_.Find(block) != nullptr || private_.Contains(block); }

  // The snapshot's leaf, the input's chunk or a whole evicted block; nothing if the block has other changes.
  Result<std::optional<Leaf>> SourceOf(BlockIndex block) override;
  Result<bool> IsAtHand(const Leaf& leaf);
  Result<Frame> FrameOf(const Leaf& source);
  Result<> MapToRead(BlockIndex block, const Leaf& source);
  Result<> Load(BlockIndex block, WritableBlock& writable);
  bool HasEvictedMarks(BlockIndex block) const { return evicted_.contains(block) || evicted_marks_.Contains(block); }
  void ForgetEvicted(BlockIndex block);
  // Unmaps those that were mapped to be read again, since they show no snapshot.
  void HideEvicted();
  // For a block that was loaded from an earlier snapshot, and has no changes.
  Result<> Reload(BlockIndex block, WritableBlock& writable);
  Result<> EvictWritable(std::span<const BlockIndex> blocks);
  bool IsWindowLeast() const { return readable_.is_least() && writable_.share().is_least() && private_.empty(); }
  // No writable block may have changes.
  void ClearWindow();
  struct Versions {
    const Block& contents;
    const Block& baseline;
    Pages pages;  // Those that may differ.
  };
  Result<std::optional<OwnWrite>> WriteOf(BlockIndex block, const BlockChanges& changes, const Versions& versions,
                                          TaskBlobs& blobs) const;
  // Moves `changes_` into `evicted_`.
  Result<> SetAside(BlockIndex block, const Block& contents, const Block& baseline, Pages pages = kAllPages);
  Result<> SetAside(BlockIndex block, WritableBlock& writable) {
    return SetAside(block, writable.contents(), writable.baseline(), writable.open_pages().all());
  }

  // In pager_slabs.cc.
  bool IsMostlyWritten(BlockIndex group);
  Result<bool> BelongsInSlab(BlockIndex block, Step step);
  // Whether a fill of new memory has come to this group. It goes by the pages touched, since zeros change nothing.
  Result<bool> IsFrontOfFreshFill(BlockIndex block);
  // Moves a block that is in no slab to one, with all of its group that is written or at hand.
  Result<bool> TryMapSlab(BlockIndex needed);
  // These two are for a block of `writable_`. False if the image is malformed.
  Result<bool> ApplyImage(BlockIndex block, ByteView image, EvictedMarks& wild_stores);
  Block& MarksToWrite(BlockIndex block);
  // Before more of its slabs is mapped, which may map all of them anew.
  void UnguardAround(BlockIndex group);
  // The task's processor time since this was first called.
  std::chrono::nanoseconds TimeWithLargeState();
  Result<> MoveDenseCopiesToSlabs();
  // At the end of a task.
  void RememberSlabs();
  // After TakeChanges, while its lines are still in the processor's cache.
  void ClearInSlab(BlockIndex block, WritableBlock& writable, bool changed);
  // The root has no siblings to keep the other cores busy.
  Result<> SealSlabsInParallel();
  bool MustGiveSlabsBack() const;
  Result<> GiveSlabsBack();

  // In pager_checkpoint.cc.
  void SaveRest(CheckpointWriter& writer);
  void SaveSlots(Saving& saving);
  Result<> SavePrivate(Saving& saving);
  bool RetainIfGuarded(BlockIndex block, Saving& saving);
  void AddImage(BlockIndex block, ByteView image, bool may_guard, Saving& saving);
  void Guard(std::span<const BlockIndex> blocks);
  bool IsGuarded(BlockIndex block) const;
  bool Unguard(BlockIndex block);
  // Before any baseline moves.
  void ForgetImages(Range range = {0, abi::kMemoryLimit});
  bool RestoreRest(CheckpointReader& reader);
  Result<> RestoreImages(std::span<const std::pair<BlockIndex, Hash>> images, EvictedMarks& wild_stores,
                         CheckpointReader& reader);

  Sandbox& sandbox_;
  MemoryBudget& budget_;
  AttemptBlobs& blobs_;
  const AddressMap& map_;
  ReadableBlocks readable_;
  WritableBlocks writable_;
  PrivateBlocks private_;
  Prefetcher prefetcher_;
  std::map<BlockIndex, OwnWrite> evicted_;  // Not yet sealed, so that eviction never moves a baseline.
  EvictedMarks evicted_marks_{blobs_};
  std::map<BlockIndex, Hash> recipes_read_;       // By the last few read faults on merged blocks.
  std::vector<BlockIndex> dropped_by_last_task_;  // In order. If its sibling wants one back, so will the next.

  std::vector<BlockIndex> usual_slabs_;  // Groups that are mapped so at their first write, in order.
  Hash last_snapshot_;
  std::optional<std::chrono::nanoseconds> large_since_;  // On the sandbox's clock.
  std::chrono::nanoseconds counted_time_{};              // Since then, when the private pages were last counted.

  const Workspace* workspace_ = nullptr;
  const WriteSet* writes_ = nullptr;
  std::size_t depth_ = 0;
  bool is_only_child_ = false;
  std::uint64_t recipes_read_alone_ = 0;
  std::optional<Ref> shown_;  // The snapshot that every baseline and read-only block shows, if there is one.
  Outline outline_;  // Of the snapshot that the task began with. Read-only blocks show that, unless they are in these:
  std::set<BlockIndex> groups_read_since_seal_;
  std::uint64_t faulted_blocks_ = 0;
  std::uint64_t peak_bytes_ = 0;
  // Evicting a filled block early earns one, and wanting it again costs several. In debt, it stops.
  static constexpr std::int64_t kMostStreamingCredit = 256;
  std::map<BlockIndex, std::uint32_t> streamed_;  // How often each has left early, since the last Seal.
  std::int64_t streaming_credit_ = kMostStreamingCredit;
  std::uint32_t sparse_faults_ = 0;          // Lately: each fork, join and end of a task forgives a few.
  std::uint32_t lone_faults_on_zeros_ = 0;   // Likewise.
  std::uint32_t faults_before_private_ = 0;  // Since a task filled its private blocks, which costs more than slots do.
  BlockIndex last_write_fault_{};
  std::pair<BlockIndex, BlockIndex> fill_;  // Where the last began, and where it would fault next.
  std::uint32_t streamed_blocks_ = 0;
  std::uint32_t usual_run_ = 0;      // How many blocks in a row the last task wrote, roughly.
  std::uint64_t granted_bytes_ = 0;  // The most that the sandbox may still hold, by the changes that it has made.
  ledger::Charge strays_{ledger::CurrentTag()};
  std::chrono::nanoseconds audited_cpu_time_{};  // The sandbox's, when it was last found to have no strays.
  bool finished_ = true;
  bool masks_matter_ = true;
  BlockChanges changes_;                         // Scratch space.
  std::map<BlockIndex, LastImage> last_images_;  // By checkpoints, since each block last became writable.
  std::optional<BlockIndex> loading_;            // Its slot does not show it yet.
  std::unique_ptr<Block> peeked_;                // Since Abandon.
  std::uint32_t guard_mappings_ = 0;             // The most that guards have added.
  TINE_CHECKPOINTED((evicted_, evicted_marks_),
                    (sandbox_, budget_, blobs_, map_, readable_, writable_, private_, prefetcher_, recipes_read_,
                     dropped_by_last_task_, workspace_, depth_, is_only_child_, recipes_read_alone_, shown_, outline_,
                     groups_read_since_seal_, faulted_blocks_, peak_bytes_, streamed_, streaming_credit_,
                     sparse_faults_, last_write_fault_, streamed_blocks_, usual_run_, granted_bytes_, strays_,
                     audited_cpu_time_, finished_, masks_matter_, changes_, last_images_, writes_,
                     lone_faults_on_zeros_, guard_mappings_, usual_slabs_, last_snapshot_, large_since_, counted_time_,
                     fill_, faults_before_private_, loading_, peeked_))
};

}  // namespace tine
