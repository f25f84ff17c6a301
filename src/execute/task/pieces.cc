#include "execute/task/pieces.h"

namespace tine {
namespace {

using Blocks = Pieces::Blocks;

constexpr std::size_t kMostRemembered = 16384;

}  // namespace

std::optional<Blocks> Pieces::Known(BlockIndex block) const {
  const auto found = begins_.upper_bound(block);
  if (found == begins_.end() || found->second > block) return std::nullopt;
  return Blocks{.begin = found->second, .end = found->first};
}

Result<std::optional<Blocks>> Pieces::Around(BlockIndex block) {
  if (const std::optional<Blocks> known = Known(block)) return known;
  const std::uint32_t stretch = std::to_underlying(block) / kMostBlocks;
  if (unbroken_.contains(stretch) || !TRY(memory_.UseOf(block)).is_in_use) return std::nullopt;
  const std::optional<Blocks> piece = TRY(Find(block, kMostBlocks));
  if (unbroken_.size() >= kMostRemembered) unbroken_.clear();
  if (!piece) unbroken_.insert(stretch);
  return piece;
}

Result<std::optional<Blocks>> Pieces::IslandAround(BlockIndex block) {
  // These two share a node of the snapshot with the block.
  const BlockIndex first = block - std::to_underlying(block) % kMostBlocksOfSmallIsland;
  const bool is_in_array =
      TRY(memory_.UseOf(first)).is_in_use && TRY(memory_.UseOf(first + (kMostBlocksOfSmallIsland - 1))).is_in_use;
  if (is_in_array || !TRY(memory_.UseOf(block)).is_in_use) return std::nullopt;
  const std::optional<Blocks> known = Known(block);
  const std::optional<Blocks> piece = known ? known : TRY(Find(block, kMostBlocksOfSmallIsland));
  if (!piece || piece->size() > kMostBlocksOfSmallIsland) return std::nullopt;
  const bool has_neighbour = TRY(memory_.UseOf(piece->begin - 1)).is_in_use || TRY(memory_.UseOf(piece->end)).is_in_use;
  return has_neighbour ? std::nullopt : piece;
}

// Blocks with no one maker go with the piece below them.
Result<std::optional<Blocks>> Pieces::Find(BlockIndex block, std::uint32_t most_blocks) {
  Blocks piece{.begin = block + 1, .end = block + 1};
  std::optional<std::size_t> maker;
  BlockIndex makers_lowest{};
  for (; piece.begin > BlockIndex{0}; piece.begin = piece.begin - 1) {
    if (piece.size() > most_blocks) return std::nullopt;
    const Memory::Use use = TRY(memory_.UseOf(piece.begin - 1));
    if (!use.is_in_use) break;
    if (!use.maker) continue;
    if (maker.value_or(*use.maker) != use.maker) {
      piece.begin = makers_lowest;
      break;
    }
    maker = use.maker;
    makers_lowest = piece.begin - 1;
  }
  for (;; ++piece.end) {
    if (piece.size() > most_blocks) return std::nullopt;
    const Memory::Use use = TRY(memory_.UseOf(piece.end));
    if (!use.is_in_use || (use.maker && maker && use.maker != maker)) break;
    if (use.maker) maker = use.maker;
  }
  if (begins_.size() >= kMostRemembered) begins_.clear();
  begins_[piece.end] = piece.begin;
  return piece;
}

Result<std::optional<Blocks>> Pieces::Beside(Blocks piece, bool upwards) {
  const std::optional<BlockIndex> block = TRY(upwards ? memory_.NextInUse(piece.end) : LastInUseBelow(piece.begin));
  return block ? Around(*block) : std::nullopt;
}

// It looks near first, since what it looks at may have to be fetched.
Result<std::optional<BlockIndex>> Pieces::LastInUseBelow(BlockIndex block) {
  std::optional<BlockIndex> last;
  BlockIndex none_from = block;
  for (std::uint32_t step = 1; none_from > (last ? *last + 1 : BlockIndex{0}); step = last ? step : 2 * step) {
    const std::uint32_t unknown = std::to_underlying(none_from) - (last ? std::to_underlying(*last) + 1 : 0);
    const BlockIndex probe = none_from - (last ? (unknown + 1) / 2 : std::min(step, unknown));
    const std::optional<BlockIndex> next = TRY(memory_.NextInUse(probe));
    if (next && *next < none_from) {
      last = next;
    } else {
      none_from = probe;
    }
  }
  return last;
}

void Pieces::Forget() {
  begins_.clear();
  unbroken_.clear();
}

}  // namespace tine
