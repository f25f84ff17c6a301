#pragma once

#include <algorithm>
#include <vector>

#include "data/workspace/range.h"

namespace tine {

// How much a task has merged from its children. From rules 15, a task that has merged little makes all of its result
// itself, and so that is the same whether they ran inline or not. No digest depends on the limits.
class MergedSize {
 public:
  void Add(BlockIndex block, std::uint64_t size_bytes) {
    bytes_ += size_bytes;
    if (is_little() && std::ranges::count(blocks_, block) == 0) blocks_.push_back(block);
  }
  bool is_nothing() const { return bytes_ == 0; }
  bool is_little() const { return bytes_ <= kMostBytes && blocks_.size() <= kMostBlocks; }

 private:
  static constexpr std::uint64_t kMostBytes = 256 << 10;
  static constexpr std::size_t kMostBlocks = 64;

  std::uint64_t bytes_ = 0;
  std::vector<BlockIndex> blocks_;
};

}  // namespace tine
