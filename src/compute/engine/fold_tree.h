// Combines children's integer contributions on the nodes that hold them, up a tree, so that the joining task's node
// receives a few totals in place of them all. See journal/reducers.md.
//
// Each bundle is counted exactly once because nothing is ever added by the node that made it of its own accord: the
// joining task lists the bundles, each is in one share, and a reply says which shares are in it. No node remembers
// anything, so any may fail at any moment; its shares are simply dealt again.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/ids.h"
#include "data/workspace/closed_patches.h"
#include "data/workspace/reducer.h"

namespace tine::engine {

struct FoldShare {
  NodeId node{};  // Who is to fold them. It fetches any that it lacks.
  std::vector<Ref> bundles;
  TINE_FIELDS(node, bundles)
};

struct FoldRequest {
  std::vector<Reducer> reducers;
  std::vector<FoldShare> shares;  // For different nodes. The first is the receiver's, which hands on the rest.
  std::vector<PatchComparison> comparisons;  // For the receiver too.
  TINE_FIELDS(reducers, shares, comparisons)
  bool Valid() const { return !shares.empty() && PlacesOf(reducers).Valid(); }

  // A reply is good for any request of the same name, however late and whoever asked.
  Hash Name() const { return HashValues("fold", *this); }
  // How many nodes deep the tree below it goes, the receiver included.
  int Levels() const;
};

struct FoldReply {
  Hash request;
  std::vector<NodeId> folded;  // The shares that are in `totals`.
  std::vector<Edit> totals;
  std::vector<SectionIndex> apart;  // By the comparisons that it could make.
  TINE_FIELDS(request, folded, totals, apart)
};

// How a fold reaches the other nodes of its run.
class FoldPeers {
 public:
  virtual ~FoldPeers() = default;

  // Waits for the replies that come in good time, and gives each once.
  using Replies = std::function<std::vector<FoldReply>()>;
  // Sends each request to the node of its first share.
  virtual Replies Ask(std::span<const FoldRequest> requests) = 0;
  // The other nodes that are worth asking.
  virtual std::set<NodeId> Healthy() = 0;
  // Where each was made, as far as is known.
  virtual std::vector<std::optional<NodeId>> HoldersOf(std::span<const Ref> bundles) = 0;
};

// For the joining task, as TaskHost::Fold.
std::vector<Edit> FoldAtHolders(std::span<const Reducer> reducers, std::vector<Ref>& bundles, FoldPeers& peers);

// As TaskHost::Compare. These travel as folds of nothing, since they too go to where blobs lie, and may go unanswered.
std::vector<SectionIndex> CompareAtHolders(std::span<const PatchComparison> comparisons, FoldPeers& peers);

// For a node that is asked. It leaves its own share out if `source` fails it, and otherwise tells `retire` of the
// blobs that it has read.
Result<FoldReply> AnswerFold(const FoldRequest& request, BlobSource& source, FoldPeers& peers,
                             const std::function<void(std::span<const Hash>)>& retire);

}  // namespace tine::engine
