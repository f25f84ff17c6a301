#include "execute/task/scratch_slabs.h"

#include <algorithm>
#include <bit>

namespace tine {
namespace {

// Marks cannot be refused once their blocks are mapped, so a few slabs must not matter to the node.
constexpr std::uint64_t kLeastBudgetBytes = 256 << 20;

}  // namespace

std::uint64_t ScratchSlabs::FileBytes(const MemoryBudget& budget) {
  if (budget.limit_bytes() < kLeastBudgetBytes) return 0;
  const std::uint64_t full_extents = std::min(budget.limit_bytes(), abi::kTiB) / (kBlocksPerExtent * kBlockBytes);
  return (full_extents + 32) * kSlabsPerExtent * kSlabBytes;
}

Address ScratchSlabs::Extent::AddressOf(std::uint32_t frame) const {
  return frame < kBlocksPerExtent ? StartOf(first + frame)
                                  : StartOf(first + (frame - kFirstFrameOfMarks)) + abi::kMarksOffset;
}

std::uint32_t ScratchSlabs::Extent::CountMappings() const {
  std::uint32_t count = 0;
  Members below = 0;
  for (const Members members : mapped) {
    count += std::popcount(members & ~(members << 1 | std::exchange(below, members) >> (kFramesPerSlab - 1)));
  }
  return count;
}

ScratchSlabs::Members ScratchSlabs::MembersOf(BlockIndex group) const {
  const auto extent = extents_.find(group - PlaceOf(group));
  return extent == extents_.end() ? 0 : extent->second.mapped[PlaceOf(group) / kFramesPerSlab];
}

BlockIndex ScratchSlabs::LastGroup() const {
  const Extent& extent = extents_.rbegin()->second;
  std::uint32_t slab = kGroupsPerExtent - 1;
  while (extent.mapped[slab] == 0) --slab;
  return extent.first + slab * kFramesPerSlab;
}

bool ScratchSlabs::HasRoomFor(BlockIndex group) {
  const abi::Range part = sandbox_.scratch_for_slabs();
  if (part.empty() || !budget_.MayLendMore()) return false;
  if (file_.bytes().empty()) {
    Result<Mapping> file = Mapping::Aligned(sandbox_.scratch_file(), part.end, kSlabBytes);
    if (!file) return false;
    file_ = *std::move(file);
    free_offsets_.clear();
    for (std::uint64_t at = part.begin; at < part.end; at += kSlabsPerExtent * kSlabBytes) free_offsets_.insert(at);
  }
  return !free_offsets_.empty() || extents_.contains(group - PlaceOf(group));
}

void ScratchSlabs::MapContents(BlockIndex group, Members members) {
  const BlockIndex first = group - PlaceOf(group);
  if (!extents_.contains(first)) {
    extents_.emplace(first, Extent{.first = first, .offset = free_offsets_.extract(free_offsets_.begin()).value()});
  }
  Map(extents_.at(first), PlaceOf(group) / kFramesPerSlab, members);
}

void ScratchSlabs::MapMarks(BlockIndex group, Members members) {
  Extent& extent = extents_.at(group - PlaceOf(group));
  const std::uint32_t frame = kFirstFrameOfMarks + PlaceOf(group);
  const std::uint64_t in_two_slabs = std::uint64_t{members} << frame % kFramesPerSlab;
  Map(extent, frame / kFramesPerSlab, static_cast<Members>(in_two_slabs));
  Map(extent, frame / kFramesPerSlab + 1, in_two_slabs >> kFramesPerSlab);
}

Block& ScratchSlabs::ContentsOf(BlockIndex block) const {
  return *reinterpret_cast<Block*>(BytesAt(extents_.at(block - PlaceOf(block)), PlaceOf(block), kBlockBytes).data());
}

Block& ScratchSlabs::MarksOf(BlockIndex block) const { return (&ContentsOf(block))[kFirstFrameOfMarks]; }

void ScratchSlabs::Unmap(BlockIndex block) {
  const auto found = extents_.find(block - PlaceOf(block));
  Extent& extent = found->second;
  mappings_ -= extent.CountMappings();
  Unmap(extent, PlaceOf(block));
  Unmap(extent, kFirstFrameOfMarks + PlaceOf(block));
  const std::uint32_t left = extent.CountMappings();
  mappings_ += left;
  if (left > 0) return;
  for (std::uint32_t slab = 0; slab < kSlabsPerExtent; ++slab) {
    if (extent.is_made[slab]) Free(extent, slab);
  }
  free_offsets_.insert(extent.offset);
  extents_.erase(found);
  UnmapFileIfUnused();
}

void ScratchSlabs::ClearKept() {
  kept_.Clear(file_.bytes());
  UnmapFileIfUnused();
}

void ScratchSlabs::GiveKeptBack() {
  kept_.GiveAllBack();
  UnmapFileIfUnused();
}

void ScratchSlabs::UnmapFileIfUnused() {
  if (empty() && kept_bytes() == 0) file_ = {};
}

void ScratchSlabs::OnCleared(BlockIndex block, std::uint32_t frame) {
  Extent& extent = extents_.at(block - PlaceOf(block));
  const std::uint32_t slab = frame / kFramesPerSlab;
  extent.used[slab] &= ~(extent.mapped[slab] & Members{1} << frame % kFramesPerSlab);
}

MutableByteView ScratchSlabs::BytesAt(const Extent& extent, std::uint32_t frame, std::uint64_t size_bytes) const {
  return file_.bytes().subspan(extent.offset + frame * kBlockBytes, size_bytes);
}

void ScratchSlabs::Map(Extent& extent, std::uint32_t slab, Members members) {
  if (members == 0) return;
  const std::uint32_t first = slab * kFramesPerSlab;
  if (!extent.is_made[slab]) Make(extent, slab);
  if (extent.mapped[slab] == 0) ++mapped_slabs_;
  for (Members stale = members & extent.used[slab]; stale != 0; stale &= stale - 1) {
    std::ranges::fill(BytesAt(extent, first + std::countr_zero(stale), kBlockBytes), 0);
  }
  extent.used[slab] |= members;
  mappings_ -= extent.CountMappings();
  extent.mapped[slab] |= members;
  mappings_ += extent.CountMappings();

  // Only one that is mapped anew, in one piece, loses its table of small pages.
  if (extent.mapped[slab] == ~Members{0}) members = extent.mapped[slab];
  for (; members != 0; members &= members - 1) {
    const std::uint32_t frame = first + std::countr_zero(members);
    const Address address = extent.AddressOf(frame);
    sandbox_.MapScratch({address, address + kBlockBytes}, extent.offset + frame * kBlockBytes, /*populate=*/true);
  }
}

void ScratchSlabs::Unmap(Extent& extent, std::uint32_t frame) {
  const std::uint32_t slab = frame / kFramesPerSlab;
  const Members member = Members{1} << frame % kFramesPerSlab;
  if ((extent.mapped[slab] & member) == 0) return;
  const Address address = extent.AddressOf(frame);
  sandbox_.Unmap({address, address + kBlockBytes});
  extent.mapped[slab] &= ~member;
  if (extent.mapped[slab] != 0) return;
  --mapped_slabs_;
  Free(extent, slab);
}

void ScratchSlabs::Make(Extent& extent, std::uint32_t slab) {
  const std::uint64_t most_bytes = std::min(mapped_slabs_ * kSlabBytes / 4 * 5, bytes_ + budget_.limit_bytes() / 128);
  const std::uint32_t last = slab < kGroupsPerExtent ? kGroupsPerExtent : kSlabsPerExtent;
  std::uint32_t end = slab;
  do {
    extent.is_made.set(end);
    const std::optional<Members> stale = kept_.Take(extent.offset + end * kSlabBytes);
    Recharge(bytes_ + kSlabBytes);
    extent.used[end] = stale.value_or(0);
    if (stale) break;
    ++end;
  } while (end < last && !extent.is_made[end] && bytes_ < most_bytes && budget_.MayLendMore());
  if (end == slab) return;
  huge_pages_.TryFill(BytesAt(extent, slab * kFramesPerSlab, (end - slab) * kSlabBytes));
}

void ScratchSlabs::Free(Extent& extent, std::uint32_t slab) {
  extent.is_made.reset(slab);
  std::ignore = sandbox_.Flush();  // A mapping that is still queued would fill it again. An error will come again.
  Recharge(bytes_ - kSlabBytes);
  kept_.Add(extent.offset + slab * kSlabBytes, std::exchange(extent.used[slab], 0));
}

void ScratchSlabs::Recharge(std::uint64_t size_bytes) {
  // In this order, so that no other thread sees the pressure rise.
  const auto growth_bytes = static_cast<std::int64_t>(size_bytes - std::exchange(bytes_, size_bytes));
  if (growth_bytes > 0) budget_.AddLent(growth_bytes);
  charge_.Resize(size_bytes);
  if (growth_bytes < 0) budget_.AddLent(growth_bytes);
}

}  // namespace tine
