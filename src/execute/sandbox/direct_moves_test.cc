#include "execute/sandbox/direct_moves.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace tine {
namespace {

using monitor::Change;
using enum Change::Kind;

// The offset that each address shows.
using Space = std::map<abi::Address, std::uint64_t>;

// False, with nothing changed, if the kernel would refuse.
bool Make(const Change& change, Space& space) {
  const std::uint64_t size = change.range.size();
  if (change.kind == kUnmap || change.kind == kScratch) {
    for (std::uint64_t i = 0; i < size; ++i) {
      space.erase(change.range.begin + i);
      if (change.kind == kScratch) space[change.range.begin + i] = change.offset + i;
    }
    return true;
  }
  const abi::Address parking = monitor::kParking + change.offset;
  const abi::Address to = change.kind == kPark ? parking : change.range.begin;
  const abi::Address from = change.kind == kMove ? change.source : parking + change.range.begin - to;
  if (from < to + size && to < from + size) return false;
  for (std::uint64_t i = 0; i < size; ++i) {
    if (!space.contains(from + i) || space[from + i] != change.offset + i) return false;
  }
  for (std::uint64_t i = 0; i < size; ++i) space[to + i] = space.extract(from + i).mapped();
  return true;
}

TEST(MoveDirectly, AFillMovesItsSlotsWithOneCall) {
  std::vector<Change> changes = {{kPark, {100, 116}, 4}, {kUnpark, {116, 132}, 4}};
  MoveDirectly(changes);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].kind, kMove);
  EXPECT_EQ(changes[0].source, 100);
}

TEST(MoveDirectly, LeavesTheSameMappingsAsParkingWould) {
  std::ptrdiff_t moves = 0;
  for (unsigned seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    std::vector<Change> changes;
    Space expected;
    while (changes.size() < 40) {
      const auto draw = random() % 200;
      const Change::Kind kind = std::array{kUnmap, kScratch, kPark, kUnpark}[draw < 2 ? draw : 2 + draw % 2];
      const abi::Address begin = random() % 30;
      Change change = {kind, {begin, begin + 1 + random() % 6}, random() % 12};
      if (kind == kPark && expected.contains(begin)) change.offset = expected[begin];
      if (Make(change, expected)) changes.push_back(change);
    }
    MoveDirectly(changes);
    moves += std::ranges::count(changes, kMove, &Change::kind);
    Space space;
    for (const Change& change : changes) ASSERT_TRUE(Make(change, space)) << "seed " << seed;
    std::erase_if(space, [&](const auto& at) { return at.first >= monitor::kParking && !expected.contains(at.first); });
    ASSERT_EQ(space, expected) << "seed " << seed;
  }
  EXPECT_GT(moves, 1000);
}

}  // namespace
}  // namespace tine
