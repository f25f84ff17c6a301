#include "execute/task/prefetcher.h"

#include <algorithm>

namespace tine {
namespace {

using Kind = AddressMap::Kind;

constexpr std::uint64_t kMostBytesAhead = 64 << 20;
// It must reach over what several nodes made, since one link is slower than a node.
constexpr std::uint64_t kMostBytesAheadOfRoot = 512 << 20;
// Likewise; and the tasks that gather on a node mostly want the same blocks.
constexpr std::uint64_t kMostBytesAheadOfGathering = 768 << 20;
constexpr std::uint32_t kFewestBlocksForLeaves = 32;
constexpr std::size_t kMostAwaitingRecipes = 4096;
constexpr BlockIndex kLastBlock = BlockOf(abi::kMemoryLimit - 1);

std::uint32_t MostBlocksAhead(std::uint64_t window_bytes) {
  return std::min(window_bytes / 4, kMostBytesAhead) / kBlockBytes;
}

BlockIndex Mirror(BlockIndex block) { return kLastBlock - std::to_underlying(block); }

}  // namespace

Prefetcher::Prefetcher(Window& window, AttemptBlobs& blobs, const AddressMap& map, LoopEnds& loop_ends,
                       std::uint64_t window_bytes, std::uint64_t node_bytes)
    : window_(window),
      blobs_(blobs),
      map_(map),
      most_blocks_for_root_(std::min(node_bytes / 16, kMostBytesAheadOfRoot) / kBlockBytes),
      loops_(loop_ends, [&window](BlockIndex block) { return window.IsMapped(block); }),
      up_(MostBlocksAhead(window_bytes)),
      down_(MostBlocksAhead(window_bytes)),
      gathering_(*this, std::min(node_bytes / 16, kMostBytesAheadOfGathering) / kBlockBytes,
                 node_bytes / 4 * 3 / kBlockBytes),
      around_(node_bytes / 4 * 3) {}

void Prefetcher::Begin(const Workspace& workspace, std::size_t depth) {
  loops_.EndScans();
  workspace_ = &workspace;
  depth_ = depth;
  const std::uint32_t siblings = blobs_.siblings_here();
  has_peers_ = siblings > 0;
  const auto most_alone = depth == 0 && has_peers_ ? std::optional(most_blocks_for_root_) : std::nullopt;
  up_.SetAlone(most_alone);
  down_.SetAlone(most_alone);
  gathering_.BeginTask(siblings);
  around_.BeginTask(siblings);
  wanted_.clear();
  awaiting_recipes_.clear();
}

void Prefetcher::Forget() {
  loops_.EndScans();
  up_.Forget();
  down_.Forget();
  gathering_.Forget();
  around_.Forget();
  awaiting_recipes_.clear();
}

Result<> Prefetcher::OnFault(BlockIndex block, std::uint32_t run, const std::optional<Touch>& touch) {
  if (!has_peers_) return FollowScanUp(block, run, std::nullopt);
  TRY(Want(block));
  const bool is_miss = !blobs_.AreHere(wanted_);
  const std::optional<BlockIndex> last = touch ? loops_.OnFault(*touch, is_miss) : std::nullopt;
  TRY(FollowOtherWays(block, run, last, is_miss));
  return FollowScanUp(block, run, last);
}

Result<> Prefetcher::FollowScanUp(BlockIndex block, std::uint32_t run, std::optional<BlockIndex> last) {
  const Blocks blocks = up_.OnFault(block, run, last ? std::optional(std::max(*last, block)) : std::nullopt);
  TRY(Want(blocks));
  AskForWanted();
  // The next leaves too, or else the wait for them would be behind all these blocks, and leave the link idle.
  if (blocks.end < block + kFewestBlocksForLeaves || (last && *last < blocks.end)) return {};
  if (map_.KindOf(block, depth_) != Kind::kWorkspace) return {};
  return workspace_->PrefetchLeaves(blocks.end, blocks.end + Blocks{block, blocks.end}.size());
}

Result<> Prefetcher::FollowOtherWays(BlockIndex block, std::uint32_t run, std::optional<BlockIndex> last,
                                     bool is_miss) {
  TRY(WantAwaitedRecipes());

  std::uint32_t run_above = 0;
  while (run == 0 && run_above < kFewestBlocksForLeaves && window_.IsMapped(block + (run_above + 1))) ++run_above;
  // One neighbour above is as likely to be another task's piece.
  const Blocks mirrored = down_.OnFault(Mirror(block), run_above > 1 ? run_above : 0,
                                        last ? std::optional(Mirror(std::min(*last, block))) : std::nullopt);
  for (BlockIndex next = mirrored.begin; next < std::min(mirrored.end, kLastBlock); ++next) TRY(Want(Mirror(next)));

  const bool is_lone = run == 0 && run_above == 0;
  if (map_.KindOf(block, depth_) == Kind::kWorkspace) {
    for (const Blocks blocks : TRY(gathering_.OnFault({block, is_miss, is_lone}))) TRY(Want(blocks));
    if (gathering_.is_in_order()) return {};
  }

  if (is_miss && is_lone) around_.OnLoneMiss(block);
  if (!is_miss || !around_.IsInTable(block)) return {};
  return Want(around_.OnMissInTable(block));
}

// They come roughly in order. One that is still missing goes to the back.
Result<> Prefetcher::WantAwaitedRecipes() {
  constexpr int kMostStillMissing = 32;
  int missing = 0;
  for (std::size_t left = awaiting_recipes_.size(); left > 0 && missing < kMostStillMissing; --left) {
    const BlockIndex block = awaiting_recipes_.front();
    awaiting_recipes_.pop_front();
    const std::size_t count = awaiting_recipes_.size();
    TRY(Want(block));
    missing += awaiting_recipes_.size() > count ? 1 : 0;
  }
  return {};
}

Result<> Prefetcher::Want(Blocks blocks) {
  for (BlockIndex block = blocks.begin; block < blocks.end; ++block) TRY(Want(block));
  return {};
}

Result<> Prefetcher::Want(BlockIndex block) {
  const Kind kind = map_.KindOf(block, depth_);
  if ((kind != Kind::kWorkspace && kind != Kind::kInput) || window_.IsMapped(block)) return {};
  const std::optional<Leaf> leaf = TRY(window_.SourceOf(block));
  if (!leaf) {
    std::ranges::move(workspace_->IngredientsIfEdited(block), std::back_inserter(wanted_));
  } else if (leaf->overlaid) {
    blobs_.MergeAhead(*leaf);
  } else if (leaf->is_recipe && blobs_.AreHere({&leaf->ref, 1})) {
    std::ranges::move(TRY(ReadRecipe(blobs_, *leaf)).Ingredients(), std::back_inserter(wanted_));
  } else if (!leaf->is_zero()) {
    wanted_.push_back(leaf->ref);
    if (has_peers_ && leaf->is_recipe && awaiting_recipes_.size() < kMostAwaitingRecipes) {
      awaiting_recipes_.push_back(block);
    }
  }
  return {};
}

void Prefetcher::AskForWanted() {
  blobs_.Prefetch(wanted_);
  wanted_.clear();
}

Result<Pieces::Memory::Use> Prefetcher::UseOf(BlockIndex block) {
  if (map_.KindOf(block, depth_) != Kind::kWorkspace) return Use();
  const std::optional<Leaf> leaf = TRY(workspace_->LeafOf(block));
  if (!leaf || leaf->is_zero() || leaf->is_recipe || leaf->ref.origin.empty() ||
      leaf->ref.origin.Contains(blobs_.task())) {
    return Use{.is_in_use = leaf != Leaf()};
  }
  return Use{.is_in_use = true, .maker = leaf->ref.origin.number()};
}

Result<std::optional<BlockIndex>> Prefetcher::NextInUse(BlockIndex block) { return workspace_->NextInUse(block); }

}  // namespace tine
