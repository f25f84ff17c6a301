#include "compute/engine/fold_tree.h"

#include <algorithm>
#include <map>

#include "data/workspace/reduction.h"

namespace tine::engine {
namespace {

constexpr std::size_t kFanIn = 4;
constexpr std::size_t kMostToReadDirectly = 16;
constexpr int kRounds = 3;
constexpr std::size_t kMostComparedAtHolder = 16;
constexpr std::uint32_t kSectionsComparedTogether = 8;  // Neighbours often have the same outlines.

std::vector<FoldRequest> Split(std::span<const Reducer> reducers, std::span<const FoldShare> shares, std::size_t most) {
  std::vector<FoldRequest> requests(std::min(most, shares.size()), {{reducers.begin(), reducers.end()}});
  for (std::size_t i = 0; i < shares.size(); ++i) requests[i % requests.size()].shares.push_back(shares[i]);
  return requests;
}

// Each bundle to its holder. Those with none are spread over all, who will then make them again side by side.
std::vector<FoldShare> Deal(std::span<const Ref> bundles, const std::set<NodeId>& nodes, FoldPeers& peers) {
  const std::vector<std::optional<NodeId>> holders = peers.HoldersOf(bundles);
  std::map<NodeId, std::vector<Ref>> dealt;
  auto next = nodes.begin();
  for (std::size_t i = 0; i < bundles.size(); ++i) {
    if (next == nodes.end()) next = nodes.begin();
    dealt[holders[i] && nodes.contains(*holders[i]) ? *holders[i] : *next++].push_back(bundles[i]);
  }
  std::vector<FoldShare> shares;
  for (auto& [node, refs] : dealt) shares.push_back({node, std::move(refs)});
  return shares;
}

}  // namespace

int FoldRequest::Levels() const {
  int levels = 0;
  for (std::size_t nodes = shares.size(); nodes > 0; nodes = (nodes - 1 + kFanIn - 1) / kFanIn) ++levels;
  return levels;
}

std::vector<Edit> FoldAtHolders(std::span<const Reducer> reducers, std::vector<Ref>& bundles, FoldPeers& peers) {
  std::vector<Edit> totals;
  std::set<NodeId> failed;
  for (int round = 0; round < kRounds && bundles.size() > kMostToReadDirectly; ++round) {
    std::set<NodeId> nodes = peers.Healthy();
    for (const NodeId node : failed) nodes.erase(node);
    if (nodes.empty()) break;
    const std::vector<FoldShare> shares = Deal(bundles, nodes, peers);

    // A node that fails in a tree takes those below it along, so later rounds ask each node directly.
    const bool directly = round > 0;
    std::set<NodeId> folded;
    for (FoldReply& reply : peers.Ask(Split(reducers, shares, directly ? shares.size() : kFanIn))()) {
      folded.insert(reply.folded.begin(), reply.folded.end());
      std::ranges::move(reply.totals, std::back_inserter(totals));
    }
    bundles.clear();
    for (const FoldShare& share : shares) {
      if (folded.contains(share.node)) continue;
      bundles.insert(bundles.end(), share.bundles.begin(), share.bundles.end());
      if (directly) failed.insert(share.node);
    }
  }
  return totals;
}

std::vector<SectionIndex> CompareAtHolders(std::span<const PatchComparison> comparisons, FoldPeers& peers) {
  const std::set<NodeId> nodes = peers.Healthy();
  if (nodes.empty()) return {};
  std::vector<Ref> firsts;
  for (const PatchComparison& comparison : comparisons) firsts.push_back(comparison.outlines.front());
  const std::vector<std::optional<NodeId>> holders = peers.HoldersOf(firsts);

  // A section keeps to one node, which then has its earlier outlines. If many children share it, they share many.
  std::map<NodeId, FoldRequest> by_node;
  for (std::size_t i = 0; i < comparisons.size(); ++i) {
    const bool at_holder =
        holders[i] && nodes.contains(*holders[i]) && comparisons[i].outlines.size() <= kMostComparedAtHolder;
    const std::size_t turn = std::to_underlying(comparisons[i].section) / kSectionsComparedTogether % nodes.size();
    by_node[at_holder ? *holders[i] : *std::next(nodes.begin(), turn)].comparisons.push_back(comparisons[i]);
  }
  std::vector<FoldRequest> requests;
  for (auto& [node, request] : by_node) {
    request.shares = {{node}};
    requests.push_back(std::move(request));
  }
  std::vector<SectionIndex> apart;
  for (const FoldReply& reply : peers.Ask(requests)())
    apart.insert(apart.end(), reply.apart.begin(), reply.apart.end());
  return apart;
}

Result<FoldReply> AnswerFold(const FoldRequest& request, BlobSource& source, FoldPeers& peers,
                             const std::function<void(std::span<const Hash>)>& retire) {
  FoldReply reply{request.Name()};
  const auto await_others = peers.Ask(Split(request.reducers, std::span(request.shares).subspan(1), kFanIn));
  std::optional<Reduction> reduction(std::in_place, request.reducers, source);
  if (const auto read = reduction->AddBundles(request.shares.front().bundles)) {
    retire(*read);
    reply.folded.push_back(request.shares.front().node);
  } else {
    reduction.emplace(request.reducers, source);
  }
  for (const PatchComparison& comparison : request.comparisons) source.Prefetch(comparison.outlines);
  for (const PatchComparison& comparison : request.comparisons) {
    const Result<bool> are_apart = comparison.AreApart(source);
    if (!are_apart) break;  // A holder is late, and the asker will not wait for long.
    if (*are_apart) reply.apart.push_back(comparison.section);
  }
  for (const FoldReply& other : await_others()) {
    reply.folded.insert(reply.folded.end(), other.folded.begin(), other.folded.end());
    TRY(reduction->AddIntegers(other.totals));
  }
  TRY(reduction->ForEachChange([&](BlockIndex block, Mask changed, const Block& values) -> Result<> {
    reply.totals.push_back(Edit::Inline(block, std::move(changed), values));
    return {};
  }));
  return reply;
}

}  // namespace tine::engine
