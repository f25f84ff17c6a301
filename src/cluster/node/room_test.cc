#include "cluster/node/room.h"

#include <gtest/gtest.h>

#include <random>

#include "cluster/catalog/example_cluster.h"
#include "data/store/memory_blobs.h"

namespace tine {
namespace {

constexpr std::uint64_t kMib = 1 << 20;

// Nodes whose vaults are empty.
class Disks : public Courier {
 public:
  explicit Disks(std::vector<std::uint64_t> free_mib) : free_mib_(std::move(free_mib)) {}

  std::set<NodeId> NodesWithoutRoomFor(const Bytes& contents) {
    MemoryBlobs blobs;
    const std::vector files{*WriteFile(blobs, contents)};
    std::set<NodeId> nodes;
    for (const auto& [node, error] : FindNodesWithoutRoom(*this, ViewOf(free_mib_.size()), {}, {}, files, blobs))
      nodes.insert(node);
    return nodes;
  }

  std::set<NodeId> pressed;  // Those that would give up their unfinished uploads.

 private:
  std::unique_ptr<Courier> Clone() const override { return nullptr; }
  std::vector<Bytes> Exchange(std::span<const NodeId> nodes, PeerRequest request) override {
    if (const auto* offer = std::get_if<OfferBlobs>(&request))
      return {EncodeReply(Result<OfferBlobs::Reply>(offer->hashes))};
    std::vector<Bytes> replies;
    for (const NodeId node : nodes) {
      const std::uint64_t free_bytes = free_mib_[std::to_underlying(node)] * kMib;
      if (std::get<MeasureRoom>(request).wanted_bytes > free_bytes) pressed.insert(node);
      replies.push_back(EncodeReply(Result<std::uint64_t>(free_bytes)));
    }
    return replies;
  }

  const std::vector<std::uint64_t> free_mib_;
};

TEST(Room, UploadsAreGivenUpOnlyForAnAnswerThatMustWait) {
  Bytes contents(8 * kMib);
  Disks three({4, 100, 100});
  EXPECT_TRUE(three.NodesWithoutRoomFor(contents).empty());  // Its chunks are all alike.
  EXPECT_TRUE(three.pressed.empty());

  std::ranges::generate(contents, std::mt19937_64(1));
  Disks many({4, 4, 4, 4, 4, 4, 100, 100, 100});
  EXPECT_FALSE(many.NodesWithoutRoomFor(contents).empty());
  EXPECT_TRUE(many.pressed.empty());

  EXPECT_EQ(three.NodesWithoutRoomFor(contents), std::set{NodeId{0}});
  EXPECT_EQ(three.pressed, std::set{NodeId{0}});
}

}  // namespace
}  // namespace tine
