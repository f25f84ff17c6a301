#include "execute/task/scout.h"

#include "execute/task/merged_blocks.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using enum FirstTouch::Kind;

// Of the sandbox's processor time, since it was last given a block that the next child will have too. A child that
// takes no fault is stopped up to a millisecond later.
constexpr std::chrono::microseconds kLongestRun{300};
constexpr std::chrono::seconds kLongestWait{2};  // For a sandbox that does not stop when it is told to.
constexpr std::uint32_t kMostStops = 64;
constexpr std::uint64_t kMostCopies = 48;
constexpr std::uint64_t kMarksOffset = kMostCopies * kBlockBytes;  // In the scratch file. All copies share this block.
constexpr std::uint64_t kScratchBytes = kMarksOffset + kBlockBytes;
constexpr std::uint64_t kProcessBytes = 256 << 10;
constexpr std::uint64_t kMostOwnBytes = 64 << 20;  // Of a child's first allocations, which follow one another.

Range MarksOf(BlockIndex block) { return {StartOf(block) + abi::kMarksOffset, StartOf(block + 1) + abi::kMarksOffset}; }

// What a child's heap is told, for calls with which it only prepares memory. They need not be obeyed for a hint.
std::optional<std::uint64_t> AnswerTo(const GateCall& call) {
  using enum abi::Call;
  const auto kind = static_cast<abi::Call>(call.call);
  if (kind == kProtect || kind == kPickHeap) return 1;
  return kind == kStoreZeros || kind == kFree ? std::optional(0) : std::nullopt;
}

// It goes by descriptions alone, and takes what they hold themselves for the parent's.
Result<TaskId> MakerOf(BlobSource& blobs, const Leaf& leaf, Address address, const TaskId& parent) {
  if (leaf.is_zero()) return parent;
  if (!leaf.is_recipe || leaf.ref.origin != parent) return leaf.ref.origin;
  if (leaf.overlaid) {
    const Overlay overlay = TRY(Overlay::Read(blobs, leaf.ref));
    const std::vector<PatchBlob> list = TRY(overlay.ReadList(blobs));
    if (!list.empty()) return list.back().ref.origin;
    return MakerOf(blobs, overlay.Under(leaf.overlaid->position), address, parent);
  }
  const Recipe recipe = TRY(ReadRecipe(blobs, leaf));
  const Ref* best = nullptr;
  for (const Edit& edit : recipe.edits) {
    const Ref* ref = edit.bytes.ref();
    if (ref != nullptr && (best == nullptr || best->origin == parent || edit.extent().Contains(address))) best = ref;
  }
  return best != nullptr && best->origin != parent ? best->origin : MakerOf(blobs, recipe.base, address, parent);
}

bool IsBelow(const TaskId& task, const TaskId& parent) { return task != parent && parent.Contains(task); }

}  // namespace

Result<Hash> Scout::Blobs::Put(ByteView /*bytes*/) { return Fail(ErrorKind::kUnavailable, "a scout makes no blob"); }

Result<Blob> Scout::Blobs::Get(const Ref& ref) { return may_fetch ? source_.Get(ref) : CachedBlocks(cache_).Get(ref); }

bool Scout::Blobs::CopyIfMerged(const Leaf& leaf, Block& out) { return CachedBlocks(cache_).CopyIfMerged(leaf, out); }

Result<std::unique_ptr<Scout>> Scout::Create(const RunContext& context, BlobSource& source) {
  AddressMap map = TRY(AddressMap::Create(*context.program, context.job));
  auto sandbox = TRY(Sandbox::Start(context.program, context.cache.arena(), kScratchBytes, /*private_bytes=*/0));
  return std::unique_ptr<Scout>(new Scout(context, source, std::move(map), std::move(sandbox)));
}

Scout::Scout(const RunContext& context, BlobSource& source, AddressMap map, std::unique_ptr<Sandbox> sandbox)
    : context_(context),
      map_(std::move(map)),
      sandbox_(std::move(sandbox)),
      charge_(ledger::CurrentTag(), kProcessBytes + kScratchBytes),
      blobs_(context.cache, source) {
  for (std::uint64_t offset = kMarksOffset; offset > 0;) free_offsets_.push_back(offset -= kBlockBytes);
  sandbox_->set_audit([this](bool /*is_settled*/) { return Audit(); });
}

// A program may have taken over its monitor.
Result<> Scout::Audit() {
  if (Clock::now() > given_up_ || context_.cache.ChargeForStrays() || sandbox_->MeasureBytes(0) > 2 * kScratchBytes) {
    return Fail(ErrorKind::kUnavailable, "a scout has taken too much time or memory");
  }
  return {};
}

Result<FirstTouch> Scout::Follow(const ForkSpec& fork, std::uint32_t index, const Distractions& distractions) {
  Begin(fork, distractions);
  std::chrono::nanoseconds began = sandbox_->cpu_time();
  given_up_ = Clock::now() + kLongestWait;
  sandbox_->StopAt(Clock::now() + kLongestRun);
  Stop stop = TRY(sandbox_->Enter(context_.program->descriptor().start_child, abi::StackAt(parent_.depth() + 1).end,
                                  fork.argument, fork.first_index + index));
  for (std::uint32_t stops = 1;; ++stops) {
    const auto* call = std::get_if<GateCall>(&stop);
    const std::optional<std::uint64_t> answer = call != nullptr ? AnswerTo(*call) : std::nullopt;
    if ((call != nullptr && !answer) || std::holds_alternative<Crash>(stop)) return FirstTouch();
    if (const auto* fault = std::get_if<PageFault>(&stop)) {
      if (const std::optional<FirstTouch> touch = OnFault(*fault, fork, distractions)) return *touch;
      if (std::exchange(has_shown_lasting_, false)) began = sandbox_->cpu_time();
    }
    if (stops >= kMostStops || (!answer && sandbox_->cpu_time() - began > kLongestRun)) return FirstTouch{kTooLate};
    stop = TRY(answer ? sandbox_->Return(*answer) : sandbox_->Continue());
  }
}

void Scout::Begin(const ForkSpec& fork, const Distractions& distractions) {
  const bool is_same = snapshot_ == fork.snapshot && parent_ == fork.parent &&
                       blocks_passed_ == distractions.blocks.size() && !free_offsets_.empty();
  snapshot_ = fork.snapshot;
  parent_ = fork.parent;
  blocks_passed_ = distractions.blocks.size();
  own_heap_.reset();
  sandbox_->SetThreadPointer(fork.thread_pointer);
  std::erase_if(copies_, [&](const auto& entry) {
    const auto& [block, copy] = entry;
    if (is_same && !copy.is_for_one_child) {
      if (copy.original) ContentsOf(copy) = *copy.original;
      return false;
    }
    sandbox_->Unmap(RangeOf(block));
    if (copy.original) sandbox_->Unmap(MarksOf(block));
    free_offsets_.push_back(copy.offset);
    return true;
  });
}

std::optional<FirstTouch> Scout::OnFault(const PageFault& fault, const ForkSpec& fork,
                                         const Distractions& distractions) {
  if (fault.address >= abi::kMemoryLimit) {  // A mark may come before its store.
    const Address marked = fault.address - abi::kMarksOffset;
    return marked < abi::kHeap.end ? OnFault({.address = marked, .write = true}, fork, distractions) : FirstTouch();
  }
  const BlockIndex block = BlockOf(fault.address);
  const AddressMap::Kind kind = map_.KindOf(block, parent_.depth() + 1);
  if (kind != AddressMap::Kind::kWorkspace && (fault.write || kind != AddressMap::Kind::kInput)) return FirstTouch();

  // Stacks, and the heap's end, hold little but the runtime's own.
  const bool may_be_data =
      abi::kImage.Contains(fault.address) || (fault.address >= abi::kHeap.begin && fault.address < abi::kUnusedHeapEnd);
  const bool is_passed = std::ranges::count(distractions.blocks, block) > 0;
  const FirstTouch touch = may_be_data && !is_passed && !copies_.contains(block)
                               ? Examine(fault.address, fork).value_or(FirstTouch())
                               : FirstTouch();
  const bool is_own = touch.kind == kZeros && distractions.allocations &&
                      (own_heap_ ? fault.address - *own_heap_ < kMostOwnBytes : touch.may_be_allocation());
  if (is_own && !own_heap_) own_heap_ = StartOf(block);
  if (touch.sibling || (touch.kind == kZeros && !is_own)) return touch;

  // What an ancestor or its other descendants made counts as the parent's, if it is here.
  blobs_.may_fetch = is_passed;
  const Result<> shown = Show(block, fault.write, is_own);
  blobs_.may_fetch = false;
  if (shown) return std::nullopt;
  return free_offsets_.empty() ? FirstTouch{kTooLate} : is_own ? FirstTouch() : touch;
}

Result<FirstTouch> Scout::Examine(Address address, const ForkSpec& fork) {
  const BlockIndex block = BlockOf(address);
  if (TRY(trees_.Find(snapshot_, block)).is_zero()) {
    return abi::kHeap.Contains(address) ? FirstTouch{kZeros, address} : FirstTouch();
  }
  TaskId maker = TRY(MakerAt(address, fork.parent));
  if (maker == fork.parent) return FirstTouch();
  if (!IsBelow(maker, fork.parent)) return FirstTouch{kData, address};
  // A stencil begins with the last row of its neighbour's band.
  if (TaskId next = TRY(MakerAt(StartOf(block + 1), fork.parent));
      next != maker && IsBelow(next, fork.parent) && TRY(MakerAt(StartOf(block) - 1, fork.parent)) == maker) {
    maker = std::move(next);
  }
  return FirstTouch{kData, address, maker.AncestorAt(fork.parent.depth() + 1).number()};
}

Result<TaskId> Scout::MakerAt(Address address, const TaskId& parent) {
  return MakerOf(blobs_, TRY(trees_.Find(snapshot_, BlockOf(address))), address, parent);
}

Result<> Scout::Show(BlockIndex block, bool write, bool is_for_one_child) {
  if (!copies_.contains(block)) {
    if (free_offsets_.empty()) return Fail(ErrorKind::kUnavailable, "a scout has no room for another block");
    Copy copy{.offset = free_offsets_.back(), .is_for_one_child = is_for_one_child};
    Block& contents = ContentsOf(copy);
    if (const AddressMap::Input* input = map_.InputAt(block)) {
      const Blob chunk =
          TRY(FileReader(blobs_, input->file).Chunk((StartOf(block) - input->bytes.begin) / kBlockBytes));
      const ByteView bytes = chunk.bytes().first(std::min(chunk.bytes().size(), contents.size()));
      std::fill(std::ranges::copy(bytes, contents.begin()).out, contents.end(), 0);
    } else {
      Block read;  // The sandbox could change the copy meanwhile.
      TRY(Workspace(trees_, blobs_, snapshot_).Read(block, read));
      contents = read;
    }
    free_offsets_.pop_back();
    copies_.emplace(block, std::move(copy));
  }
  Copy& copy = copies_.at(block);
  has_shown_lasting_ = !copy.is_for_one_child;
  if (!write) {
    sandbox_->MapScratchToRead(RangeOf(block), copy.offset);
    return {};
  }
  if (!copy.original) copy.original = std::make_unique<Block>(ContentsOf(copy));
  sandbox_->MapScratch(RangeOf(block), copy.offset, /*populate=*/false);
  sandbox_->MapScratch(MarksOf(block), kMarksOffset, /*populate=*/false);
  return {};
}

Block& Scout::ContentsOf(const Copy& copy) const {
  return *reinterpret_cast<Block*>(sandbox_->scratch().subspan(copy.offset, kBlockBytes).data());
}

}  // namespace tine
