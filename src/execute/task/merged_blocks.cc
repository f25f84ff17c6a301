#include "execute/task/merged_blocks.h"

#include "data/workspace/overlay.h"

namespace tine {

Result<Blob> CachedBlocks::Get(const Ref& ref) {
  if (std::optional<Blob> blob = cache_.Find(ref.hash)) return *std::move(blob);
  return Fail(ErrorKind::kNotFound, "a blob is not on this node");
}

bool CachedBlocks::CopyIfMerged(const Leaf& leaf, Block& out) {
  const std::optional<Frame> frame = leaf.is_recipe ? cache_.FindDerivedFrame(leaf.key()) : std::nullopt;
  if (frame) std::ranges::copy(frame->blob.bytes(), out.begin());
  return frame.has_value();
}

Result<Frame> MergeFromCache(RunCache& cache, const Leaf& leaf) {
  const std::lock_guard lock(cache.DerivationMutex(leaf.ref.hash));
  if (std::optional<Frame> frame = cache.FindDerivedFrame(leaf.key())) return *std::move(frame);
  CachedBlocks source(cache);
  if (Result<Frame> frame = MergeFrom(source, cache, leaf)) return frame;
  // What lay under a neighbour that has since been overwritten may be retired, and would have to be made again.
  return MergeFrom(source, cache, leaf, /*alone=*/true);
}

Result<Frame> MergeFrom(BlockSource& source, RunCache& cache, const Leaf& leaf, bool alone) {
  const std::uint32_t wanted = leaf.overlaid->position;
  const auto key_at = [&](std::uint32_t position) { return Leaf::KeyInOverlay(leaf.ref.hash, position); };
  const Overlay overlay = TRY(Overlay::Read(source, leaf.ref));
  Blocks missing = OnlyAt(wanted);
  if (!alone && cache.account().budget().pressure() != MemoryBudget::Pressure::kTight) {
    for (const std::uint32_t position : PositionsIn{overlay.blocks}) {
      if (!cache.IsInMemory(RunCache::DerivedKey(key_at(position)))) missing |= OnlyAt(position);
    }
  }
  std::array<std::unique_ptr<Block>, kSectionBlocks> blocks;
  SectionView view{};
  for (const std::uint32_t position : PositionsIn{missing}) {
    blocks[position] = std::make_unique_for_overwrite<Block>();
    view[position] = blocks[position].get();
  }
  TRY(MergeOverlay(source, leaf.ref, view));
  Frame frame;
  for (const std::uint32_t position : PositionsIn{missing}) {
    Frame made = TRY(
        cache.DeriveFrame(key_at(position), *blocks[position], std::to_underlying(BlockAt(overlay.section, position))));
    if (position == wanted) frame = std::move(made);
  }
  return frame;
}

}  // namespace tine
