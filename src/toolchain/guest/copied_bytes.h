// What a task, or a child that it joined, has copied out of blocks that other tasks can see. If it then frees such a
// block, those bytes have moved. Another task's store to them would be lost, so the free writes them: see malloc.cc.
#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/heap/span.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Exact to the byte, since a store beside the copied bytes must not conflict.
class CopiedBytes {
 public:
  void Add(Range bytes);
  // Forgets those of `block`, and gives each run of them to `visit`.
  void Take(Range block, const std::function<void(Range)>& visit);
  void Clear();

 private:
  using Chunk = std::array<std::uint64_t, 48>;  // A bit for each byte. With its node, it fits in 512 bytes.
  static constexpr std::uint64_t kChunkBytes = 64 * std::tuple_size_v<Chunk>;

  RangeSet long_runs_{PrivateMemory()};      // Each is as long as a chunk, or what is left of such a run.
  PrivateMap<std::uint64_t, Chunk> chunks_;  // The rest, by number.
};

}  // namespace tine::guest
