#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "data/store/cache.h"
#include "data/workspace/snapshot.h"
#include "execute/sandbox/sandbox.h"

namespace tine {

// The blocks that a sandbox has mapped read-only, straight from its run's cache. See journal/reading.md.
//
// Memory bounds it. It can always have its share, and if tasks come back to what it had to let go, all that the node
// can pin. Beyond that, blocks only *pass*: they go again soon, so that the rest can stay. If the node runs
// short, it interrupts the task and takes everything back. Once its run has had to spill, it keeps only what tasks come
// back to: the rest would push as much again to the disk. See journal/spilling.md.
//
// So does the host's limit on mappings. Neighbouring frames share one. Once that is not enough, each *group* of blocks
// is gathered into one slab.
class ReadableBlocks {
 public:
  static constexpr std::uint32_t kGroupBlocks = kFramesPerSlab;
  using Members = std::uint32_t;  // A bit for each block of a group.

  struct Limits {
    std::uint64_t own_bytes = 0;
    std::uint32_t mappings = 0;  // It may pass this by a few groups' worth.
  };

  static BlockIndex GroupOf(BlockIndex block) { return block - std::to_underlying(block) % kGroupBlocks; }
  // The key of the Frame that shows a leaf. Empty for zeros.
  static Hash KeyOf(const Leaf& leaf) { return leaf.is_recipe ? RunCache::DerivedKey(leaf.key()) : leaf.ref.hash; }

  ReadableBlocks(Sandbox& sandbox, RunCache& cache, Limits limits);

  bool Contains(BlockIndex block) const;
  const Block* Find(BlockIndex block) const;
  // Of the aligned runs of `span_blocks` that have any and touch the range: their first blocks. A span is whole groups.
  std::vector<BlockIndex> ListSpans(std::uint32_t span_blocks, Range range = {0, abi::kMemoryLimit}) const;
  std::vector<BlockIndex> List() const;

  // Before the blocks that one fault adds. Returns how many there may be. None of those goes until the next call.
  std::uint32_t MakeRoom();
  // An empty Frame stands for zeros.
  void Add(BlockIndex block, Frame frame);

  // What else of its group is worth adding after a fault on a block.
  enum class Appetite : std::uint8_t {
    kNothing,
    kPinned,    // Frames that cost no memory, if there are many.
    kInMemory,  // Frames that cost no work.
    kZerosToo,
    kAll,  // Whatever is at hand. Blocks that are merged together lie together.
  };
  Appetite AppetiteAt(BlockIndex block) const;
  Result<> AddAround(BlockIndex group, RunCache::Slab frames, Members members);

  // Removes the blocks of a group that do not show `leaf_of(block)`. That is free if nothing has been added to it since
  // it was last given the same stamp: see Workspace::StampOf.
  using LeafFinder = std::function<Result<std::optional<Leaf>>(BlockIndex)>;
  Result<> Revalidate(BlockIndex group, const std::optional<Hash>& stamp, const LeafFinder& leaf_of);

  // Each of these may remove others too, since a hole takes one more mapping.
  void Remove(Range range);
  void Forget(BlockIndex block);  // It is about to be mapped in another way.
  void SetMostMappings(std::uint32_t count);
  void Clear();
  // For a task that may wait, and so cannot be interrupted. It keeps more than its share only if the node has plenty.
  void Park();

  std::uint64_t bytes() const { return blocks_ * kBlockBytes; }
  std::uint32_t mappings() const { return mappings_; }  // At most.
  bool is_least() const { return blocks_ <= kFewestBlocks; }
  bool is_beyond_own() const { return blocks_ > own_blocks_ + most_passing_; }
  // Whether the node has interrupted the sandbox to have it cleared.
  bool is_recalled() const { return is_recalled_; }
  // Whether tasks want more than the node can pin.
  bool is_overflowing() const { return came_back_ && !passing_.empty() && !HasRoom(); }

 private:
  static constexpr std::uint32_t kFewestBlocks = 16;

  struct Group {
    RunCache::Slab frames;
    Members members = 0;
    std::uint32_t mappings = 0;
    std::optional<Hash> stamp;
  };
  using Groups = std::map<BlockIndex, Group>;

  bool HasRoom() const;
  // Whether hardly any of the latest blocks had been here before.
  bool IsStreaming() const;
  void Map(Groups::iterator group, std::uint32_t member, Frame frame);
  void Unmap(Groups::iterator group, Members members);
  // The only way to change a group's members. It erases one that has none left.
  void SetMembers(Groups::iterator group, Members members);
  void Evict(Groups::iterator group, Members members);
  void EvictPassing(std::size_t kept);
  void LimitMappings();
  Groups::iterator TurnHand();

  Sandbox& sandbox_;
  RunCache& cache_;
  MemoryBudget& budget_;
  const std::uint32_t most_passing_;
  const std::uint32_t own_blocks_;  // Not counting those that pass.
  std::uint32_t most_mappings_;

  Groups groups_;
  std::uint32_t blocks_ = 0;
  std::uint32_t mappings_ = 0;
  ledger::Charge page_tables_{ledger::Tag::kNobody};

  std::deque<BlockIndex> passing_;  // Oldest first. Some may have gone already.
  bool adds_pass_ = false;          // Until the next MakeRoom.
  std::uint32_t passed_since_ageing_ = 0;
  std::atomic<bool> is_recalled_ = false;
  std::optional<MemoryBudget::Loan> loan_;  // While it is beyond its share.
  BlockIndex hand_{};
  std::set<BlockIndex> evicted_groups_;  // Those whose first block was evicted, as a sample.
  int sampled_ = 0;                      // Of such blocks, lately: how many were added,
  int returned_ = 0;                     // and how many of those had been evicted.
  int scatter_ = 0;
  bool came_back_ = false;  // Or surely will.
  bool ran_out_of_mappings_ = false;
};

}  // namespace tine
