#include "data/workspace/snapshot.h"

#include <algorithm>

#include "base/check.h"

namespace tine {
namespace {

constexpr int kBitsPerLevel = 6;
constexpr int kTopLevel = 4;
static_assert(kBlockBytes << (kBitsPerLevel * (kTopLevel + 1)) == abi::kMemoryLimit);
static_assert(SnapshotTrees::kBlocksPerSecondLevelNode == 1 << (2 * kBitsPerLevel));

constexpr std::size_t kMostRecentBlocks = 32;

std::uint8_t BranchOf(BlockIndex block, int level) {
  return std::to_underlying(block) >> (kBitsPerLevel * level) & ((1 << kBitsPerLevel) - 1);
}

}  // namespace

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
    last_.node = TRY(nodes_.Load(TRY(BranchAt(last_.head->tree, block, 1)).ref));
    last_.first = first;
  }
  const auto leaf = last_.node->find(BranchOf(block, 0));
  return leaf == last_.node->end() ? Leaf() : leaf->second;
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
  Leaf leaf{tree};
  for (int level = kTopLevel; level >= last_level && !leaf.is_zero(); --level) {
    const std::shared_ptr<const Node> node = TRY(nodes_.Load(leaf.ref));
    const auto branch = node->find(BranchOf(block, level));
    leaf = branch == node->end() ? Leaf() : branch->second;
  }
  return leaf;
}

Result<std::optional<BlockIndex>> SnapshotTrees::Next(const Ref& snapshot, BlockIndex block) {
  const auto head = TRY(heads_.Load(snapshot));
  const std::optional<BlockIndex> next = TRY(NextUnder(head->tree, kTopLevel, BlockIndex{0}, block));
  const auto recent = head->recent.lower_bound(block);
  return recent != head->recent.end() && (!next || recent->first < *next) ? recent->first : next;
}

Result<std::optional<BlockIndex>> SnapshotTrees::NextUnder(const Ref& ref, int level, BlockIndex first,
                                                           BlockIndex block) {
  const std::uint32_t span = 1U << (kBitsPerLevel * level);
  const std::shared_ptr<const Node> node = TRY(nodes_.Load(ref));
  for (const auto& [branch, leaf] : *node) {
    const BlockIndex begin = first + branch * span;
    if (begin + span <= block) continue;
    if (level == 0) return begin;
    if (const std::optional<BlockIndex> next = TRY(NextUnder(leaf.ref, level - 1, begin, block))) return next;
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
  for (const auto& [branch, leaf] : *node) {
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
  std::vector<Leaf> nodes = {{before}};
  std::set<BlockIndex> blocks;
  TRY(CompareUnder(old_head->tree, new_head->tree, kTopLevel, BlockIndex{0}, nodes, blocks));
  for (const Leaf& node : nodes) TRY(visit({&node, 1}, {}));
  for (const auto& [block, leaf] : old_head->recent) {
    const auto other = new_head->recent.find(block);
    if (other == new_head->recent.end() || other->second != leaf) blocks.insert(block);
  }
  for (const BlockIndex block : blocks) {
    TRY(visit(TRY(BothLeaves(*old_head, block)), TRY(BothLeaves(*new_head, block))));
  }
  return {};
}

Result<> SnapshotTrees::CompareUnder(const Ref& before, const Ref& after, int level, BlockIndex first,
                                     std::vector<Leaf>& nodes, std::set<BlockIndex>& blocks) {
  if (before.hash.empty() || before == after) return {};
  if (level < 0) {
    blocks.insert(blocks.end(), first);
    return {};
  }
  nodes.push_back({before});
  const std::shared_ptr<const Node> old_node = TRY(nodes_.Load(before));
  const std::shared_ptr<const Node> new_node = TRY(nodes_.Load(after));
  for (const auto& [branch, below] : *old_node) {
    const auto other = new_node->find(branch);
    TRY(CompareUnder(below.ref, other == new_node->end() ? Ref() : other->second.ref, level - 1,
                     first + (std::uint32_t{branch} << (kBitsPerLevel * level)), nodes, blocks));
  }
  return {};
}

Result<std::array<Leaf, 2>> SnapshotTrees::BothLeaves(const SnapshotHead& head, BlockIndex block) {
  const auto recent = head.recent.find(block);
  return std::array{TRY(BranchAt(head.tree, block, 0)), recent == head.recent.end() ? Leaf() : recent->second};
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
  for (const auto& [branch, below] : node) TRY(WalkUnder(source, below, level - 1, visit));
  return {};
}

Result<Ref> SnapshotTrees::Update(const Ref& snapshot, const std::map<BlockIndex, Leaf>& changes) {
  if (changes.empty()) return snapshot;
  SnapshotHead head = *TRY(heads_.Load(snapshot));
  const auto add_to_tree = [&](const std::map<BlockIndex, Leaf>& leaves) -> Result<> {
    if (!leaves.empty()) head.tree = TRY(UpdateUnder(head.tree, kTopLevel, leaves.begin(), leaves.end()));
    return {};
  };
  std::erase_if(head.recent, [&](const auto& entry) { return changes.contains(entry.first); });
  if (head.recent.size() + changes.size() > kMostRecentBlocks) TRY(add_to_tree(std::exchange(head.recent, {})));
  if (changes.size() > kMostRecentBlocks) {
    TRY(add_to_tree(changes));
  } else {
    head.recent.insert(changes.begin(), changes.end());
  }
  return heads_.Make(std::move(head));
}

Result<Ref> SnapshotTrees::UpdateUnder(const Ref& ref, int level, Change first, Change last) {
  Node node = *TRY(nodes_.Load(ref));
  while (first != last) {
    const std::uint8_t branch = BranchOf(first->first, level);
    const auto next =
        std::find_if(first, last, [&](const auto& change) { return BranchOf(change.first, level) != branch; });
    Leaf& leaf = node[branch];
    leaf = level == 0 ? first->second : Leaf{TRY(UpdateUnder(leaf.ref, level - 1, first, next))};
    if (leaf.is_zero()) node.erase(branch);
    first = next;
  }
  if (node.empty()) return Ref();
  return nodes_.Make(std::move(node));
}

}  // namespace tine
