// Forged snapshots, recipes, masks and edits, read and merged as a joining task would.

#include "choices.h"
#include "data/workspace/history.h"
#include "data/workspace/reduction.h"
#include "data/workspace/test_blobs.h"
#include "target.h"

namespace tine::fuzz {
namespace {

using TreeNode = std::map<std::uint8_t, Leaf>;

// Each level may name any blob that was made before it.
Ref ForgeSnapshot(Choices& choices, TestBlobs& blobs) {
  choices.Keep(blobs, Bytes(kBlockBytes, 7));
  FileRef below = choices.Keep(blobs, choices.Damage(Encode(choices.Any<Recipe>())));
  for (int level = 0; level < 5; ++level) {
    auto node = choices.OneIn(4) ? choices.Any<TreeNode>() : TreeNode();
    node.try_emplace(0, Ref{below.root}, level == 0);
    below = choices.Keep(blobs, choices.Damage(Encode(node)));
  }
  auto head = choices.OneIn(4) ? choices.Any<SnapshotHead>() : SnapshotHead();
  head.tree = {below.root};
  return {choices.Keep(blobs, choices.Damage(Encode(head))).root};
}

Result<> Reduce(const Workspace& workspace, const Reducer& reducer, const std::vector<Edit>& contributions) {
  if (reducer.place.empty() || reducer.place.size() > 4 * kBlockBytes) return {};
  TRY(WithIdentities(workspace, {&reducer, 1}));
  Reduction reduction({&reducer, 1}, workspace.blobs(),
                      [&](BlockIndex block, Block& out) { return workspace.Read(block, out); });
  TRY(reduction.AddFloating(contributions));
  TRY(reduction.AddBundles(std::array{TRY(workspace.blobs().Make(Encode(contributions)))}));
  return reduction.ForEachChange([](BlockIndex, const Mask&, const Block&) { return Result<>(); });
}

Result<> Join(Choices& choices, Workspace& workspace, History& history, const History::ForkPoint& fork) {
  const std::vector<Edit> edits = TRY(choices.Received<std::vector<Edit>>());
  if (choices.OneIn(4)) return Reduce(workspace, TRY(choices.Received<Reducer>()), edits);
  TRY(history.CheckEdits(fork, edits));
  for (const Edit& edit : edits) {
    if (choices.OneIn(2)) history.Merged(TaskId::Root().Child(0), edit);
    if (choices.OneIn(2)) history.Wrote(edit.block, Mask(), edit.mask);
    TRY(workspace.Apply(edit));
  }
  if (choices.OneIn(4)) TRY(workspace.Zero({0, choices.Below(4) * kBlockBytes}));
  if (choices.OneIn(4)) TRY(workspace.TakeSnapshot());
  Block contents;
  return workspace.Read(BlockIndex(choices.Below(4)), contents);
}

}  // namespace

void Try(ByteView input) {
  Choices choices(input);
  TestBlobs blobs;
  const Ref snapshot = ForgeSnapshot(choices, blobs);
  std::ignore = SnapshotTrees::Walk(blobs, snapshot, [](const Leaf&, bool) { return true; });
  SnapshotTrees trees(blobs);
  Workspace workspace(trees, blobs, snapshot);
  History history(workspace);
  const History::ForkPoint fork = history.OpenFork(snapshot);
  while (!choices.done()) std::ignore = Join(choices, workspace, history, fork);
}

}  // namespace tine::fuzz
