#pragma once

#include <array>
#include <bitset>
#include <map>
#include <set>

#include "base/memory/budget.h"
#include "data/store/frame_sizes.h"
#include "data/store/huge_pages.h"
#include "data/workspace/range.h"
#include "execute/sandbox/sandbox.h"
#include "execute/task/kept_slabs.h"

namespace tine {

// The part of a sandbox's scratch file that holds a task's large, densely written state. Blocks lie there as they do in
// the address space. So an aligned group of them is one huge page, and any number of neighbours take few mappings.
// Their marks take memory only once they are mapped, which is asked for apart. See journal/large-state.md.
class ScratchSlabs {
 public:
  using Members = std::uint32_t;  // A bit for each block of a group.

  // For Sandbox::Start.
  static std::uint64_t FileBytes(const MemoryBudget& budget);

  ScratchSlabs(Sandbox& sandbox, MemoryBudget& budget, Spares& spares)
      : sandbox_(sandbox), budget_(budget), kept_(sandbox.scratch_file(), budget, spares) {}
  ScratchSlabs(const ScratchSlabs&) = delete;
  ~ScratchSlabs() { Recharge(0); }

  bool empty() const { return extents_.empty(); }
  std::uint64_t bytes() const { return bytes_; }
  std::uint64_t kept_bytes() const { return kept_.bytes(); }
  std::uint32_t mappings() const { return mappings_; }
  // Those of the group that begins there.
  Members MembersOf(BlockIndex group) const;
  // The highest that has any.
  BlockIndex LastGroup() const;

  // Whether the file has a place for the group, and the node the memory.
  bool HasRoomFor(BlockIndex group);
  // Each maps zeros, for blocks that do not have that yet. The first needs room, and the second needs the first.
  void MapContents(BlockIndex group, Members members);
  void MapMarks(BlockIndex group, Members members);
  Block& ContentsOf(BlockIndex block) const;
  Block& MarksOf(BlockIndex block) const;
  // Both. With the last of its blocks, a slab's memory is no longer charged, and is only kept.
  void Unmap(BlockIndex block);
  // Before that, these spare clearing them again.
  void OnContentsCleared(BlockIndex block) { OnCleared(block, PlaceOf(block)); }
  void OnMarksCleared(BlockIndex block) { OnCleared(block, kFirstFrameOfMarks + PlaceOf(block)); }

  // Before a task's first instruction. See KeptSlabs::Clear.
  void ClearKept();
  void GiveKeptBack();

 private:
  static constexpr std::uint32_t kGroupsPerExtent = 32;
  static constexpr std::uint32_t kBlocksPerExtent = kGroupsPerExtent * kFramesPerSlab;
  // Marks are not a whole number of slabs away from their blocks, and a huge page must be aligned in file and sandbox.
  static constexpr std::uint32_t kFirstFrameOfMarks = kBlocksPerExtent + abi::kMarksOffset % kSlabBytes / kBlockBytes;
  static constexpr std::uint32_t kSlabsPerExtent = 2 * kGroupsPerExtent + 1;

  // A stretch of the file for an aligned stretch of addresses: its contents, and then its marks.
  struct Extent {
    BlockIndex first{};
    std::uint64_t offset = 0;
    std::array<Members, kSlabsPerExtent> mapped{};
    std::array<Members, kSlabsPerExtent> used{};  // Since the slab was made.
    std::bitset<kSlabsPerExtent> is_made;

    Address AddressOf(std::uint32_t frame) const;
    std::uint32_t CountMappings() const;
  };

  static std::uint32_t PlaceOf(BlockIndex block) { return std::to_underlying(block) % kBlocksPerExtent; }
  MutableByteView BytesAt(const Extent& extent, std::uint32_t frame, std::uint64_t size_bytes) const;
  void Map(Extent& extent, std::uint32_t slab, Members members);
  void OnCleared(BlockIndex block, std::uint32_t frame);
  void UnmapFileIfUnused();
  void Unmap(Extent& extent, std::uint32_t frame);
  // Gives memory to that slab, and perhaps to the next few.
  void Make(Extent& extent, std::uint32_t slab);
  void Free(Extent& extent, std::uint32_t slab);
  void Recharge(std::uint64_t size_bytes);

  Sandbox& sandbox_;
  MemoryBudget& budget_;
  HugePages huge_pages_;
  Mapping file_;                          // Only while it is needed, since it takes many addresses.
  std::set<std::uint64_t> free_offsets_;  // For extents. Siblings take them in the same order.
  std::map<BlockIndex, Extent> extents_;  // By first block. None is empty.
  std::uint64_t bytes_ = 0;
  std::uint64_t mapped_slabs_ = 0;
  std::uint32_t mappings_ = 0;
  ledger::Charge charge_{ledger::Tag::kNobody};
  KeptSlabs kept_;
};

}  // namespace tine
