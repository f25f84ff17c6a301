// A snapshot is an immutable, sparse tree of blobs over a task's blocks, under a head that lists the few blocks that
// have changed since the tree was made. It is named by the Ref of its head. A Ref with no hash is the snapshot in which
// all is zero. Two snapshots share every subtree in which they do not differ.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>

#include "data/workspace/edit.h"
#include "data/workspace/section.h"
#include "data/workspace/stretches.h"

namespace tine {

// A block of an Overlay, which is the recipe for a section.
struct Overlaid {
  std::uint8_t position = 0;  // In the section.
  std::uint8_t weight = 0;    // What it costs to merge with the overlays below it, in blocks' worth of patches.
  TINE_FIELDS(position, weight)
  bool Valid() const { return position < kSectionBlocks; }
  bool operator==(const Overlaid&) const = default;
};

// What a snapshot holds for one block.
struct Leaf {
  Ref ref;                           // With no hash: zeros.
  bool is_recipe = false;            // Otherwise the blob is the block itself.
  std::optional<Overlaid> overlaid;  // If it is an overlay.
  TINE_FIELDS(ref, is_recipe, overlaid)
  bool operator==(const Leaf&) const = default;

  bool is_zero() const { return ref.hash.empty(); }
  // Differs between leaves that differ in more than their origin.
  Hash key() const { return overlaid ? KeyInOverlay(ref.hash, overlaid->position) : ref.hash; }
  static Hash KeyInOverlay(const Hash& overlay, std::uint32_t position) {
    return HashValues("overlaid", overlay, position);
  }
};

// Most forks change the same few blocks, and so make no tree. A small program never has one.
struct SnapshotHead {
  Ref tree;
  std::map<BlockIndex, Leaf> recent;  // They hide what the tree has for those blocks.
  TINE_FIELDS(tree, recent)
};

// A blob of a snapshot's *index*, which is all that a reader needs in order to know which data to ask for.
struct IndexPart {
  static constexpr int kHead = 5;
  static constexpr int kRecipe = -1;

  Hash hash;
  int level = kHead;  // Between those two, that of a node.

  // The parts that it names, given its bytes.
  Result<std::vector<IndexPart>> Below(ByteView bytes) const;
};

// Reads and writes snapshots, remembering a bounded number of their nodes. Not thread-safe.
class SnapshotTrees {
 public:
  static constexpr std::uint32_t kBlocksPerSecondLevelNode = 64 * 64;

  explicit SnapshotTrees(TaskBlobs& blobs) : blobs_(blobs) {}

  Result<Leaf> Find(const Ref& snapshot, BlockIndex block);
  Result<std::shared_ptr<const SnapshotHead>> HeadOf(const Ref& snapshot) { return heads_.Load(snapshot); }
  // What a tree's node at that level has on the way to a block. The lowest nodes are at level 0.
  Result<Leaf> BranchAt(const Ref& tree, BlockIndex block, int last_level);
  // The hash of the lowest node, which has the leaves of all these blocks; unless the head hides some.
  Result<std::optional<Hash>> NodeOf(const Ref& snapshot, BlockIndex begin, BlockIndex end);
  // So that Find will not have to wait for another node in these blocks.
  Result<> PrefetchNodes(const Ref& snapshot, BlockIndex begin, BlockIndex end);
  // The first block from this one on that the head or the tree has a leaf for. The head's may be of zeros.
  Result<std::optional<BlockIndex>> Next(const Ref& snapshot, BlockIndex block);
  // The blocks of `range` that are not zero, in order.
  Result<std::vector<BlockIndex>> List(const Ref& snapshot, Range range);
  // A new snapshot, at a cost that depends only on the changes. They hide the stretches, of which there may be
  // some only if the two have over 32 blocks between them.
  Result<Ref> Update(const Ref& snapshot, const std::map<BlockIndex, Leaf>& changes,
                     const StretchTable& stretches = {});

  // Calls `visit` for each node of `before` that `after` does not have in the same place. And likewise for each block,
  // with the leaves that each has for it, hidden or not.
  using Replacement = std::function<Result<>(std::span<const Leaf> were, std::span<const Leaf> are)>;
  Result<> Compare(const Ref& before, const Ref& after, const Replacement& visit);

  TaskBlobs& blobs() const { return blobs_; }

  // Calls `visit` for each node of a snapshot and each leaf, hidden ones too, parents first. It leaves out what is
  // below a node for which that returns false.
  using Visitor = std::function<Result<bool>(const Leaf& leaf, bool is_node)>;
  static Result<> Walk(BlobSource& source, const Ref& snapshot, const Visitor& visit);

 private:
  friend IndexPart;
  class Builder;

  struct Node {
    using Branch = std::pair<std::uint8_t, Leaf>;  // Above the lowest level, a Leaf's Ref is a node.

    std::vector<Branch> branches;  // In order.
    TINE_FIELDS(branches)
    bool Valid() const;
    // Null if it is zero.
    const Branch* Find(std::uint8_t branch) const;
    Leaf At(std::uint8_t branch) const { return Find(branch) != nullptr ? Find(branch)->second : Leaf(); }
  };

  // Blobs of one kind, of which the latest are kept decoded. A Ref with no hash gives the empty one.
  template <class T>
  class Decoded {
   public:
    Decoded(TaskBlobs& blobs, std::size_t most_kept) : blobs_(blobs), most_kept_(most_kept) {}
    Result<std::shared_ptr<const T>> Load(const Ref& ref);
    Result<Ref> Make(T value);
    bool IsKept(const Ref& ref) const { return kept_.contains(ref.hash); }

   private:
    std::shared_ptr<const T> Keep(const Hash& hash, T value);

    TaskBlobs& blobs_;
    std::size_t most_kept_;
    std::unordered_map<Hash, std::shared_ptr<const T>> kept_;
  };

  // The node at that level on the way to a block.
  Result<std::shared_ptr<const Node>> NodeAt(const Ref& tree, BlockIndex block, int level);
  // If it has to be fetched, some of its siblings are asked for with it.
  Result<std::shared_ptr<const Node>> LoadBelow(const Node& node, const Node::Branch& branch);
  Result<std::optional<BlockIndex>> NextUnder(const Node& node, int level, BlockIndex first, BlockIndex block);
  Result<> ListUnder(const Ref& ref, int level, BlockIndex first, Range range, std::vector<BlockIndex>& blocks);
  // Calls `visit(level, first_block, was, is)` for the nodes and blocks under `before` that differ from those under
  // `after`. A block is at level -1.
  Result<> CompareUnder(const Leaf& before, const Leaf& after, int level, BlockIndex first, const auto& visit);
  static Result<> WalkUnder(BlobSource& source, const Leaf& leaf, int level, const Visitor& visit);
  Result<Ref> AddToTree(const Ref& tree, const std::map<BlockIndex, Leaf>& changes, const StretchTable& stretches);

  TaskBlobs& blobs_;
  Decoded<SnapshotHead> heads_{blobs_, 4};
  Decoded<Node> nodes_{blobs_, 512};
  // Where Find last looked, since it is mostly asked for neighbours.
  struct {
    Hash snapshot;
    std::shared_ptr<const SnapshotHead> head;
    BlockIndex first{};
    std::shared_ptr<const Node> node;
  } last_;
};

}  // namespace tine
