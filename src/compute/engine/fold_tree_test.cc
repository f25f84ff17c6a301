#include "compute/engine/fold_tree.h"

#include <gtest/gtest.h>

#include <random>

#include "data/workspace/contributions.h"
#include "data/workspace/reduction.h"
#include "data/workspace/test_blobs.h"

namespace tine::engine {
namespace {

Range PlaceAt(Address offset, Address size) { return {abi::kHeap.begin + offset, abi::kHeap.begin + offset + size}; }

// Nodes that answer at once, unless they fail: a request or its reply is lost, or a bundle cannot be read.
class FlakyNodes final : public FoldPeers, private BlobSource {
 public:
  FlakyNodes(TestBlobs& blobs, std::uint32_t count, int failures_in_100, std::uint32_t seed)
      : blobs_(blobs), count_(count), failures_in_100_(failures_in_100), random_(seed) {}

  Replies Ask(std::span<const FoldRequest> requests) override {
    std::vector<FoldReply> replies;
    for (const FoldRequest& request : requests) {
      ++depth_;
      FoldReply reply = AnswerFold(request, *this, *this, [](auto) {}).value();
      if (--depth_ == 0) ++replies_to_parent;
      if (!Fails(100)) replies.push_back(std::move(reply));
    }
    return [replies] { return replies; };
  }
  std::set<NodeId> Healthy() override {
    std::set<NodeId> nodes;
    for (std::uint32_t node = 0; node < count_; ++node) {
      if (!Fails(100)) nodes.insert(NodeId{node});
    }
    return nodes;
  }
  std::vector<std::optional<NodeId>> HoldersOf(std::span<const Ref> bundles) override {
    std::vector<std::optional<NodeId>> holders(bundles.size());
    for (auto& holder : holders) {
      if (!Fails(100)) holder = NodeId(random_() % count_);
    }
    return holders;
  }

  int replies_to_parent = 0;

 private:
  Result<Blob> Get(const Ref& ref) override {
    return Fails(1000) ? Fail(ErrorKind::kUnavailable, "late") : blobs_.Get(ref);
  }
  bool Fails(std::uint32_t in) { return std::cmp_less(random_() % in, failures_in_100_); }

  TestBlobs& blobs_;
  const std::uint32_t count_;
  const int failures_in_100_;
  std::mt19937 random_;
  int depth_ = 0;
};

// Each child adds to one byte-sized counter and lowers one minimum. Many have the very same bundle.
class FoldTreeTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kElements = 16;

  FoldTreeTest() {
    std::fill_n(&expected_[kElements], kElements, 0xff);
    std::mt19937 random(1);
    for (int child = 0; child < 300; ++child) {
      Block values{};
      Bitmap written;
      const std::uint32_t at = random() % kElements;
      for (const std::uint32_t offset : {at, kElements + at}) {
        values[offset] = random() % 4;
        written.Set(offset, offset + 1);
      }
      expected_[at] += values[at];
      expected_[kElements + at] = std::min(expected_[kElements + at], values[kElements + at]);
      const std::vector edits = {Edit::Inline(BlockOf(abi::kHeap.begin), Mask(written), values)};
      bundles_.push_back(blobs_.Make(Encode(edits)).value());
    }
  }

  // As the joining task does.
  Block Join(FoldPeers& peers) {
    std::vector<Ref> left = bundles_;
    Reduction reduction(reducers_, blobs_);
    EXPECT_TRUE(reduction.AddIntegers(FoldAtHolders(reducers_, left, peers)));
    EXPECT_TRUE(reduction.AddBundles(left));
    read_by_parent_ = left.size();
    Block total{};
    EXPECT_TRUE(reduction.ForEachChange(
        [&](BlockIndex, const Mask&, const Block& values) { return total = values, Result<>(); }));
    return total;
  }

  const std::vector<Reducer> reducers_ = {{PlaceAt(0, kElements), abi::ReduceOp::kSum},
                                          {PlaceAt(kElements, kElements), abi::ReduceOp::kMin}};
  TestBlobs blobs_;
  std::vector<Ref> bundles_;
  Block expected_{};
  std::size_t read_by_parent_ = 0;
};

TEST_F(FoldTreeTest, TheParentHearsFromFourNodesHoweverManyThereAre) {
  FlakyNodes nodes(blobs_, 100, /*failures_in_100=*/0, /*seed=*/1);
  EXPECT_TRUE(Join(nodes) == expected_);
  EXPECT_EQ(nodes.replies_to_parent, 4);
  EXPECT_EQ(read_by_parent_, 0);
}

TEST_F(FoldTreeTest, CountsEachBundleOnceWhateverFails) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    FlakyNodes nodes(blobs_, 1 + seed % 40, static_cast<int>(seed % 7 * 10), seed);
    ASSERT_TRUE(Join(nodes) == expected_) << seed;
  }
}

}  // namespace
}  // namespace tine::engine
