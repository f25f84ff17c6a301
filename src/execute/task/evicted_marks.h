#pragma once

#include <array>
#include <map>
#include <variant>

#include "base/checkpointed.h"
#include "data/workspace/mask.h"
#include "execute/task/attempt_blobs.h"
#include "execute/task/gap.h"

namespace tine {

// The marks of a block that has been stored to all over.
const Block& MarkedBlock();

// What an eviction would forget of a block's marks. No merge needs it. But a wild pointer can read marks, and must find
// the same bytes whether or not the block has left the window. See journal/wild-addresses.md.
class EvictedMarks {
 public:
  explicit EvictedMarks(AttemptBlobs& blobs) : blobs_(blobs) {}

  // For blocks whose OwnWrite has no masks.
  Result<> Keep(BlockIndex block, const Bitmap& stored);
  void KeepFull(Range blocks);
  bool Contains(BlockIndex block) const { return masks_.contains(block) || IsFull(block); }
  bool IsFull(BlockIndex block) const;
  void Narrow(Gap& gap) const;

  // The marks of whole lines of memory, from `address` on. It keeps those with a byte that only a wild store can leave.
  void KeepWildStores(Address address, ByteView marks);
  bool has_wild_stores() const { return !wild_lines_.empty(); }

  // Adds all that was kept of the block to `marks`, and forgets it.
  Result<> Restore(BlockIndex block, Block& marks);
  void Forget(Range blocks);
  void Clear() { Forget({0, abi::kMemoryLimit}); }

 private:
  using Line = std::array<std::uint8_t, 64>;

  void SaveRest(CheckpointWriter& writer) const;
  bool RestoreRest(CheckpointReader& reader);

  AttemptBlobs& blobs_;
  Intervals full_;
  std::map<BlockIndex, std::variant<Mask, Ref>> masks_;  // An intricate one is a blob, which can be spilled.
  std::map<Address, Line> wild_lines_;
  TINE_CHECKPOINTED((masks_, wild_lines_), (blobs_, full_))
};

}  // namespace tine
