#pragma once

#include <memory>
#include <vector>

#include "execute/task/pager.h"

namespace tine {

// A sandbox's writable blocks while tasks take turns in them. It finds what was written since its last look, and lets
// each task reach just what it could in a sandbox of its own. The slots' baselines stay as they were when it began.
class InlineWindow {
 public:
  // Where a task's accesses do not fault.
  struct Reach {
    std::size_t depth = 0;
    RangeSet closed;  // Whole units of unused heap.
  };

  // One slot.
  class Mirror {
   public:
    Mirror(BlockIndex block, WritableBlock& slot) : block_(block), slot_(slot) {}

    BlockIndex block() const { return block_; }
    const Block& contents() const { return slot_.contents(); }
    // Replaces a line, which no look then finds.
    void Put(std::uint32_t offset, const std::uint8_t* bytes);

    // For the log: how many of its lines are here, and a number for each line, which is 0 when it is not in use.
    std::uint32_t logged = 0;
    std::array<std::uint16_t, Bitmap::kWords> tags{};

   private:
    friend InlineWindow;
    Pages open() const { return slot_.open_pages().all(); }
    // A bit for each line of an open page that may have been written since the last look.
    std::uint64_t SuspectLinesOf(int page) const;
    void FillInTwin(Pages pages);

    const BlockIndex block_;
    WritableBlock& slot_;
    Pages touched_ = 0;           // Those that may differ from the baseline.
    Pages blank_ = 0;             // Their twins are zeros, and have not been filled in.
    Pages shown_ = kAllPages;     // The others cannot even be read.
    bool is_foreign_ = false;     // The first task cannot reach it.
    bool is_hidden_ = false;      // Nor can the present one.
    bool is_fresh_heap_ = false;  // Only one task's subtree is likely to use it.
    std::uint32_t openings_ = 0;  // Since the last look.
    std::array<std::uint16_t, kBlockBytes / kPageBytes> looks_left_{};  // Until an idle page is closed.
    alignas(64) Block twin_;                                            // Of the open pages, as of the last look.
  };

  // Nothing, unless the pager protects only unused heap.
  static std::optional<Reach> ReachOf(const Pager& pager, std::size_t depth);

  // The pager has just been sealed, and `first` is its task's reach.
  InlineWindow(Pager& pager, Sandbox& sandbox, const AddressMap& map, Reach first)
      : pager_(pager), sandbox_(sandbox), map_(map), first_(std::move(first)) {}
  Result<> Begin();

  // It must stay valid until the next call.
  void SetReach(const Reach& reach);
  // These are false if the task may not make that access, or there is no room.
  Result<bool> Fault(Address address, bool write);
  // After it, GuestMemory can make the access without a fault.
  Result<bool> Prepare(abi::Buffer bytes, bool write);
  // For a block of the workspace, whoever may reach it. Null if there is no room.
  Result<Mirror*> MirrorOf(BlockIndex block, Pager::Need need = Pager::Need::kSlot);

  // Calls `visit(mirror, lines, before)` for each block that has been written since the last look, with the lines as
  // they are, and a block that has them as they were. It clears the marks.
  // With `wanted`, pages that have none of that are put back as they were instead, and their lines are left out.
  void Look(const RangeSet* wanted,
            const std::function<void(Mirror&, std::span<const WrittenLine>, const Block&)>& visit);

  // The pager gets its slots back by one of these. The first puts them back as they were. For the second, which must
  // follow a look, what they hold is the first task's own doing, and Mark has said where it stored.
  Result<> Undo();
  void Keep();
  void Mark(Mirror& mirror, std::uint32_t offset, std::uint64_t stored);

 private:
  bool Reaches(const Reach& reach, BlockIndex block) const;
  Mirror* Find(BlockIndex block);
  Mirror& Add(BlockIndex block, WritableBlock& slot);
  void RemoveOneSpare();
  Pages FindWrites(Mirror& mirror, Pages wanted);
  void CloseIdlePages(Mirror& mirror, Pages written);
  void Open(Mirror& mirror, Pages pages);
  void Hide(Mirror& mirror);
  void Show(Mirror& mirror, Pages pages);
  void Release(Mirror& mirror);

  Pager& pager_;
  Sandbox& sandbox_;
  const AddressMap& map_;
  const Reach first_;
  const Reach* reach_ = &first_;
  std::vector<BlockIndex> blocks_;  // Of the mirrors, in their order.
  std::vector<std::unique_ptr<Mirror>> mirrors_;
  std::vector<WrittenLine> lines_;  // Scratch space.
};

}  // namespace tine
