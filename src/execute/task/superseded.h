#pragma once

#include <deque>
#include <map>
#include <set>

#include "data/workspace/overlay.h"
#include "execute/task/host.h"

namespace tine {

// Finds the blobs that a root's later snapshots have replaced, and tells its host of each once no open fork has it.
//
// This looks at one address at a time. Bytes that are also somewhere else were made more than once, and the cache knows
// better than to retire those.
class Superseded {
 public:
  Superseded(SnapshotTrees& trees, TaskHost& host) : trees_(trees), host_(host) {}

  // `own` is the root's memory at the fork. The children's snapshot differs from that if there are reducers.
  Result<> OnFork(const ForkSpec& fork, const Ref& own);
  void OnJoin(const TaskResult& child);
  // Every fork that has a child below this is closed.
  void OnClosedBelow(std::uint64_t child);

 private:
  struct Batch {
    std::uint64_t needed_below = 0;  // By the children before this one.
    std::vector<Ref> refs;
  };

  struct ByName {
    bool operator()(const Ref& a, const Ref& b) const { return a.Fields() < b.Fields(); }
  };
  // What one block is made from.
  struct Ingredients {
    std::set<Ref, ByName> blobs;
    std::set<Ref, ByName> overlays;
  };

  // `merged` gets the keys of the replaced blocks of overlays, if it is not null.
  Result<> Add(std::uint64_t needed_below, const Ref& before, const Ref& after, std::vector<Ref>* merged);
  Result<Leaf> Under(const Leaf& overlaid);
  Result<bool> IsJustUnder(const Leaf& leaf, std::span<const Leaf> others);
  Result<Ingredients> IngredientsOf(std::span<const Leaf> leaves);
  // Without its parts, and until the next call.
  Result<const Overlay*> OverlayAt(const Ref& ref);
  // One block no longer needs that overlay. Adds the blobs that nothing needs now.
  Result<> DropBlockOf(const Ref& ref, std::vector<Ref>& refs);
  // For a blob that several blocks share.
  bool IsLastShare(const Ref& ref, std::uint64_t shares);

  SnapshotTrees& trees_;
  TaskHost& host_;
  Ref latest_;
  std::uint64_t forked_ = 0;
  std::deque<Batch> waiting_;
  std::vector<Ref> due_;
  std::map<Ref, std::uint64_t, ByName> superseded_shares_;  // Of blobs that are still partly in use.
  std::unordered_map<Hash, Overlay> overlays_;
  bool children_left_blobs_ = false;
};

}  // namespace tine
