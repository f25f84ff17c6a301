#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/error.h"
#include "execute/task/read_ahead.h"

namespace tine {

// Divides memory into *pieces*, each of which is what one child left there. In the heap that is an *island*: a few
// blocks between zeros, far from its siblings'. In an array it ends where the next maker's blocks begin.
class Pieces {
 public:
  using Blocks = ReadAhead::Blocks;
  static constexpr std::uint32_t kMostBlocks = 2048;
  static constexpr std::uint32_t kMostBlocksOfSmallIsland = 64;

  class Memory {
   public:
    struct Use {
      bool is_in_use = false;
      std::optional<std::size_t> maker;  // Nothing, if it had several, or is an ancestor's.
    };
    virtual Result<Use> UseOf(BlockIndex block) = 0;
    // The first that is in use, from this one on.
    virtual Result<std::optional<BlockIndex>> NextInUse(BlockIndex block) = 0;

   protected:
    ~Memory() = default;
  };

  explicit Pieces(Memory& memory) : memory_(memory) {}

  // If it has been found before. This one reads nothing.
  std::optional<Blocks> Known(BlockIndex block) const;
  // Nothing, if the block is in none, or in one of over kMostBlocks.
  Result<std::optional<Blocks>> Around(BlockIndex block);
  // The same, if it is a small island. For a block of an array, that fetches nothing.
  Result<std::optional<Blocks>> IslandAround(BlockIndex block);
  // The next one above, or below.
  Result<std::optional<Blocks>> Beside(Blocks piece, bool upwards);
  // The snapshot has changed.
  void Forget();

 private:
  Result<std::optional<Blocks>> Find(BlockIndex block, std::uint32_t most_blocks);
  Result<std::optional<BlockIndex>> LastInUseBelow(BlockIndex block);

  Memory& memory_;
  std::map<BlockIndex, BlockIndex> begins_;  // By each one's end.
  std::set<std::uint32_t> unbroken_;         // Stretches of kMostBlocks in which none was found.
};

}  // namespace tine
