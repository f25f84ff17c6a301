#include "toolchain/guest/heap/address_space.h"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

#include "toolchain/guest/heap/fake_host.h"

namespace tine::guest {
namespace {

using abi::kBlockBytes;
using abi::kHeap;
using abi::kMiB;

class AddressSpaceTest : public testing::Test {
 protected:
  // Fails the test if any of it was claimed before.
  void Claim(Range range) {
    ASSERT_FALSE(range.empty());
    ASSERT_FALSE(claimed_.Overlaps(range));
    claimed_.Add(range);
  }

  // Each child keeps its first block. Returns the size of their slices.
  std::uint64_t RunRound(std::uint64_t children) {
    Loan loan = root_.BeginFork(children);
    root_.TakeBack(loan, 0, children);
    for (std::uint64_t child = 0; child < children; ++child) {
      const Range kept = {loan.SliceOf(child).begin, loan.SliceOf(child).begin + kBlockBytes};
      Claim(kept);
      root_.Adopt({&kept, 1}, {});
    }
    root_.EndFork(loan.fork);
    return loan.slice_bytes;
  }

  // Takes `size_bytes` at each of `depth` levels of second children.
  void Descend(AddressSpace& space, int depth, std::uint64_t size_bytes, int& requests) {
    Claim(space.Take(size_bytes, false).range);
    if (depth == 0) return;
    space.BeginFork(1);
    Loan loan = space.BeginFork(1);
    FakeHost host;
    host.ask_parent = [&](std::uint64_t wanted_bytes) { return space.Grant(loan, wanted_bytes); };
    AddressSpace child(host, loan.SliceOf(0), nullptr);
    Descend(child, depth - 1, size_bytes, requests);
    requests += host.calls;
  }

  FakeHost host_;
  AddressSpace root_{host_, kHeap, nullptr};
  RangeSet claimed_{host_.memory()};
};

TEST_F(AddressSpaceTest, SixtyThousandChildrenHaveRoomRoundAfterRound) {
  EXPECT_GE(RunRound(60'000), 700 * kMiB);
  EXPECT_GE(RunRound(60'000), 500 * kMiB);
}

TEST_F(AddressSpaceTest, TenThousandRoundsThatKeepSomethingLeaveRoom) {
  for (int round = 0; round < 10'000; ++round) ASSERT_GE(RunRound(8), 100 * kMiB) << "round " << round;
}

TEST_F(AddressSpaceTest, TenThousandOutstandingForksHaveDisjointSlices) {
  for (int fork = 0; fork < 10'000; ++fork) {
    const Range slice = root_.BeginFork(1).SliceOf(0);
    Claim(slice);
    ASSERT_GE(slice.size(), 10 * kMiB);
  }
}

TEST_F(AddressSpaceTest, DeepForksGetMoreFromTheirAncestors) {
  int requests = 0;
  Descend(root_, 40, kMiB, requests);
  EXPECT_GT(requests, 0);
}

TEST_F(AddressSpaceTest, AChildWithNoRoomPicksWhatItsSnapshotHasNotInUse) {
  constexpr Range kCommon = {kHeap.end, kHeap.end + 64 * kBlockBytes};
  host_.common_heap = CommonHeap(kCommon, host_.memory());
  for (std::uint64_t child = 0; child < 16; ++child) {
    FakeHost host;
    host.common_heap = host_.common_heap;
    host.cursor.random = child % 4;  // Four would go to each place.
    AddressSpace space(host, {}, nullptr);
    Claim(space.Take(kBlockBytes, false).range);
    const Legacy legacy = space.Finish();
    EXPECT_EQ(legacy.picks, legacy.kept_blocks);
    root_.Adopt(legacy.kept_blocks, legacy.scraps);
    EXPECT_EQ(host.calls, 0);
  }
}

TEST_F(AddressSpaceTest, PickedBlocksAreNeverLentAndGoBackWhenDiscarded) {
  constexpr Range kCommon = {kHeap.end, kHeap.end + 128 * kMiB};
  FakeHost host;
  host.common_heap = CommonHeap(kCommon, host.memory());
  AddressSpace space(host, {}, nullptr);
  for (int turn = 0; turn < 3; ++turn) {
    ASSERT_EQ(space.Take(kCommon.size(), false).range, kCommon);
    EXPECT_TRUE(space.Take(kBlockBytes, false).range.empty());
    space.Release(kCommon);
    EXPECT_FALSE(space.Owns(kCommon.begin));
    const Loan loan = space.BeginFork(1);
    EXPECT_EQ(loan.slice_bytes, 0);
    space.EndFork(loan.fork);
  }
}

TEST_F(AddressSpaceTest, AChildThatKeepsNothingCanUseAllOfItsParentsHoles) {
  RunRound(4);
  FakeHost host;
  AddressSpace child(host, {}, &root_);
  for (int i = 0; i < 50; ++i) Claim(child.Take(abi::kTiB, false).range);
  EXPECT_EQ(host.calls, 0);
}

TEST_F(AddressSpaceTest, AGrantOfAddressesInUseIsNotUsedAgain) {
  FakeHost host;
  host.ask_parent = [&, grants = 0](std::uint64_t) mutable { return ++grants == 1 ? Range{kMiB, 4 * kMiB} : Range{}; };
  AddressSpace child(host, {2 * kMiB, 3 * kMiB}, nullptr);
  for (int i = 0; i < 3; ++i) Claim(child.Take(kMiB, false).range);
  EXPECT_TRUE(child.Take(kMiB, false).range.empty());
}

TEST_F(AddressSpaceTest, DiscardsNothingThatAnOutstandingChildHasInUse) {
  const Range extent = root_.Take(1024 * kMiB, false).range;
  const Loan first = root_.BeginFork(1);
  const Loan second = root_.BeginFork(1);
  root_.Release(extent);
  root_.BeginFork(1);
  root_.EndFork(second.fork);
  EXPECT_EQ(host_.calls, 0);
  root_.EndFork(first.fork);
  EXPECT_EQ(host_.calls, 1);
}

TEST_F(AddressSpaceTest, ASlidingWindowOfChildrenLeavesNothingBehind) {
  constexpr std::uint64_t kResultBytes = 16 * 1024 * kMiB;  // In all, more than the heap.
  host_.discard = [&](Range blocks) { claimed_.Remove(blocks); };
  root_.BeginFork(0);  // Never joined.
  std::deque<Loan> window;
  Range latest;
  for (int child = 0; child < 10'000; ++child) {
    window.push_back(root_.BeginFork(1));
    if (window.size() < 4) continue;
    Loan& loan = window.front();
    ASSERT_GE(loan.slice_bytes, kResultBytes);
    const Range kept = {loan.SliceOf(0).begin, loan.SliceOf(0).begin + kResultBytes};
    Claim(kept);
    root_.TakeBack(loan, 0, 1);
    root_.Adopt({&kept, 1}, {});
    root_.EndFork(loan.fork);
    window.pop_front();
    root_.Release(std::exchange(latest, kept));
    ASSERT_LE(claimed_.total_bytes(), 6 * kResultBytes);
  }
}

TEST_F(AddressSpaceTest, GrantsNothingThatWasWrittenSinceTheChildsFork) {
  Loan loan = root_.BeginFork(0);
  const Range extent = root_.Take(kHeap.size() - kMiB, false).range;
  root_.Release(extent);
  Claim(extent);
  EXPECT_TRUE(root_.Grant(loan, 2 * kMiB).empty());
  Claim(root_.Grant(loan, kMiB));
  EXPECT_GT(root_.BeginFork(1).slice_bytes, abi::kTiB);
}

}  // namespace
}  // namespace tine::guest
