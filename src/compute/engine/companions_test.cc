#include "compute/engine/companions.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/codec.h"

namespace tine::engine {
namespace {

Hash HashOf(unsigned number) { return HashBytes(Encode(number)); }

TEST(CompanionChooser, SmallOnesGoLatestFirstWithAFewLargeOnesAndOnlyOnce) {
  CompanionChooser fresh;
  fresh.Add(HashOf(0), 100);
  fresh.Add(HashOf(1), 64 << 10);
  fresh.Add(HashOf(2), 100);
  EXPECT_EQ(fresh.Take(1).hashes, (std::vector{HashOf(2), HashOf(0), HashOf(1)}));
  EXPECT_TRUE(fresh.Take(1).hashes.empty());
}

TEST(CompanionChooser, BulkDataStaysAndAWiderForkEarnsMoreOfTheRest) {
  const auto sent_with = [](unsigned made, std::uint32_t children) {
    CompanionChooser fresh;
    for (unsigned i = 0; i < 2 * made; ++i) fresh.Add(HashOf(i), i % 2 == 0 ? 1024 : 64 << 10);
    return fresh.Take(children).hashes.size();
  };
  EXPECT_EQ(sent_with(130, 1), 130);
  EXPECT_EQ(sent_with(131, 1), 0);
  EXPECT_EQ(sent_with(4096, 60'000), 4096);
  EXPECT_EQ(sent_with(4097, 60'000), 0);
}

// A node, which gets what it lacks from another at once, with its companions.
class Node final : public TaskBlobs {
 public:
  explicit Node(Node* source = nullptr) : source_(source) {}

  const TaskId& task() const override { return task_; }
  Result<Hash> Put(ByteView bytes) override { return run_->Put(bytes); }
  bool IsAtHand(const Ref& ref) const override { return run_->Contains(ref.hash); }
  Result<Blob> Get(const Ref& ref) override {
    if (!IsAtHand(ref)) Prefetch({&ref, 1});
    return run_->Find(ref.hash).value();
  }
  void Prefetch(std::span<const Ref> refs) override {
    ++round_trips;
    for (const Ref& ref : refs) {
      ++requests;
      std::vector<Hash> all = source_->companions.Of(ref.hash);
      all.push_back(ref.hash);
      for (const Hash& hash : all) {
        const Blob blob = source_->run_->Find(hash).value();
        received_bytes += blob.bytes().size();
        EXPECT_TRUE(run_->PutCopy(blob.bytes()));
      }
      companions.Add(ref.hash, all);
    }
  }

  // Reads the leaves and recipes in any order, and checks them.
  void Read(const Ref& snapshot, const std::map<BlockIndex, Leaf>& leaves, std::mt19937& random) {
    round_trips = requests = received_bytes = 0;
    std::vector<std::pair<BlockIndex, Leaf>> shuffled(leaves.begin(), leaves.end());
    std::ranges::shuffle(shuffled, random);
    SnapshotTrees trees(*this);
    for (const auto& [block, leaf] : shuffled) {
      ASSERT_EQ(trees.Find(snapshot, block).value(), leaf);
      if (leaf.is_recipe) ASSERT_TRUE(Get(leaf.ref));
    }
  }

 private:
  Node* source_;
  TaskId task_ = TaskId::Root();
  Cache cache_{16ULL << 30, testing::TempDir()};
  std::unique_ptr<RunCache> run_ = cache_.OpenRun().value();

 public:
  Companions companions{*run_};
  std::size_t round_trips = 0;
  std::size_t requests = 0;
  std::size_t received_bytes = 0;
};

class IndexTest : public testing::Test {
 protected:
  // As if each of many children had written so many blocks, of which the first is a recipe.
  void Write(unsigned children, unsigned blocks_each, unsigned stride) {
    std::map<BlockIndex, Leaf> changes;
    for (unsigned i = 0; i < children * blocks_each; ++i) {
      const Leaf leaf = i % blocks_each == 0 ? Leaf{lead_.Make(Encode(HashOf(random_()))).value(), /*is_recipe=*/true}
                                             : Leaf{{HashOf(random_()), TaskId::Root().Child(i / blocks_each)}};
      const BlockIndex block{(i / blocks_each * stride) + (i % blocks_each)};
      leaves_[block] = changes[block] = leaf;
    }
    snapshot_ = SnapshotTrees(lead_).Update(snapshot_, changes).value();
    lead_.companions.OnFork(snapshot_.hash, {});
  }

  std::mt19937 random_{1};
  Node lead_;
  Node first_{&lead_};
  Node second_{&first_};
  Ref snapshot_;
  std::map<BlockIndex, Leaf> leaves_;
};

TEST_F(IndexTest, ADenseOneComesInAFewRoundTripsAndIsPassedOnAsItCame) {
  Write(1024, 100, 100);  // 1,600 lowest nodes and 1,024 recipes, under 25 of the second level.
  for (Node* node : {&first_, &second_}) {
    node->Read(snapshot_, leaves_, random_);
    EXPECT_LE(node->requests, 4 + 25);
    EXPECT_LE(node->round_trips, 4 + 4);
  }
}

TEST_F(IndexTest, SoDoesASparseOne) {
  Write(4096, 6, 4096);  // 8,192 nodes and 4,096 recipes, under 64 of the third level.
  first_.Read(snapshot_, leaves_, random_);
  EXPECT_LE(first_.requests, 3 + 64);
  EXPECT_LE(first_.round_trips, 3 + 5);
}

TEST_F(IndexTest, ALaterRoundCostsWhatItChanged) {
  Write(1024, 100, 100);
  first_.Read(snapshot_, leaves_, random_);
  const std::size_t all_bytes = first_.received_bytes;
  Write(50, 1, 2048);
  first_.Read(snapshot_, leaves_, random_);
  EXPECT_LE(first_.received_bytes, all_bytes / 10);
}

TEST_F(IndexTest, ForksThatNoOtherNodeSawDoNotSplitIt) {
  Write(1024, 100, 100);
  Write(50, 1, 2048);
  first_.Read(snapshot_, leaves_, random_);
  EXPECT_LE(first_.requests, 4 + 25);
}

TEST_F(IndexTest, AReaderOfOneBlockGetsLittleOfIt) {
  Write(1024, 100, 100);
  first_.Read(snapshot_, {*leaves_.begin()}, random_);
  EXPECT_LE(first_.received_bytes, 256 << 10);
}

TEST(Companions, OnlyTheLatestHeadsAreRememberedAndNoneIsItsOwnCompanion) {
  Cache cache(64 << 20, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  Companions companions(*run);
  for (unsigned head = 0; head < 6600; ++head) companions.Add(HashOf(head), std::vector{HashOf(head), HashOf(50'000)});
  EXPECT_TRUE(companions.Of(HashOf(0)).empty());
  EXPECT_EQ(companions.Of(HashOf(6599)), std::vector{HashOf(50'000)});
}

}  // namespace
}  // namespace tine::engine
