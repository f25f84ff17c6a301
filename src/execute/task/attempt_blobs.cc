#include "execute/task/attempt_blobs.h"

#include <algorithm>

#include "data/workspace/recipe.h"
#include "execute/task/merged_blocks.h"

namespace tine {
namespace {

// For merging a block's neighbours too. What lay under one that has since been overwritten may be retired.
class KeptBlocks final : public CachedBlocks {
 public:
  KeptBlocks(AttemptBlobs& blobs, TaskHost& host) : CachedBlocks(blobs.cache()), blobs_(blobs), host_(host) {}

  Result<Blob> Get(const Ref& ref) override {
    Result<Blob> blob = CachedBlocks::Get(ref);
    if (!blob) blob = host_.GetIfKept(ref);
    if (blob) host_.OnRead(ref, blob->bytes().size());
    return blob;
  }
  void Prefetch(std::span<const Ref> refs) override { blobs_.Prefetch(refs); }

 private:
  AttemptBlobs& blobs_;
  TaskHost& host_;
};

// For a thread that may not call the task's host.
class UntoldBlobs final : public TaskBlobs {
 public:
  UntoldBlobs(RunCache& cache, const TaskId& task) : cache_(cache), task_(task) {}

  const TaskId& task() const override { return task_; }
  Result<Blob> Get(const Ref& ref) override { return CachedBlocks(cache_).Get(ref); }
  Result<Hash> Put(ByteView bytes) override { return PutAt(bytes, /*position=*/{}); }
  Result<Hash> PutBlock(BlockIndex block, ByteView contents) override {
    return PutAt(contents, std::to_underlying(block));
  }

  std::vector<std::pair<Hash, std::size_t>> made;

 private:
  Result<Hash> PutAt(ByteView bytes, Position position) {
    TRY(MakeRoom());
    return made.emplace_back(TRY(cache_.Put(bytes, position)), bytes.size()).first;
  }

  RunCache& cache_;
  const TaskId& task_;
};

}  // namespace

Result<> AttemptBlobs::MakeInParallel(std::size_t turns, const std::function<Result<>(std::size_t, TaskBlobs&)>& make) {
  TRY(host_->AwaitTurn());
  std::vector blobs(turns, UntoldBlobs(cache_, task_));
  std::vector<Result<>> results(turns);
  ForEachInParallel(turns, kMergingThreads, [&](std::size_t turn) {
    const Account::Scope scope(&cache_.account());
    results[turn] = make(turn, blobs[turn]);
  });
  for (const UntoldBlobs& some : blobs) {
    for (const auto& [hash, size_bytes] : some.made) host_->OnMade(hash, size_bytes);
  }
  for (const Result<>& result : results) TRY(result);
  return {};
}

void AttemptBlobs::Begin(TaskId task, TaskHost& host) {
  task_ = std::move(task);
  host_ = &host;
  earlier_chunks_ = nullptr;
  hinted_.clear();
}

Result<Hash> AttemptBlobs::PutAt(ByteView bytes, Position position) {
  TRY(host_->AwaitTurn());
  TRY(MakeRoom());
  const Hash hash = TRY(cache_.Put(bytes, position));
  host_->OnMade(hash, bytes.size());
  return hash;
}

Result<Blob> AttemptBlobs::Get(const Ref& ref) {
  std::optional<Blob> blob = cache_.Find(ref.hash);
  if (!blob && has_earlier_chunks() && ref.origin == task_) {
    if (Result<Blob> chunk = earlier_chunks_->Get(ref)) return chunk;
  }
  if (!blob) blob = TRY(host_->Get(ref));
  host_->OnRead(ref, blob->bytes().size());
  return *std::move(blob);
}

void AttemptBlobs::Prefetch(std::span<const Ref> refs) {
  std::vector<Ref> missing;
  std::ranges::copy_if(refs, std::back_inserter(missing), [&](const Ref& ref) { return !cache_.Contains(ref.hash); });
  if (!missing.empty()) host_->Prefetch(missing);
}

bool AttemptBlobs::AreHere(std::span<const Ref> refs) const {
  return std::ranges::all_of(refs, [&](const Ref& ref) { return cache_.IsInMemory(ref.hash); });
}

Result<Frame> AttemptBlobs::FrameOf(const Leaf& leaf) {
  if (!leaf.is_recipe) return FrameOfChunk(leaf.ref);
  if (std::optional<Frame> frame = cache_.FindDerivedFrame(leaf.key())) return *std::move(frame);
  if (leaf.overlaid) return FrameOfOverlaid(leaf);

  alignas(64) Block contents;
  TRY(TRY(ReadRecipe(*this, leaf)).Materialize(*this, contents));
  return cache_.DeriveFrame(leaf.key(), contents);
}

Result<Frame> AttemptBlobs::FrameOfOverlaid(const Leaf& leaf) {
  if (Result<Frame> frame = MergeFromCache(cache_, leaf)) return frame;
  // Neighbouring tasks wait for the same blobs. Once those are here, only one need merge them.
  const std::vector<Ref> refs = TRY(IngredientsOf(TRY(Overlay::Read(*this, leaf.ref))));
  Prefetch(refs);
  KeptBlocks kept(*this, *host_);
  if (std::ranges::all_of(refs, [&](const Ref& ref) { return cache_.Contains(ref.hash) || kept.Get(ref); })) {
    if (Result<Frame> frame = MergeFromCache(cache_, leaf)) return frame;
    if (Result<Frame> frame = MergeFrom(kept, cache_, leaf)) return frame;
  }
  return MergeFrom(*this, cache_, leaf, /*alone=*/true);
}

Result<std::vector<Ref>> AttemptBlobs::IngredientsOf(const Overlay& overlay) {
  std::vector<Ref> refs;
  for (PatchBlob& blob : TRY(overlay.ReadList(*this))) refs.push_back(std::move(blob.ref));
  for (const Leaf& under : overlay.under) {
    if (!under.is_zero() && !IsMerged(under)) refs.push_back(under.ref);
  }
  return refs;
}

void AttemptBlobs::MergeAhead(const Leaf& leaf) {
  constexpr std::size_t kMostHinted = 4096;
  const auto is_here = [&](const Ref& ref) { return cache_.IsInMemory(ref.hash) || (Prefetch({&ref, 1}), false); };
  if (hinted_.contains(leaf.ref.hash) || !is_here(leaf.ref) || IsMerged(leaf)) return;
  const Result<Overlay> overlay = Overlay::Read(*this, leaf.ref);
  if (!overlay || (overlay->list.ref() != nullptr && !is_here(*overlay->list.ref()))) return;
  if (hinted_.size() >= kMostHinted) hinted_.clear();
  hinted_.insert(leaf.ref.hash);
  if (const Result<std::vector<Ref>> refs = IngredientsOf(*overlay)) Prefetch(*refs);
  if (task_.is_root()) StartMerging(leaf);
}

void AttemptBlobs::StartMerging(const Leaf& leaf) {
  mergers_.Post([&cache = cache_, leaf] {
    const Account::Scope scope(&cache.account());
    if (cache.account().budget().pressure() == MemoryBudget::Pressure::kNone) std::ignore = MergeFromCache(cache, leaf);
  });
}

Result<> AttemptBlobs::ReadBase(const Leaf& base, Block& out) {
  if (!base.overlaid) return TaskBlobs::ReadBase(base, out);
  std::ranges::copy(TRY(FrameOf(base)).blob.bytes(), out.begin());
  return {};
}

Result<std::vector<std::optional<Ref>>> AttemptBlobs::FlattenMerged(std::span<const BlockIndex> blocks,
                                                                    std::span<const Hash> keys) {
  constexpr std::size_t kBlocksAtOnce = kFramesPerSlab;
  std::vector<std::optional<Ref>> made(blocks.size());
  if (blocks.empty() || cache_.account().budget().pressure() != MemoryBudget::Pressure::kNone) return made;
  TRY(host_->AwaitTurn());
  ForEachInParallel((blocks.size() + kBlocksAtOnce - 1) / kBlocksAtOnce, kMergingThreads, [&](std::size_t turn) {
    const Account::Scope scope(&cache_.account());
    for (std::size_t i = turn * kBlocksAtOnce; i < std::min(blocks.size(), (turn + 1) * kBlocksAtOnce); ++i) {
      const std::optional<Frame> frame = cache_.FindDerivedFrame(keys[i]);
      if (!frame || std::memcmp(frame->blob.bytes().data(), ZeroBlock().data(), kBlockBytes) == 0) continue;
      // An error will come again when the caller does it the slow way.
      if (const Result<Hash> hash = cache_.Put(frame->blob.bytes(), std::to_underlying(blocks[i])))
        made[i] = Ref{*hash, task_};
    }
  });
  for (const std::optional<Ref>& ref : made) {
    if (ref) host_->OnMade(ref->hash, kBlockBytes);
  }
  return made;
}

bool AttemptBlobs::CopyIfMerged(const Leaf& leaf, Block& out) { return CachedBlocks(cache_).CopyIfMerged(leaf, out); }

Result<Frame> AttemptBlobs::FrameOfChunk(const Ref& chunk) {
  host_->OnRead(chunk, kBlockBytes);
  if (std::optional<Frame> frame = cache_.FindFrame(chunk.hash)) return *std::move(frame);
  const Blob blob = TRY(Get(chunk));
  if (std::optional<Frame> frame = cache_.FindFrame(chunk.hash)) return *std::move(frame);

  if (blob.bytes().size() > kBlockBytes) return Fail(ErrorKind::kBadInput, "a block has the wrong size");
  Block padded{};
  std::ranges::copy(blob.bytes(), padded.begin());
  return cache_.DeriveFrame(HashValues("padded chunk", chunk.hash), padded);
}

}  // namespace tine
