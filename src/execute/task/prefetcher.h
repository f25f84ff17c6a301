#pragma once

#include "data/workspace/workspace.h"
#include "execute/task/address_map.h"
#include "execute/task/attempt_blobs.h"
#include "execute/task/gather_scan.h"
#include "execute/task/loop_ends.h"
#include "execute/task/read_around.h"

namespace tine {

// Sees a task's faults, and asks other nodes for the blobs that it is likely to want next. These are only hints.
// ReadAhead, GatherScan and ReadAround each know one way of going through memory. See journal/read-ahead.md.
class Prefetcher final : private Pieces::Memory {
 public:
  // What the Pager knows.
  class Window {
   public:
    virtual bool IsMapped(BlockIndex block) = 0;
    // Nothing, if no one blob or recipe has the block as it is now.
    virtual Result<std::optional<Leaf>> SourceOf(BlockIndex block) = 0;

   protected:
    ~Window() = default;
  };

  Prefetcher(Window& window, AttemptBlobs& blobs, const AddressMap& map, LoopEnds& loop_ends,
             std::uint64_t window_bytes, std::uint64_t node_bytes);

  // For each task. `workspace` must stay valid until the next call.
  void Begin(const Workspace& workspace, std::size_t depth);
  // What was asked for may no longer be what the blocks hold.
  void Forget();
  // Before the block is mapped. The task has the `run` blocks just below it. No touch, if it is the node that reads.
  Result<> OnFault(BlockIndex block, std::uint32_t run, const std::optional<Touch>& touch);

 private:
  using Blocks = ReadAhead::Blocks;

  Result<> FollowScanUp(BlockIndex block, std::uint32_t run, std::optional<BlockIndex> last);
  Result<> FollowOtherWays(BlockIndex block, std::uint32_t run, std::optional<BlockIndex> last, bool is_miss);
  // Adds to `wanted_` what these are made of.
  Result<> Want(Blocks blocks);
  Result<> Want(BlockIndex block);
  Result<> WantAwaitedRecipes();
  void AskForWanted();

  Result<Use> UseOf(BlockIndex block) override;
  Result<std::optional<BlockIndex>> NextInUse(BlockIndex block) override;

  Window& window_;
  AttemptBlobs& blobs_;
  const AddressMap& map_;
  const std::uint32_t most_blocks_for_root_;
  LoopWatch loops_;
  ReadAhead up_;
  ReadAhead down_;  // It sees the blocks in a mirror.
  GatherScan gathering_;
  ReadAround around_;

  const Workspace* workspace_ = nullptr;
  std::size_t depth_ = 0;
  bool has_peers_ = false;
  std::vector<Ref> wanted_;
  std::deque<BlockIndex> awaiting_recipes_;  // Their ingredients can be asked for once those are here.
};

}  // namespace tine
