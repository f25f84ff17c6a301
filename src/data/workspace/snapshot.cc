#include "data/workspace/snapshot.h"

#include <algorithm>

#include "base/check.h"

namespace tine {
namespace {

constexpr int kBitsPerLevel = 6;
constexpr int kTopLevel = 4;
static_assert(kBlockBytes << (kBitsPerLevel * (kTopLevel + 1)) == abi::kMemoryLimit);
static_assert(SnapshotTrees::kBlocksPerSecondLevelNode == 1 << (2 * kBitsPerLevel));

static_assert(IndexPart::kHead == kTopLevel + 1);

constexpr std::size_t kMostRecentBlocks = 32;
// At a miss. So a reader of all of a node's branches waits about four times, and none fetches over thrice what it has.
constexpr std::size_t kSiblingsAskedForEachAtHand = 2;

std::uint8_t BranchOf(BlockIndex block, int level) {
  return std::to_underlying(block) >> (kBitsPerLevel * level) & ((1 << kBitsPerLevel) - 1);
}

}  // namespace

bool SnapshotTrees::Node::Valid() const {
  return std::ranges::adjacent_find(branches, std::greater_equal(), &Branch::first) == branches.end() &&
         (branches.empty() || branches.back().first < 1 << kBitsPerLevel);
}

const SnapshotTrees::Node::Branch* SnapshotTrees::Node::Find(std::uint8_t branch) const {
  const auto found = std::ranges::lower_bound(branches, branch, {}, &Branch::first);
  return found != branches.end() && found->first == branch ? &*found : nullptr;
}

Result<std::vector<IndexPart>> IndexPart::Below(ByteView bytes) const {
  std::vector<IndexPart> parts;
  const auto add = [&](const Leaf& leaf, int its_level) {
    const bool is_part = !leaf.is_zero() && (its_level != kRecipe || leaf.is_recipe);
    // The blocks of an overlay are neighbours.
    if (is_part && (parts.empty() || parts.back().hash != leaf.ref.hash)) parts.push_back({leaf.ref.hash, its_level});
  };
  if (level == kHead) {
    const auto head = TRY(Decode<SnapshotHead>(bytes, "snapshot"));
    add({head.tree}, kTopLevel);
    for (const auto& [block, leaf] : head.recent) add(leaf, kRecipe);
  } else if (level != kRecipe) {
    const auto node = TRY(Decode<SnapshotTrees::Node>(bytes, "snapshot"));
    for (const auto& [branch, leaf] : node.branches) add(leaf, level - 1);
  }
  return parts;
}

// Makes a tree from another and its changes, which come in order of their blocks. Only the nodes on the way to the
// latest are held.
class SnapshotTrees::Builder {
 public:
  Builder(Decoded<Node>& nodes, Ref tree) : nodes_(nodes), tree_(std::move(tree)) {}

  Result<> Change(BlockIndex block, Leaf leaf) {
    const auto shares_node = [&](int level) {
      return (std::to_underlying(block) ^ std::to_underlying(last_)) >> (kBitsPerLevel * (level + 1)) == 0;
    };
    while (lowest_ < kTopLevel && !shares_node(lowest_)) TRY(Close());
    last_ = block;
    for (; lowest_ > 0; --lowest_) {
      const Ref old = lowest_ > kTopLevel ? tree_ : open_[lowest_].old->At(BranchOf(block, lowest_)).ref;
      open_[lowest_ - 1] = {.old = TRY(nodes_.Load(old))};
    }
    Set(0, std::move(leaf));
    return {};
  }

  Result<Ref> Finish() && {
    while (lowest_ <= kTopLevel) TRY(Close());
    return std::move(tree_);
  }

 private:
  struct Open {
    std::shared_ptr<const Node> old;
    std::size_t passed = 0;  // So many of its branches have been copied or replaced.
    Node fresh;

    void CopyBelow(unsigned branch) {
      for (; passed < old->branches.size() && old->branches[passed].first < branch; ++passed) {
        fresh.branches.push_back(old->branches[passed]);
      }
    }
  };

  void Set(int level, Leaf leaf) {
    Open& open = open_[level];
    const std::uint8_t branch = BranchOf(last_, level);
    open.CopyBelow(branch);
    if (open.old->Find(branch) != nullptr) ++open.passed;
    if (!leaf.is_zero()) open.fresh.branches.emplace_back(branch, std::move(leaf));
  }

  Result<> Close() {
    Open& open = open_[lowest_++];
    open.CopyBelow(1U << kBitsPerLevel);
    Ref made = open.fresh.branches.empty() ? Ref() : TRY(nodes_.Make(std::move(open.fresh)));
    lowest_ > kTopLevel ? void(tree_ = std::move(made)) : Set(lowest_, {std::move(made)});
    return {};
  }

  Decoded<Node>& nodes_;
  Ref tree_;
  std::array<Open, kTopLevel + 1> open_;  // By level, from `lowest_` up.
  int lowest_ = kTopLevel + 1;
  BlockIndex last_{};
};

template <class T>
Result<std::shared_ptr<const T>> SnapshotTrees::Decoded<T>::Load(const Ref& ref) {
  if (ref.hash.empty()) return std::make_shared<const T>();
  if (const auto found = kept_.find(ref.hash); found != kept_.end()) return found->second;
  const Blob blob = TRY(blobs_.Get(ref));
  return Keep(ref.hash, TRY(Decode<T>(blob.bytes(), "snapshot")));
}

template <class T>
Result<Ref> SnapshotTrees::Decoded<T>::Make(T value) {
  Ref made = TRY(blobs_.Make(Encode(value)));
  Keep(made.hash, std::move(value));
  return made;
}

template <class T>
std::shared_ptr<const T> SnapshotTrees::Decoded<T>::Keep(const Hash& hash, T value) {
  if (kept_.size() >= most_kept_) kept_.clear();
  return kept_[hash] = std::make_shared<const T>(std::move(value));
}

Result<Leaf> SnapshotTrees::Find(const Ref& snapshot, BlockIndex block) {
  if (!last_.head || last_.snapshot != snapshot.hash) last_ = {snapshot.hash, TRY(heads_.Load(snapshot))};
  if (const auto recent = last_.head->recent.find(block); recent != last_.head->recent.end()) return recent->second;
  if (const BlockIndex first = block - BranchOf(block, 0); !last_.node || last_.first != first) {
    last_.node = TRY(NodeAt(last_.head->tree, block, 0));
    last_.first = first;
  }
  return last_.node->At(BranchOf(block, 0));
}

Result<std::optional<Hash>> SnapshotTrees::NodeOf(const Ref& snapshot, BlockIndex begin, BlockIndex end) {
  CHECK(std::to_underlying(begin) >> kBitsPerLevel == std::to_underlying(end - 1) >> kBitsPerLevel);
  const auto head = TRY(heads_.Load(snapshot));
  if (head->recent.lower_bound(begin) != head->recent.lower_bound(end)) return std::nullopt;
  return TRY(BranchAt(head->tree, begin, 1)).ref.hash;
}

Result<> SnapshotTrees::PrefetchNodes(const Ref& snapshot, BlockIndex begin, BlockIndex end) {
  const Ref tree = TRY(heads_.Load(snapshot))->tree;
  std::vector<Ref> nodes;
  for (BlockIndex block = begin; block < end; block = block + (1U << kBitsPerLevel)) {
    if (const Leaf node = TRY(BranchAt(tree, block, 1)); !node.is_zero()) nodes.push_back(node.ref);
  }
  blobs_.Prefetch(nodes);
  return {};
}

Result<Leaf> SnapshotTrees::BranchAt(const Ref& tree, BlockIndex block, int last_level) {
  if (tree.hash.empty()) return Leaf();
  return TRY(NodeAt(tree, block, last_level))->At(BranchOf(block, last_level));
}

Result<std::shared_ptr<const SnapshotTrees::Node>> SnapshotTrees::NodeAt(const Ref& tree, BlockIndex block, int level) {
  std::shared_ptr<const Node> node = TRY(nodes_.Load(tree));
  for (int above = kTopLevel; above > level; --above) {
    const Node::Branch* branch = node->Find(BranchOf(block, above));
    if (branch == nullptr) return nodes_.Load({});
    node = TRY(LoadBelow(*node, *branch));
  }
  return node;
}

Result<std::shared_ptr<const SnapshotTrees::Node>> SnapshotTrees::LoadBelow(const Node& node,
                                                                            const Node::Branch& branch) {
  const Ref& ref = branch.second.ref;
  if (!nodes_.IsKept(ref) && !blobs_.IsAtHand(ref)) {
    const std::size_t count = node.branches.size();
    std::vector<Ref> missing = {ref};
    for (std::size_t i = 1; i < count; ++i) {
      const Ref& sibling = node.branches[(&branch - node.branches.data() + i) % count].second.ref;
      if (!blobs_.IsAtHand(sibling)) missing.push_back(sibling);
    }
    missing.resize(std::min(missing.size(), 1 + kSiblingsAskedForEachAtHand * (count - missing.size())));
    if (missing.size() > 1) blobs_.Prefetch(missing);
  }
  return nodes_.Load(ref);
}

Result<std::optional<BlockIndex>> SnapshotTrees::Next(const Ref& snapshot, BlockIndex block) {
  const auto head = TRY(heads_.Load(snapshot));
  const std::shared_ptr<const Node> top = TRY(nodes_.Load(head->tree));
  const std::optional<BlockIndex> next = TRY(NextUnder(*top, kTopLevel, BlockIndex{0}, block));
  const auto recent = head->recent.lower_bound(block);
  return recent != head->recent.end() && (!next || recent->first < *next) ? recent->first : next;
}

Result<std::optional<BlockIndex>> SnapshotTrees::NextUnder(const Node& node, int level, BlockIndex first,
                                                           BlockIndex block) {
  const std::uint32_t span = 1U << (kBitsPerLevel * level);
  for (const Node::Branch& branch : node.branches) {
    const BlockIndex begin = first + branch.first * span;
    if (begin + span <= block) continue;
    if (level == 0) return begin;
    const std::shared_ptr<const Node> below = TRY(LoadBelow(node, branch));
    if (const std::optional<BlockIndex> next = TRY(NextUnder(*below, level - 1, begin, block))) return next;
  }
  return std::nullopt;
}

Result<std::vector<BlockIndex>> SnapshotTrees::List(const Ref& snapshot, Range range) {
  std::vector<BlockIndex> blocks;
  const auto head = TRY(heads_.Load(snapshot));
  TRY(ListUnder(head->tree, kTopLevel, BlockIndex{0}, range, blocks));
  std::erase_if(blocks, [&](BlockIndex block) { return head->recent.contains(block); });
  for (const auto& [block, leaf] : head->recent) {
    if (!leaf.is_zero() && range.first_block() <= block && block < range.end_block()) blocks.push_back(block);
  }
  std::ranges::sort(blocks);
  return blocks;
}

Result<> SnapshotTrees::ListUnder(const Ref& ref, int level, BlockIndex first, Range range,
                                  std::vector<BlockIndex>& blocks) {
  const std::uint32_t span = 1U << (kBitsPerLevel * level);
  const std::shared_ptr<const Node> node = TRY(nodes_.Load(ref));
  for (const auto& [branch, leaf] : node->branches) {
    const BlockIndex begin = first + branch * span;
    if (begin >= range.end_block() || begin + span <= range.first_block()) continue;
    if (level == 0) {
      blocks.push_back(begin);
    } else {
      TRY(ListUnder(leaf.ref, level - 1, begin, range, blocks));
    }
  }
  return {};
}

Result<> SnapshotTrees::Compare(const Ref& before, const Ref& after, const Replacement& visit) {
  if (before.hash.empty() || before == after) return {};
  const auto old_head = TRY(heads_.Load(before));
  const auto new_head = TRY(heads_.Load(after));
  TRY(visit(std::array{Leaf{before}}, {}));
  std::set<BlockIndex> unvisited;  // Of those that differ in the heads.
  for (const auto& [block, leaf] : old_head->recent) {
    const auto other = new_head->recent.find(block);
    if (other == new_head->recent.end() || other->second != leaf) unvisited.insert(block);
  }
  const auto visit_block = [&](BlockIndex block, const Leaf& was, const Leaf& is) {
    const auto both = [&](const Leaf& in_tree, const SnapshotHead& head) {
      const auto recent = head.recent.find(block);
      return std::array{in_tree, recent == head.recent.end() ? Leaf() : recent->second};
    };
    return visit(both(was, *old_head), both(is, *new_head));
  };
  const auto visit_in_tree = [&](int level, BlockIndex block, const Leaf& was, const Leaf& is) {
    if (level >= 0) return visit({&was, 1}, {});
    unvisited.erase(block);
    return visit_block(block, was, is);
  };
  TRY(CompareUnder({old_head->tree}, {new_head->tree}, kTopLevel, BlockIndex{0}, visit_in_tree));
  for (const BlockIndex block : unvisited) {
    const Leaf was = TRY(BranchAt(old_head->tree, block, 0));
    TRY(visit_block(block, was, old_head->tree == new_head->tree ? was : TRY(BranchAt(new_head->tree, block, 0))));
  }
  return {};
}

Result<> SnapshotTrees::CompareUnder(const Leaf& before, const Leaf& after, int level, BlockIndex first,
                                     const auto& visit) {
  if (before.is_zero() || before.ref == after.ref) return {};
  TRY(visit(level, first, before, after));
  if (level < 0) return {};
  const std::shared_ptr<const Node> old_node = TRY(nodes_.Load(before.ref));
  const std::shared_ptr<const Node> new_node = TRY(nodes_.Load(after.ref));
  for (const auto& [branch, below] : old_node->branches) {
    const BlockIndex begin = first + (std::uint32_t{branch} << (kBitsPerLevel * level));
    TRY(CompareUnder(below, new_node->At(branch), level - 1, begin, visit));
  }
  return {};
}

Result<> SnapshotTrees::Walk(BlobSource& source, const Ref& snapshot, const Visitor& visit) {
  if (snapshot.hash.empty() || !TRY(visit({snapshot}, true))) return {};
  const auto head = TRY(Decode<SnapshotHead>(TRY(source.Get(snapshot)).bytes(), "snapshot"));
  for (const auto& [block, leaf] : head.recent) TRY(WalkUnder(source, leaf, -1, visit));
  return WalkUnder(source, {head.tree}, kTopLevel, visit);
}

Result<> SnapshotTrees::WalkUnder(BlobSource& source, const Leaf& leaf, int level, const Visitor& visit) {
  if (leaf.is_zero() || !TRY(visit(leaf, level >= 0)) || level < 0) return {};
  const Node node = TRY(Decode<Node>(TRY(source.Get(leaf.ref)).bytes(), "snapshot"));
  for (const auto& [branch, below] : node.branches) TRY(WalkUnder(source, below, level - 1, visit));
  return {};
}

Result<Ref> SnapshotTrees::Update(const Ref& snapshot, const std::map<BlockIndex, Leaf>& changes,
                                  const StretchTable& stretches) {
  if (changes.empty() && stretches.empty()) return snapshot;
  SnapshotHead head = *TRY(heads_.Load(snapshot));
  std::erase_if(head.recent, [&](const auto& entry) {
    return changes.contains(entry.first) || stretches.HasAnyOf(entry.first, entry.first + 1);
  });
  const bool are_many = !stretches.empty() || changes.size() > kMostRecentBlocks;
  if (are_many || head.recent.size() + changes.size() > kMostRecentBlocks) {
    head.tree = TRY(AddToTree(head.tree, std::exchange(head.recent, {}), {}));
  }
  if (are_many) {
    head.tree = TRY(AddToTree(head.tree, changes, stretches));
  } else {
    head.recent.insert(changes.begin(), changes.end());
  }
  return heads_.Make(std::move(head));
}

Result<Ref> SnapshotTrees::AddToTree(const Ref& tree, const std::map<BlockIndex, Leaf>& changes,
                                     const StretchTable& stretches) {
  Builder builder(nodes_, tree);
  auto next = changes.begin();
  TRY(stretches.ForEachBlock([&](BlockIndex block, const Hash& hash, const TaskId& origin) -> Result<> {
    for (; next != changes.end() && next->first < block; ++next) TRY(builder.Change(next->first, next->second));
    if (next != changes.end() && next->first == block) return {};
    return builder.Change(block, {{hash, origin}});
  }));
  for (; next != changes.end(); ++next) TRY(builder.Change(next->first, next->second));
  return std::move(builder).Finish();
}

}  // namespace tine
