// The part of Pager that saves what a task has written in its window, and leaves it there.
//
// A block that is found just as it was at the last checkpoint is made read-only, and is not looked at again until a
// write faults. So busy blocks take no faults, and idle ones no time. See journal/checkpoints.md.

#include "base/profile/stopwatch.h"
#include "execute/task/block_image.h"
#include "execute/task/checkpoint_codec.h"
#include "execute/task/pager.h"

namespace tine {
namespace {

// Leaving a private block out costs one more request to the sandbox, and so does looking at this many of its pages.
constexpr int kFewestPagesWorthGuarding = 4;
constexpr std::size_t kBlocksPrefetchedAtOnce = 64;
constexpr std::uint32_t kMappingsPerGuardedRun = 4;  // It splits one of contents and one of marks, at both its ends.

abi::Range MarksOf(BlockIndex block) {
  return {StartOf(block) + abi::kMarksOffset, StartOf(block + 1) + abi::kMarksOffset};
}

// Null stands for a private block.
bool HasMappedMarks(const WritableBlock* block) { return block == nullptr || block->mapped_marks() != nullptr; }

int CountPages(std::span<const WrittenLine> lines) {
  std::uint32_t pages = 0;
  for (const WrittenLine& line : lines) pages |= 1U << line.offset / kPageBytes;
  return std::popcount(pages);
}

}  // namespace

struct Pager::Saving {
  CheckpointWriter& writer;
  EvictedMarks wild_stores;
  BlockImageWriter image_writer;
  std::map<BlockIndex, Hash> images;
  std::vector<BlockIndex> unchanged;
};

void Pager::SaveRest(CheckpointWriter& writer) {
  std::vector<std::pair<Range, abi::Access>> closed;
  for (const auto& [pages, access] : protections().In({0, abi::kMemoryLimit})) closed.emplace_back(pages, access);
  Saving saving{.writer = writer, .wild_stores = EvictedMarks(blobs_)};
  if (writer.is_estimating()) {
    writer.CountBytes(writable_.entries().size() * kBlockBytes + private_.bytes() / 2);
  } else {
    SaveSlots(saving);
    writer.Note(SavePrivate(saving));
    if (!saving.wild_stores.has_wild_stores()) Guard(saving.unchanged);  // No image has those.
  }
  std::erase_if(saving.images, [](const auto& image) { return image.second.empty(); });
  writer.Put(closed, saving.wild_stores, saving.images);
}

bool Pager::RetainIfGuarded(BlockIndex block, Saving& saving) {
  const auto last = last_images_.find(block);
  if (last == last_images_.end() || !last->second.is_guarded) return false;
  const Hash& hash = last->second.hash;
  if (!hash.empty() && !saving.writer.Retain(hash)) return false;
  saving.images.emplace(block, hash);
  return true;
}

void Pager::AddImage(BlockIndex block, ByteView image, bool may_guard, Saving& saving) {
  const Hash hash = image.empty() ? Hash() : saving.writer.AddBlob(image);
  if (saving.writer.has_failed()) return;
  saving.images.emplace(block, hash);
  const auto [last, is_new] = last_images_.try_emplace(block);
  const bool is_unchanged = std::exchange(last->second.hash, hash) == hash && !is_new;
  if (is_unchanged && may_guard && !last->second.is_guarded) saving.unchanged.push_back(block);
}

void Pager::SaveSlots(Saving& saving) {
  for (auto& [block, slot] : writable_.entries()) {
    if (saving.writer.has_failed() || RetainIfGuarded(block, saving)) continue;
    const Pages pages = slot.open_pages().all();
    const ByteView image = saving.image_writer.Write(slot.contents(), slot.marks(), slot.baseline(), pages);
    if (saving.image_writer.saw_wild_store()) slot.KeepWildStores(block, saving.wild_stores);
    AddImage(block, image, /*may_guard=*/pages == kAllPages, saving);
  }
}

Result<> Pager::SavePrivate(Saving& saving) {
  if (private_.empty() || saving.writer.has_failed()) return {};
  std::vector<Range> unguarded = {{0, abi::kMemoryLimit}};
  for (const auto& [block, last] : last_images_) {
    if (!private_.Contains(block) || !RetainIfGuarded(block, saving)) continue;
    unguarded.back().end = StartOf(block);
    if (unguarded.back().empty()) unguarded.pop_back();
    unguarded.emplace_back(StartOf(block + 1), abi::kMemoryLimit);
  }
  const auto add = [&](BlockIndex block, const Block& /*baseline*/, std::span<const WrittenLine> lines) -> Result<> {
    AddImage(block, saving.image_writer.Write(lines), CountPages(lines) >= kFewestPagesWorthGuarding, saving);
    return {};
  };
  for (const Range& range : unguarded) TRY(private_.Look(range, add, &saving.wild_stores));
  return {};
}

void Pager::Guard(std::span<const BlockIndex> blocks) {
  guard_mappings_ = 0;
  for (const auto& [block, last] : last_images_) {
    if (last.is_guarded && !IsGuarded(block - 1)) guard_mappings_ += kMappingsPerGuardedRun;
  }
  for (const BlockIndex block : blocks) {
    if (!IsGuarded(block - 1)) {
      if (!HasSpareMappings()) continue;
      guard_mappings_ += kMappingsPerGuardedRun;
    }
    sandbox_.Protect(RangeOf(block));
    if (HasMappedMarks(writable_.Find(block))) sandbox_.Protect(MarksOf(block));
    last_images_.at(block).is_guarded = true;
  }
}

bool Pager::IsGuarded(BlockIndex block) const {
  const auto last = last_images_.find(block);
  return last != last_images_.end() && last->second.is_guarded;
}

bool Pager::Unguard(BlockIndex block) {
  if (!IsGuarded(block)) return false;
  const bool splits_run = IsGuarded(block - 1) && IsGuarded(block + 1);
  const bool ends_run = splits_run && !HasSpareMappings();
  if (splits_run && !ends_run) guard_mappings_ += kMappingsPerGuardedRun;
  for (BlockIndex next = block; next == block || (ends_run && IsGuarded(next)); ++next) {
    last_images_.erase(next);
    if (!IsWritable(next)) continue;  // It has left the window.
    sandbox_.Unprotect(RangeOf(next));
    if (HasMappedMarks(writable_.Find(next))) sandbox_.Unprotect(MarksOf(next));
  }
  return IsWritable(block);
}

bool Pager::UnguardAt(Address address) {
  if (address >= abi::kMarksOffset) address -= abi::kMarksOffset;
  return address < abi::kMemoryLimit && Unguard(BlockOf(address));
}

void Pager::ForgetImages(Range range) {
  while (true) {
    const auto first = last_images_.lower_bound(range.first_block());
    if (first == last_images_.end() || first->first >= range.end_block()) break;
    const BlockIndex block = first->first;
    Unguard(block);
    last_images_.erase(block);
  }
  if (last_images_.empty()) guard_mappings_ = 0;
}

Result<std::vector<BlockIndex>> Pager::ListBlocksInUse(Range range) {
  TRY(EvictPrivate(range));
  std::set<BlockIndex> blocks;
  workspace_->ForEachPatchedSection([&](Range section) {
    for (BlockIndex block = section.first_block(); block < section.end_block(); ++block) blocks.insert(block);
  });
  for (const auto& [block, write] : evicted_) blocks.insert(block);
  for (const auto& [block, slot] : writable_.entries()) blocks.insert(block);
  std::optional<BlockIndex> next = TRY(workspace_->NextInUse(range.first_block()));
  for (; next && *next < range.end_block(); next = TRY(workspace_->NextInUse(*next + 1))) blocks.insert(*next);
  return std::vector(blocks.lower_bound(range.first_block()), blocks.lower_bound(range.end_block()));
}

bool Pager::RestoreRest(CheckpointReader& reader) {
  const PhaseScope phase(Phase::kPaging);
  // The workspace may have been edited since its snapshot.
  shown_.reset();
  prefetcher_.Forget();
  ClearWindow();

  std::vector<std::pair<Range, abi::Access>> closed;
  EvictedMarks wild_stores(blobs_);
  std::vector<std::pair<BlockIndex, Hash>> images;
  if (!reader.Get(closed, wild_stores, images)) return false;
  const auto is_in_workspace = [&](BlockIndex block) { return map_.KindOf(block, depth_) == Kind::kWorkspace; };
  for (const auto& [block, write] : evicted_) {
    if (block != write.edit.block || !is_in_workspace(block)) return false;
  }
  if (!std::ranges::all_of(images, is_in_workspace, &std::pair<BlockIndex, Hash>::first)) return false;
  for (const auto& [pages, access] : closed) {
    if (pages.empty() || (pages.begin | pages.end) % kPageBytes != 0) return false;
    if (!reader.Note(sandbox_.SetProtection({pages, access}))) return false;
  }

  // They were in the window, so they are not to be taken for a fill that passes through it.
  const std::int64_t credit = std::exchange(streaming_credit_, -1);
  const bool restored = reader.Note(RestoreImages(images, wild_stores, reader));
  streaming_credit_ = credit;
  return restored;
}

Result<> Pager::RestoreImages(std::span<const std::pair<BlockIndex, Hash>> images, EvictedMarks& wild_stores,
                              CheckpointReader& reader) {
  while (!images.empty()) {
    const auto some = images.first(std::min(images.size(), kBlocksPrefetchedAtOnce));
    images = images.subspan(some.size());
    std::vector<Ref> baselines;
    for (const auto& [block, hash] : some) {
      const std::optional<Leaf> leaf = TRY(workspace_->LeafOf(block));
      if (leaf && !leaf->is_zero()) baselines.push_back(leaf->ref);
    }
    blobs_.Prefetch(baselines);
    for (const auto& [block, hash] : some) {
      const std::optional<Blob> image = reader.ReadBlob(hash);
      TRY(ViewToWrite(block, kAllPages));
      if (!image || !TRY(ApplyImage(block, image->bytes(), wild_stores))) return std::unexpected(reader.error());
      last_images_[block].hash = hash;
    }
    TRY(sandbox_.Flush());
  }
  return {};
}

}  // namespace tine
