#pragma once

#include <deque>
#include <optional>

#include "base/error.h"
#include "execute/task/read_ahead.h"

namespace tine {

// What a child leaves in the heap is an *island*: a few blocks between zeros, far from its siblings' but in their
// order. Its reader follows pointers, so it takes the blocks in any order. This says to fetch them together; and the
// next islands too, for a task that goes from one to the next, as a parent does that reads or frees its children's
// results.
class IslandScan {
 public:
  using Blocks = ReadAhead::Blocks;
  static constexpr std::uint32_t kMostBlocks = 64;
  static constexpr std::uint32_t kMostBlocksAtFirstMiss = 8;  // Of a larger one, a task may want only the beginning.

  class Memory {
   public:
    virtual Result<bool> IsInUse(BlockIndex block) = 0;
    // The first such, from this one on.
    virtual Result<std::optional<BlockIndex>> NextInUse(BlockIndex block) = 0;

   protected:
    ~Memory() = default;
  };

  explicit IslandScan(std::uint32_t most_blocks_ahead) : most_blocks_ahead_(most_blocks_ahead) {}

  // Returns the islands to ask for. `is_miss`: the task will have to wait for the block.
  Result<std::vector<Blocks>> OnFault(BlockIndex block, bool is_miss, Memory& memory);
  void Forget() { *this = IslandScan(most_blocks_ahead_); }

 private:
  Result<> LookAhead(Memory& memory, std::vector<Blocks>& wanted);

  std::uint32_t most_blocks_ahead_;
  Blocks missed_once_{};
  Blocks asked_{};             // Every island in here has been asked for.
  std::uint32_t visited_ = 0;  // How many of those the task has got to.
  std::deque<Blocks> ahead_;   // The rest.
  std::uint32_t blocks_ahead_ = 0;
};

}  // namespace tine
