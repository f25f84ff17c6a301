#include "execute/task/pager.h"

#include <algorithm>

#include "base/check.h"
#include "base/profile/stopwatch.h"

namespace tine {
namespace {

constexpr std::uint32_t kMostRecipesReadAlone = 4;
constexpr std::uint32_t kMostBlocksAhead = 32;
constexpr std::uint32_t kGroupBlocks = ReadableBlocks::kGroupBlocks;
constexpr std::size_t kMostRecipesRemembered = 64;
constexpr std::uint32_t kUsualSparseFaults = 8;  // Of a task: its stack, its heap and a few globals.
constexpr std::size_t kMostUsualDepth = 3;
constexpr std::uint64_t kShareOfMemoryUnaudited = 32;
constexpr std::uint64_t kMonitorBytes = 256 << 10;  // Its Stage is charged for these.
constexpr std::uint64_t kUsualPageTableBytes = 256 << 10;
// In less processor time, a sandbox cannot touch much more than its monitor takes.
constexpr std::chrono::microseconds kWorthAnAudit{250};

std::vector<BlockIndex> KeysIn(const auto& blocks, Range range = {0, abi::kMemoryLimit}) {
  std::vector<BlockIndex> keys;
  for (auto at = blocks.lower_bound(range.first_block()); at != blocks.end() && at->first < range.end_block(); ++at) {
    keys.push_back(at->first);
  }
  return keys;
}

std::uint64_t Excess(std::uint64_t bytes, std::uint64_t allowed_bytes) {
  return bytes - std::min(bytes, allowed_bytes);
}

Touch TouchOf(const Sandbox& sandbox, Address address, bool write) {
  const monitor::Registers& registers = sandbox.registers_at_fault();
  Touch touch{{registers[REG_RIP], write}, address};
  static_assert(REG_R8 == 0 && REG_RSP == 15);
  std::copy_n(registers.values, touch.registers.size(), touch.registers.begin());
  return touch;
}

// Of blocks that are added in order.
struct LongestRun {
  void Add(BlockIndex block) {
    length = block == end ? length + 1 : 1;
    end = block + 1;
    longest = std::max(longest, length);
  }

  BlockIndex end{};
  std::uint32_t length = 0;
  std::uint32_t longest = 0;
};

}  // namespace

Pager::Pager(Sandbox& sandbox, MemoryBudget& budget, AttemptBlobs& blobs, const AddressMap& map,
             std::uint64_t window_bytes, LoopEnds& loop_ends)
    : sandbox_(sandbox),
      budget_(budget),
      blobs_(blobs),
      map_(map),
      readable_(sandbox, blobs.cache(), {.own_bytes = window_bytes / 2, .mappings = MostMappings() / 2}),
      writable_(sandbox, budget, blobs.cache().spares(), window_bytes / 2),
      private_(sandbox, budget, window_bytes / 2),
      prefetcher_(*this, blobs, map, loop_ends, window_bytes, budget.limit_bytes()) {
  sandbox.set_audit([this](bool is_settled) { return Audit(is_settled); });
  sandbox.SetMostUnauditedBytes(std::min(window_bytes / 2, budget.limit_bytes() / kShareOfMemoryUnaudited));
}

Result<> Pager::Audit(bool is_settled) {
  const std::uint64_t charged_bytes = 2 * kBlockBytes * writable_.share().size() + writable_.slabs().bytes() +
                                      writable_.slabs().kept_bytes() + private_.bytes();
  granted_bytes_ = is_settled ? charged_bytes : std::max(granted_bytes_, charged_bytes);
  // Of the many sandboxes of a tree, each runs only now and then.
  if (is_settled && sandbox_.cpu_time() - audited_cpu_time_ < kWorthAnAudit) return {};
  const std::uint64_t bytes = sandbox_.MeasureBytes(std::max(kUsualPageTableBytes, budget_.limit_bytes() / 256));
  const std::uint64_t stray_bytes = Excess(bytes, granted_bytes_ + kMonitorBytes);
  strays_.Resize(stray_bytes);
  audited_cpu_time_ = stray_bytes > 0 ? -kWorthAnAudit : sandbox_.cpu_time();
  // A task that takes no fault would keep its window.
  if (!is_settled && (MustShrink() || MustGiveSlabsBack())) sandbox_.Interrupt();
  return blobs_.cache().ChargeForStrays() || stray_bytes > 0 ? MakeRoom() : Result<>();
}

Result<> Pager::AuditBeforeWaiting() {
  if (sandbox_.cpu_time() - audited_cpu_time_ < kWorthAnAudit) return {};
  TRY(sandbox_.Flush());
  return Audit(/*is_settled=*/true);
}

bool Pager::MustShrink() const { return budget_.pressure() == MemoryBudget::Pressure::kTight && !IsWindowLeast(); }

Result<> Pager::Shrink() {
  TRY(EvictWritable(KeysIn(writable_.entries())));
  TRY(EvictPrivate({0, abi::kMemoryLimit}));
  ClearWindow();
  return {};
}

Result<> Pager::ShrinkIfNeeded() {
  if (MustGiveSlabsBack()) TRY(GiveSlabsBack());
  return MustShrink() || MappingsToWrite() > MostMappings() / 4 * 3 ? Shrink() : Result<>();
}

Result<> Pager::Begin(const Workspace& workspace, const Ref& snapshot, std::size_t depth, const WriteSet* writes) {
  if (!finished_) TRY(Finish(nullptr));
  finished_ = false;
  writable_.slabs().ClearKept();
  peak_bytes_ = faulted_blocks_ = recipes_read_alone_ = 0;
  writes_ = writes;
  is_only_child_ = writes != nullptr && writes->siblings() == 1;
  workspace_ = &workspace;
  prefetcher_.Begin(workspace, depth);
  const bool same = shown_ == snapshot && depth_ == depth;
  shown_ = snapshot;
  if (std::exchange(last_snapshot_, snapshot.hash) != snapshot.hash) usual_slabs_.clear();
  depth_ = depth;
  for (const abi::Protection& left : protections().In({0, abi::kMemoryLimit})) {
    TRY(Protect({left.pages, abi::Access::kAll}));
  }
  return same ? Result<>() : Revalidate();
}

Result<> Pager::Evict(Range range) {
  range = {StartOf(range.first_block()), StartOf(range.end_block())};
  TRY(EvictWritable(KeysIn(writable_.entries(), range)));
  TRY(EvictPrivate(range));
  readable_.Remove(range);
  return {};
}

Result<> Pager::Protect(const abi::Protection& protection) {
  TRY(ShrinkIfNeeded());
  // A program may open far more than it had closed.
  for (const abi::Protection& part :
       protection.access == abi::Access::kAll ? protections().In(protection.pages) : std::vector{protection}) {
    TRY(Evict(part.pages));
  }
  return sandbox_.SetProtection(protection);
}

Result<> Pager::Revalidate() {
  const PhaseScope phase(Phase::kPaging);
  prefetcher_.Forget();
  private_.Clear();
  TRY(RevalidateReadable());
  for (const BlockIndex block : KeysIn(writable_.entries())) {
    WritableBlock& writable = *writable_.Find(block);
    const bool accessible = map_.KindOf(block, depth_) == Kind::kWorkspace;
    const std::optional<Leaf> leaf = accessible ? TRY(workspace_->LeafOf(block)) : std::nullopt;
    if (leaf && leaf == writable.leaf()) continue;
    const bool is_wanted = writable.is_hot() && (kStacks.Contains(StartOf(block)) || !writable.is_idle());
    // Every sandbox would wait for the same overlays to be merged, in the same order.
    if (leaf && !leaf->overlaid && is_wanted) {
      TRY(Reload(block, writable));
    } else {
      writable_.Remove(block);
    }
  }
  return {};
}

Result<> Pager::RevalidateReadable() {
  if (readable_.is_overflowing()) readable_.Clear();  // A new fork may well want other blocks.
  const auto leaf_of = [&](BlockIndex block) -> Result<std::optional<Leaf>> {
    return map_.KindOf(block, depth_) == Kind::kWorkspace ? workspace_->LeafOf(block) : std::nullopt;
  };
  // Which stacks may be read goes by the task's depth, which no snapshot shows.
  for (const BlockIndex group : readable_.ListSpans(kGroupBlocks, kStacks)) {
    TRY(readable_.Revalidate(group, /*stamp=*/std::nullopt, leaf_of));
  }
  std::vector<BlockIndex> regions = readable_.ListSpans(Outline::kRegionBlocks);
  std::erase_if(regions, [](BlockIndex region) {
    return abi::kInputs.Contains(StartOf(region)) || kStacks.Contains(StartOf(region));
  });
  std::vector<Range> suspect = TRY(outline_.MoveTo(workspace_->trees(), *shown_, regions));
  for (const BlockIndex group : std::exchange(groups_read_since_seal_, {})) suspect.push_back(RangeOf(group));
  for (const Range& range : suspect) {
    for (const BlockIndex group : readable_.ListSpans(kGroupBlocks, range)) {
      TRY(readable_.Revalidate(group, TRY(workspace_->StampOf(group, group + kGroupBlocks)), leaf_of));
    }
  }
  return {};
}

Result<bool> Pager::Fault(Address address, bool write) {
  return Fault(address, write ? Access::kWrite : Access::kRead);
}

Result<bool> Pager::Fault(Address address, Access access) {
  const PhaseScope phase(Phase::kPaging);
  if (address >= abi::kHeap.end + abi::kMarksOffset) return false;
  // Outside slabs, a block's marks come and go with the block. They fault by themselves only if it was evicted just
  // after the store, or for a wild pointer.
  const bool is_mark = address >= abi::kMemoryLimit;
  if (is_mark && address < abi::kMarksOffset) return false;
  const bool write = is_mark || access == Access::kWrite || access == Access::kWriteByNode;
  const BlockIndex block = BlockOf(is_mark ? address - abi::kMarksOffset : address);
  const Kind kind = map_.KindOf(block, depth_);
  if (kind != Kind::kWorkspace && (write || kind != Kind::kInput)) return false;
  const std::uint32_t offset = address % kBlockBytes;
  if (write && writable_.Find(block) != nullptr && writable_.Open(block, PagesOf(offset, offset + 1))) return true;
  const bool lacks_marks = is_mark && writable_.Find(block) != nullptr && !writable_.Find(block)->mapped_marks();
  if (!lacks_marks && (IsWritable(block) || (!write && IsMapped(block)))) {
    return Fail(ErrorKind::kUnavailable, "the sandbox faulted on a block that it should have had");
  }
  TRY(protections().mappings() > MostMappings() / 4 ? Shrink() : ShrinkIfNeeded());
  TRY(MakeRoom());
  if (lacks_marks && writable_.Find(block) != nullptr) {
    MarksToWrite(block);
    return true;
  }
  // Reading has what writing leaves. The last eighth is for blocks that are split, and for what this fault adds.
  readable_.SetMostMappings(MostMappings() / 8 * 7 - std::min(MappingsToWrite(), MostMappings() / 4 * 3));
  const bool is_by_program = access <= Access::kWrite && !is_mark;
  TRY(prefetcher_.OnFault(block, RunBelow(block),
                          is_by_program ? std::optional(TouchOf(sandbox_, address, write)) : std::nullopt));
  const bool is_usual_slab = std::ranges::binary_search(usual_slabs_, ReadableBlocks::GroupOf(block));
  const bool wants_slab = write && (is_usual_slab || TRY(IsFrontOfFreshFill(block)));
  if (wants_slab && !budget_.IsMuchPinned() && TRY(TryMapSlab(block))) return true;
  if (access <= Access::kWrite && TRY(TryMapSpan(block))) return true;
  if (access == Access::kWrite && TRY(TryMapPrivate(block))) return true;
  // A scan that has changed the last block will change this one too, once it has read it.
  const bool will_write = write || (kind == Kind::kWorkspace && (IsDense(block - 1) || IsDense(block + 1)));
  TRY(will_write ? FaultToWrite(block) : FaultToRead(block));
  return true;
}

bool Pager::IsOfUnusedHeap(Address address) const {
  // Far more than is ever mapped ahead of a fault, with its marks.
  constexpr std::uint64_t kMarginBytes = 1024 * abi::kMiB;
  const bool is_mark = address >= abi::kHeap.begin + abi::kMarksOffset;
  const Address at = is_mark ? address - abi::kMarksOffset : address;
  const std::uint64_t margin = is_mark ? kMarginBytes : 0;
  if (at < abi::kHeap.begin || at >= abi::kUnusedHeapEnd) return false;
  const abi::Range closed = protections().ClosedAround(at);
  return (closed.begin | closed.end) % abi::kUnusedHeapUnit == 0 && closed.Contains(at - margin) &&
         closed.Contains(at + margin);
}

Result<bool> Pager::IsAmongMarksInUse(Address address) {
  if (address < abi::kImage.begin + abi::kMarksOffset || address >= abi::kHeap.end + abi::kMarksOffset) return false;
  const BlockIndex block = BlockOf(address - abi::kMarksOffset);
  if (map_.KindOf(block, depth_) != Kind::kWorkspace) return false;
  // Blocks are also mapped ahead of a fill, and with the rest of a private group.
  for (BlockIndex other = block - kGroupBlocks; other <= block + kGroupBlocks; ++other) {
    if (IsDense(other) || private_.Contains(other) || evicted_.contains(other)) return true;
  }
  return IsWritable(block) || TRY(workspace_->LeafOf(block)) != Leaf();
}

std::uint64_t Pager::MeasurePeakBytes() {
  const std::uint64_t bytes = (evicted_.size() + writable_.entries().size()) * kBlockBytes + private_.bytes() / 2;
  return peak_bytes_ = std::max(peak_bytes_, bytes);
}

Result<> Pager::KeepWithinBudget() {
  MeasurePeakBytes();
  if (readable_.is_recalled()) readable_.Clear();
  TRY(ShrinkIfNeeded());
  TRY(TRY(private_.Measure()) ? MoveDenseCopiesToSlabs() : EvictPrivate({0, abi::kMemoryLimit}));
  return MakeRoom();
}

Result<const Block*> Pager::Peek(BlockIndex block) {
  if (map_.KindOf(block, depth_) != Kind::kWorkspace) return nullptr;
  if (WritableBlock* writable = writable_.Find(block); writable != nullptr && block != loading_) {
    writable->OnViewed();
    return &writable->contents();
  }
  TRY(workspace_->Read(block, *peeked_));
  if (const auto evicted = evicted_.find(block); evicted != evicted_.end()) {
    TRY(evicted->second.edit.ApplyTo(*peeked_, blobs_));
  }
  const auto copy = [&](BlockIndex /*block*/, const Block& baseline, std::span<const WrittenLine> lines) -> Result<> {
    Expand(lines, changes_, *peeked_ = baseline);
    return {};
  };
  if (private_.Contains(block)) TRY(private_.Look(RangeOf(block), copy));
  return peeked_.get();
}

Result<const Block*> Pager::View(BlockIndex block) {
  if (peeked_) return Peek(block);
  if (private_.Contains(block)) TRY(EvictPrivate(RangeOf(block)));
  if (!IsMapped(block) && !TRY(Fault(StartOf(block), Access::kReadByNode))) return nullptr;
  WritableBlock* writable = writable_.Find(block);
  if (writable == nullptr) return readable_.Find(block);
  writable->OnViewed();
  return &writable->contents();
}

Result<Block*> Pager::ViewToWrite(BlockIndex block, Pages pages) {
  if (private_.Contains(block)) TRY(EvictPrivate(RangeOf(block)));
  if (writable_.Find(block) == nullptr && !TRY(Fault(StartOf(block), Access::kWriteByNode))) return nullptr;
  Unguard(block);
  writable_.Open(block, pages);
  writable_.Find(block)->OnViewed();
  return &writable_.Find(block)->contents();
}

Result<> Pager::FaultToRead(BlockIndex block) {
  const std::optional<Leaf> source = TRY(SourceOf(block));
  // A block that changes at every fork or join is cheaper to patch in a copy of our own than to map anew each time.
  const bool has_few_such = sparse_faults_ < kSparseFaultsToGoPrivate / 2;
  const bool is_changing = source && source->is_recipe && IsChanging(block, source->key()) && has_few_such;
  // And the first that an only child reads are its parent's stack and closure, whose frames nobody else would use.
  const bool is_read_alone =
      source && source->is_recipe && is_only_child_ && ++recipes_read_alone_ <= kMostRecipesReadAlone;
  if (!source || is_changing || is_read_alone) {
    WritableBlock& writable = *TRY(MapSlot(block, HasEvictedMarks(block) ? Use::kWrite : Use::kRead));
    is_changing ? writable.MakeHot() : writable.Used();
    return {};
  }
  return MapRunToRead(block, *source);
}

Result<> Pager::MapRunToRead(BlockIndex block, const Leaf& source) {
  const std::uint32_t run = RunBelow(block);
  // A group that is mapped all at once can be one huge page.
  const BlockIndex end =
      std::min(block + std::min(run, readable_.MakeRoom()), ReadableBlocks::GroupOf(block) + kGroupBlocks);
  const Kind kind = map_.KindOf(block, depth_);
  if (!shown_ && kind == Kind::kWorkspace) groups_read_since_seal_.insert(ReadableBlocks::GroupOf(block));
  TRY(MapToRead(block, source));
  TRY(MapAround(block, kind));
  for (BlockIndex next = block + 1; next < end && map_.KindOf(next, depth_) == kind; ++next) {
    const std::optional<Leaf> leaf = IsMapped(next) ? std::nullopt : TRY(SourceOf(next));
    if (!leaf) continue;
    if (!TRY(IsAtHand(*leaf))) break;
    TRY(MapToRead(next, *leaf));
  }
  return {};
}

Result<> Pager::MapAround(BlockIndex block, Kind kind) {
  const ReadableBlocks::Appetite appetite = readable_.AppetiteAt(block);
  if (appetite == ReadableBlocks::Appetite::kNothing) return {};
  const BlockIndex group = ReadableBlocks::GroupOf(block);
  // A window that overflows faults all the time, so it first looks at just one neighbour.
  const BlockIndex neighbour{std::to_underlying(block) ^ 1};
  if (appetite == ReadableBlocks::Appetite::kPinned && map_.KindOf(neighbour, depth_) == kind &&
      !TRY(FindFrameAround(neighbour, appetite))) {
    return {};
  }
  RunCache::Slab frames;
  ReadableBlocks::Members members = 0;
  for (std::uint32_t member = 0; member < kGroupBlocks; ++member) {
    if (IsMapped(group + member) || map_.KindOf(group + member, depth_) != kind) continue;
    std::optional<Frame> frame = TRY(FindFrameAround(group + member, appetite));
    if (!frame) continue;
    frames[member] = *std::move(frame);
    members |= 1U << member;
  }
  return readable_.AddAround(group, std::move(frames), members);
}

Result<std::optional<Frame>> Pager::FindFrameAround(BlockIndex block, ReadableBlocks::Appetite appetite) {
  using enum ReadableBlocks::Appetite;
  const std::optional<Leaf> leaf = TRY(SourceOf(block));
  if (!leaf) return std::nullopt;
  if (leaf->is_zero()) return appetite >= kZerosToo ? std::optional(Frame()) : std::nullopt;
  std::optional<Frame> frame = blobs_.cache().FindFrameInMemory(ReadableBlocks::KeyOf(*leaf), appetite == kPinned);
  if (!frame && appetite == kAll && TRY(IsAtHand(*leaf))) return FrameOf(*leaf);
  faulted_blocks_ += frame ? 1 : 0;
  return frame;
}

bool Pager::IsChanging(BlockIndex block, const Hash& recipe) {
  if (recipes_read_.size() > kMostRecipesRemembered) recipes_read_.clear();
  const auto [last, first] = recipes_read_.try_emplace(block, recipe);
  return std::exchange(last->second, recipe) != recipe;
}

std::uint32_t Pager::RunBelow(BlockIndex block) {
  std::uint32_t run = 0;
  while (run < kMostBlocksAhead && IsMapped(block - (run + 1))) ++run;
  return run;
}

Result<std::optional<Leaf>> Pager::SourceOf(BlockIndex block) {
  if (const AddressMap::Input* input = map_.InputAt(block)) {
    return Leaf{TRY(FileReader(blobs_, input->file).ChunkRef((StartOf(block) - input->bytes.begin) / kBlockBytes))};
  }
  const auto evicted = evicted_.find(block);
  if (evicted == evicted_.end()) return workspace_->LeafOf(block);
  const Edit& edit = evicted->second.edit;
  if (!Edit::CarriesWholeBlock(edit.mask.count())) return std::nullopt;
  return edit.bytes.ref() != nullptr ? Leaf{*edit.bytes.ref()} : Leaf();
}

Result<bool> Pager::IsAtHand(const Leaf& leaf) {
  if (leaf.is_zero()) return true;
  if (!blobs_.AreHere({&leaf.ref, 1})) return false;
  return !leaf.is_recipe || blobs_.AreHere(TRY(ReadRecipe(blobs_, leaf)).Ingredients());
}

Result<Frame> Pager::FrameOf(const Leaf& source) {
  if (source.is_zero()) return Frame();
  ++faulted_blocks_;
  return blobs_.FrameOf(source);
}

Result<> Pager::MapToRead(BlockIndex block, const Leaf& source) {
  readable_.Add(block, TRY(FrameOf(source)));
  return {};
}

void Pager::ForgiveFaults() {
  sparse_faults_ -= std::min(sparse_faults_, kUsualSparseFaults);
  lone_faults_on_zeros_ -= std::min(lone_faults_on_zeros_, kUsualSparseFaults);
}

Result<std::vector<OwnWrite>> Pager::Seal() {
  ForgetImages();
  if (streaming_credit_ < 0) streaming_credit_ /= kCreditPerComeback;  // What follows a fork may be different.
  shown_.reset();
  ForgiveFaults();
  TRY(EvictPrivate({0, abi::kMemoryLimit}));
  if (writes_ == nullptr) TRY(SealSlabsInParallel());
  for (const BlockIndex block : KeysIn(writable_.entries())) {
    WritableBlock& writable = *writable_.Find(block);
    if (writable.TakeChanges(changes_)) {
      TRY(SetAside(block, writable));
      writable.is_in_slab() || writable.IsStreamed(changes_) ? writable_.Remove(block) : writable.Accept(changes_);
    } else if (writable.is_in_slab() || writable_.IsIdle(writable)) {
      writable_.Remove(block);
    }
  }
  writable_.CloseUnusedPages();
  return TakeEvicted();
}

std::vector<OwnWrite> Pager::TakeEvicted() {
  MeasurePeakBytes();
  std::vector<OwnWrite> writes;
  streamed_blocks_ = streamed_.size();
  streamed_.clear();
  evicted_marks_.Clear();
  HideEvicted();
  writes.reserve(evicted_.size());
  while (!evicted_.empty()) writes.push_back(std::move(evicted_.extract(evicted_.begin()).mapped()));
  return writes;
}

void Pager::HideEvicted() {
  for (auto at = evicted_.begin(); at != evicted_.end();) {
    const BlockIndex first = at->first;
    BlockIndex end = first;
    for (; at != evicted_.end() && at->first == end; ++at) ++end;
    readable_.Remove({StartOf(first), StartOf(end)});
  }
}

Result<> Pager::Show(const Edit& edit) {
  prefetcher_.Forget();
  readable_.Remove(RangeOf(edit.block));
  WritableBlock* writable = writable_.Find(edit.block);
  if (writable == nullptr) return {};
  const Ref* ref = edit.bytes.ref();
  if (ref == nullptr || blobs_.AreHere({ref, 1})) return writable->Apply(edit, blobs_);
  writable_.Remove(edit.block);  // A join fetches nothing.
  return {};
}

void Pager::Show(const EditStretch& stretch) {
  prefetcher_.Forget();
  readable_.Remove(stretch.range());
  for (const BlockIndex block : KeysIn(writable_.entries(), stretch.range())) writable_.Remove(block);
}

Result<> Pager::Show(const StagedEdits& edits) {
  for (const EditStretch& stretch : edits.stretches()) Show(stretch);
  prefetcher_.Forget();
  if (edits.blocks().size() < readable_.bytes() / kBlockBytes) {
    for (const BlockIndex block : edits.blocks()) {
      for (const Edit* edit : edits.To(block)) TRY(Show(*edit));
    }
    return {};
  }
  for (const std::vector<BlockIndex>& blocks : {readable_.List(), KeysIn(writable_.entries())}) {
    for (const BlockIndex block : blocks) {
      for (const Edit* edit : edits.To(block)) TRY(Show(*edit));
    }
  }
  return {};
}

void Pager::Park() {
  using enum MemoryBudget::Pressure;
  // Nothing can take the window back while the task waits, and a deep task may have hundreds like it below.
  const std::uint64_t bytes = readable_.bytes() + writable_.share().bytes() + private_.bytes();
  const bool is_one_of_too_many = depth_ > kMostUsualDepth && 2 * abi::kMaxDepth * bytes > budget_.limit_bytes();
  if (is_one_of_too_many || budget_.pressure() > (IsWindowLeast() ? kCrowded : kNone)) ClearWindow();
  readable_.Park();
  writable_.slabs().GiveKeptBack();
}

void Pager::ClearWindow() {
  readable_.Clear();
  writable_.Clear();
  private_.Clear();
}

void Pager::Discard(Range range) {
  shown_.reset();
  readable_.Remove(range);
  ForgetImages(range);
  private_.Zero(range);
  for (const BlockIndex block : KeysIn(writable_.entries(), range)) writable_.Drop(block);
  evicted_marks_.Forget(range);
  auto next = evicted_.lower_bound(range.first_block());
  while (next != evicted_.end() && next->first < range.end_block()) ForgetEvicted((next++)->first);
}

Result<> Pager::Finish(WriteSet* writes) {
  ForgetImages();
  streamed_.clear();
  HideEvicted();
  evicted_.clear();
  evicted_marks_.Clear();
  std::vector<BlockIndex> dropped;
  LongestRun run;
  const auto is_dropped = [&](Range range) { return writes == nullptr || !writes->Wanted(range); };
  const bool are_many = writable_.entries().size() > kLongestUsualRun;
  RememberSlabs();
  for (const BlockIndex block : KeysIn(writable_.entries())) {
    WritableBlock& writable = *writable_.Find(block);
    // To load such a block again costs less than to find out what must be undone.
    if ((writable.is_in_slab() || are_many) && is_dropped(RangeOf(block)) &&
        (writable.is_in_slab() || writable.LooksDense())) {
      run.Add(block);
      writable_.Drop(block);
      continue;
    }
    if (!writable.was_viewed() && private_.has_groups() && !kStacks.Contains(StartOf(block)) &&
        is_dropped(RangeOf(block))) {
      writable_.Drop(block);
      continue;
    }
    if (std::ranges::binary_search(dropped_by_last_task_, block)) writable.MakeHot();
    const bool changed = writable.TakeChanges(changes_);
    if (changed) run.Add(block);
    if (changed && writes != nullptr) TRY(writes->FinishBlock(block, changes_, writable.contents()));
    if (writable.is_in_slab()) ClearInSlab(block, writable, changed);
    // The end of a long fill would hold on to a slot in the middle of those that the next fill wants side by side.
    const bool ends_stream = streamed_blocks_ > 0 && writable.is_ahead_of_fill() && !writable.is_hot();
    if (ends_stream || writable.is_in_slab() ||
        (changed ? writable.IsStreamed(changes_) : writable_.IsIdle(writable))) {
      writable_.Remove(block);
      if (changed || !ends_stream) dropped.push_back(block);
    } else if (changed) {
      writable.Undo(changes_);
    }
  }
  dropped_by_last_task_ = std::move(dropped);
  // A stream has left its first block behind, if that was not filled.
  usual_run_ = streamed_blocks_ > 0 ? std::exchange(streamed_blocks_, 0) + run.longest + 1 : run.longest;
  fill_ = {};
  writable_.CloseUnusedPages();
  ForgiveFaults();
  TRY(FinishPrivate(writes));
  const bool is_crowded = budget_.pressure() != MemoryBudget::Pressure::kNone;
  if (writable_.share().is_beyond_own() && (is_crowded || depth_ > kMostUsualDepth)) Park();
  if (readable_.is_beyond_own() && is_crowded) readable_.Clear();
  if (private_.is_beyond_own() && is_crowded) private_.Clear();
  finished_ = true;
  return {};
}

}  // namespace tine
