#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <deque>
#include <vector>

#include "execute/task/pieces.h"

namespace tine {

// Follows a task that *gathers*: it reads something from each of many Pieces, as a parent does that goes through its
// children's results, or a reader in a shuffle. Each piece would cost a few round trips in a row. But pieces of one
// size tend to be read in the same *columns*, which are fractions of their length. So this says to fetch those columns
// of the pieces that are still to come. See journal/shuffles.md.
class GatherScan {
 public:
  using Blocks = ReadAhead::Blocks;
  static constexpr std::uint32_t kMostBlocksAtFirstMiss = 8;  // Of a larger piece, a task may want only a part.

  struct Fault {
    BlockIndex block{};
    bool is_miss = false;  // The task will have to wait for it.
    bool is_lone = false;  // It has neither neighbour.
  };

  // More than `most_blocks_kept` would not stay in the cache.
  GatherScan(Pieces::Memory& memory, std::uint32_t most_blocks_ahead, std::uint64_t most_blocks_kept)
      : pieces_(memory), most_blocks_ahead_(most_blocks_ahead), most_blocks_kept_(most_blocks_kept) {}

  void BeginTask(std::uint32_t siblings_here);
  // Returns what to ask for.
  Result<std::vector<Blocks>> OnFault(const Fault& fault);
  // Whether the last fault was one of a task that is going from each piece to the next.
  bool is_in_order() const { return is_in_order_; }
  // The snapshot has changed.
  void Forget();

 private:
  using Columns = std::bitset<256>;
  // Of pieces whose sizes have the same number of bits.
  struct Habit {
    Columns missed;
    Columns missed_again;
  };
  struct Asked {
    Blocks piece;
    Columns columns;
    std::uint32_t blocks = 1;  // Going through a piece costs something, even if none of it is wanted.
  };
  // Pieces that have been visited in a row, and those beyond them.
  struct Walk {
    Blocks last;
    bool upwards = true;
    std::uint32_t visited = 1;
    std::uint32_t misses_in_last = 0;
    std::deque<Asked> ahead;
    std::uint32_t blocks_ahead = 0;

    Blocks furthest() const { return ahead.empty() ? last : ahead.back().piece; }
  };

  Result<std::optional<Blocks>> PieceOf(const Fault& fault);
  // Puts first the walk that has now come to that piece, which may be a new one.
  Result<> Visit(Blocks piece);
  Result<bool> StepTo(Walk& walk, Blocks piece);
  // Returns whether more columns are wanted now.
  bool NoteMiss(Walk& walk, BlockIndex block);
  Result<> LookAhead(Walk& walk);
  Result<> LookAround(Blocks piece);
  // For those of its columns that are wanted, and have not been asked for. Returns how many blocks that is.
  std::uint32_t Ask(Asked& asked);
  Columns WantedOf(Blocks piece) const;

  Pieces pieces_;
  const std::uint32_t most_blocks_ahead_;
  const std::uint64_t most_blocks_kept_;
  std::uint32_t siblings_here_ = 1;
  std::vector<Blocks> wanted_;
  bool is_in_order_ = false;

  // Of this task.
  std::array<Habit, std::bit_width(Pieces::kMostBlocks) + 1> habits_;
  std::vector<Walk> walks_;  // The latest first.
  std::set<BlockIndex> missed_islands_;
  std::uint32_t lone_misses_ = 0;
  BlockIndex last_lone_miss_{};
};

}  // namespace tine
