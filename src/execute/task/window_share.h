#pragma once

#include <set>
#include <vector>

#include "base/memory/budget.h"
#include "data/workspace/range.h"

namespace tine {

// That a process may have: vm.max_map_count.
std::uint32_t MostMappings();

// How many blocks one half of a sandbox's window has room for, out of the node's budget, and which go when it is full.
class WindowShare {
 public:
  struct Bounds {
    std::uint32_t least = 0;  // It can always have these.
    std::uint32_t most = 0;
  };

  // `own_bytes` is its slot's share. For more than that, the node must have plenty.
  WindowShare(MemoryBudget& budget, std::uint64_t block_cost_bytes, Bounds bounds, std::uint64_t own_bytes);

  std::uint32_t size() const { return size_; }
  std::int64_t bytes() const { return size_ * block_cost_bytes_; }
  std::uint32_t own() const { return own_; }
  bool is_least() const { return size_ <= bounds_.least; }
  bool is_beyond_own() const { return size_ > own_; }
  // By one block. False if it may not.
  bool Grow(bool beyond_own);
  void Clear() { size_ = 0; }

  // An eighth of the blocks. It goes round the address space, so that long runs are unmapped at once.
  std::vector<BlockIndex> PickVictims(const std::set<BlockIndex>& blocks) {
    std::vector<BlockIndex> victims;
    for (auto at = blocks.lower_bound(hand_); 8 * victims.size() < std::min<std::size_t>(blocks.size(), own_); ++at) {
      if (at == blocks.end()) at = blocks.begin();
      victims.push_back(*at);
      hand_ = *at + 1;
    }
    return victims;
  }

 private:
  MemoryBudget& budget_;
  const std::int64_t block_cost_bytes_;
  const Bounds bounds_;
  const std::uint32_t own_;
  std::uint32_t size_ = 0;
  BlockIndex hand_{};
};

}  // namespace tine
