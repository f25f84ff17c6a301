// What a task has copied out of blocks that other tasks can see. If it then frees such a block, those bytes have moved.
// Another task's store to them would be lost, so the free writes them: see malloc.cc.
#pragma once

#include <array>
#include <cstdint>

#include "guest/heap/range_set.h"
#include "guest/heap/span.h"
#include "guest/private_memory.h"

namespace tine::guest {

// It has a bit for each kMinAlignment bytes, which no two blocks share. So it stays near 1% of what was copied from.
class CopiedBytes {
 public:
  void Add(Range bytes);
  // Forgets those of `block`, and returns them in order.
  PrivateVector<Range> Take(Range block);
  void Clear() { chunks_.clear(); }

 private:
  using Chunk = std::array<std::uint64_t, 48>;  // With its node, it fits in 512 bytes.
  static constexpr std::uint64_t kUnitsInChunk = 64 * std::tuple_size_v<Chunk>;

  PrivateMap<std::uint64_t, Chunk> chunks_;  // By number.
};

}  // namespace tine::guest
