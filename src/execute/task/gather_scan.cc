#include "execute/task/gather_scan.h"

#include <algorithm>

namespace tine {
namespace {

using Blocks = GatherScan::Blocks;

constexpr std::uint32_t kVisitsThatShowAWalk = 3;
// A longer one is likely to be through all that a fork made, which is on many nodes.
constexpr std::uint32_t kVisitsOfLongWalk = 64;
constexpr std::size_t kAheadPerVisitOfLongWalk = 8;
constexpr std::size_t kMostWalks = 4;
constexpr int kLongestStep = 4;  // In pieces.
// Finding the pieces of an array may fetch parts of the index that the task has no other use for.
constexpr std::uint32_t kLoneMissesBeforeArrays = 6;
// A search in a piece misses about once for each bit of its size.
constexpr std::uint32_t kMissesBeyondSearch = 2;
constexpr std::uint32_t kBlocksPerMissOfWholePiece = 4;

// For a task that takes islands in no order. See ReadAround, which does the same for arrays.
constexpr std::size_t kFewestScatteredMisses = 24;
constexpr std::size_t kMostMissesRemembered = 4096;
constexpr std::size_t kIslandsAtOnce = 128;
constexpr std::size_t kFewestMissesAmongThose = 3;
constexpr std::uint32_t kFewestSiblings = 8;

std::uint32_t Distance(BlockIndex a, BlockIndex b) {
  return std::to_underlying(std::max(a, b)) - std::to_underlying(std::min(a, b));
}

}  // namespace

void GatherScan::BeginTask(std::uint32_t siblings_here) {
  siblings_here_ = std::max(siblings_here, kFewestSiblings);
  if (!walks_.empty()) habits_ = {};
  walks_.clear();
  missed_islands_.clear();
  lone_misses_ = 0;
}

void GatherScan::Forget() {
  pieces_.Forget();
  BeginTask(siblings_here_);
}

Result<std::vector<Blocks>> GatherScan::OnFault(const Fault& fault) {
  is_in_order_ = false;
  wanted_.clear();
  const std::optional<Blocks> piece = TRY(PieceOf(fault));
  if (!piece) return {};
  TRY(Visit(*piece));
  Walk& walk = walks_.front();
  const bool wants_more = fault.is_miss && NoteMiss(walk, fault.block);
  is_in_order_ = walk.visited > kVisitsThatShowAWalk;
  if (walk.visited >= kVisitsThatShowAWalk) {
    if (Asked here{.piece = *piece}; fault.is_miss) Ask(here);
    for (std::size_t i = 0; wants_more && i < walk.ahead.size(); ++i) walk.blocks_ahead += Ask(walk.ahead[i]);
    TRY(LookAhead(walk));
  } else if (fault.is_miss && TRY(pieces_.IslandAround(fault.block))) {
    if (piece->size() <= kMostBlocksAtFirstMiss || walk.misses_in_last > 1) wanted_.push_back(*piece);
    if (walk.misses_in_last == 1) TRY(LookAround(*piece));
  }
  return std::move(wanted_);
}

Result<std::optional<Blocks>> GatherScan::PieceOf(const Fault& fault) {
  const std::optional<Blocks> known = fault.is_miss || !walks_.empty() ? pieces_.Known(fault.block) : std::nullopt;
  if (known || !fault.is_miss) return known;
  if (!fault.is_lone) return pieces_.IslandAround(fault.block);
  const bool is_near = Distance(std::exchange(last_lone_miss_, fault.block), fault.block) <= 2 * Pieces::kMostBlocks;
  const bool is_worth_a_look = ++lone_misses_ >= kLoneMissesBeforeArrays && is_near;
  return is_worth_a_look ? pieces_.Around(fault.block) : pieces_.IslandAround(fault.block);
}

Result<> GatherScan::Visit(Blocks piece) {
  // One that has asked for it is nearer than any other.
  const auto nearest = std::ranges::min_element(walks_, {}, [&](const Walk& walk) {
    const auto [low, high] = std::minmax({walk.last.begin, walk.furthest().begin});
    return Distance(std::clamp(piece.begin, low, high), piece.begin);
  });
  if (nearest != walks_.end() && (nearest->last == piece || TRY(StepTo(*nearest, piece)))) {
    std::rotate(walks_.begin(), nearest, nearest + 1);
    return {};
  }
  if (walks_.size() == kMostWalks) walks_.pop_back();
  walks_.insert(walks_.begin(), {.last = piece});
  return {};
}

Result<bool> GatherScan::StepTo(Walk& walk, Blocks piece) {
  const bool upwards = piece.begin > walk.last.begin;
  if (walk.visited > 1 && upwards != walk.upwards) return false;
  const auto is_passed = [&](Blocks other) {
    return upwards ? other.begin <= piece.begin : other.begin >= piece.begin;
  };
  std::optional<Blocks> reached = walk.furthest();
  for (int step = 0; step < kLongestStep && reached && *reached != piece && is_passed(*reached); ++step) {
    reached = TRY(pieces_.Beside(*reached, upwards));
  }
  if (!reached || (*reached != piece && is_passed(*reached))) return false;
  for (; !walk.ahead.empty() && is_passed(walk.ahead.front().piece); walk.ahead.pop_front()) {
    walk.blocks_ahead -= walk.ahead.front().blocks;
  }
  walk.last = piece;
  walk.upwards = upwards;
  walk.misses_in_last = 0;
  ++walk.visited;
  return true;
}

bool GatherScan::NoteMiss(Walk& walk, BlockIndex block) {
  const std::uint32_t size = walk.last.size();
  Habit& habit = habits_[std::bit_width(size)];
  const Columns before = habit.missed_again;
  const std::size_t offset = Distance(walk.last.begin, block);
  const std::size_t middle = (2 * offset + 1) * before.size() / (2 * size);
  const std::size_t end = std::max((offset + 1) * before.size() / size, middle + 1);
  for (std::size_t column = offset * before.size() / size; column < end; ++column) {
    (habit.missed[column] ? habit.missed_again : habit.missed).set(column);
  }
  ++walk.misses_in_last;
  const bool reads_all = walk.misses_in_last > std::bit_width(size) + kMissesBeyondSearch &&
                         walk.misses_in_last * kBlocksPerMissOfWholePiece >= size;
  if (reads_all) habit.missed_again.set();
  return habit.missed_again != before;
}

Result<> GatherScan::LookAhead(Walk& walk) {
  // It is topped up in batches, whose requests share their messages.
  const std::size_t most =
      std::size_t{walk.visited} * (walk.visited < kVisitsOfLongWalk ? 1 : kAheadPerVisitOfLongWalk);
  if (4 * walk.ahead.size() > 3 * most || 4 * walk.blocks_ahead > 3 * most_blocks_ahead_) return {};
  while (walk.ahead.size() < most && walk.blocks_ahead < most_blocks_ahead_) {
    const std::optional<Blocks> next = TRY(pieces_.Beside(walk.furthest(), walk.upwards));
    if (!next) break;
    Asked& asked = walk.ahead.emplace_back(*next);
    Ask(asked);
    walk.blocks_ahead += asked.blocks;
  }
  return {};
}

// The share of the next islands that this task has missed tells whether it and its siblings will want most of them.
Result<> GatherScan::LookAround(Blocks piece) {
  if (missed_islands_.size() < kMostMissesRemembered) missed_islands_.insert(piece.begin);
  if (missed_islands_.size() < kFewestScatteredMisses) return {};
  std::vector<Blocks> islands;
  std::size_t missed = 0;
  std::uint64_t blocks = 0;
  while (islands.size() < kIslandsAtOnce && blocks < most_blocks_ahead_) {
    const std::optional<Blocks> next = TRY(pieces_.Beside(islands.empty() ? piece : islands.back(), /*upwards=*/true));
    if (!next) break;
    missed += missed_islands_.count(next->begin);
    blocks += (islands.emplace_back(*next).size() * WantedOf(*next).count()) / Columns().size();
  }
  if (missed < kFewestMissesAmongThose || 2 * missed * siblings_here_ < islands.size()) return {};
  if (blocks * missed_islands_.size() / missed > most_blocks_kept_) return {};
  for (const Blocks island : islands) {
    Asked asked{.piece = island};
    Ask(asked);
  }
  return {};
}

std::uint32_t GatherScan::Ask(Asked& asked) {
  const Columns columns = WantedOf(asked.piece) & ~asked.columns;
  asked.columns |= columns;
  const std::size_t size = asked.piece.size();
  std::uint32_t count = 0;
  for (std::uint32_t offset = 0; columns.any() && offset < size; ++offset) {
    if (!columns[(2 * offset + 1) * columns.size() / (2 * size)]) continue;
    const BlockIndex block = asked.piece.begin + offset;
    if (wanted_.empty() || wanted_.back().end != block) wanted_.push_back({.begin = block, .end = block});
    ++wanted_.back().end;
    ++count;
  }
  asked.blocks += count;
  return count;
}

GatherScan::Columns GatherScan::WantedOf(Blocks piece) const {
  return piece.size() <= kMostBlocksAtFirstMiss ? Columns().set() : habits_[std::bit_width(piece.size())].missed_again;
}

}  // namespace tine
