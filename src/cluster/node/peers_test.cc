#include "cluster/node/peers.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;

TEST(Patience, LeavesASlowDiskTimeToReadEachOfManySmallFiles) {
  constexpr std::size_t kFiles = 60'000;
  constexpr auto kTwoSlowReads = 70ms;
  const FileRef output{.size = kChunkBytes + 1};
  SavedResults results;
  for (std::size_t i = 0; i < kFiles; ++i) results.record.files[std::to_string(i)] = output;
  const Part part{.file = {Encode(results).size()}, .role = PartRole::kResults, .named_bytes = kFiles * output.size};
  const RunEntry entry{.parts = {part}};

  EXPECT_GT(Patience(KeepRun{entry}), kFiles * kTwoSlowReads);
  EXPECT_GT(Patience(MendRuns{{{entry}}}), kFiles * kTwoSlowReads);
  EXPECT_GT(Patience(OfferFiles{std::vector(kFiles, output)}), kFiles * kTwoSlowReads);
}

TEST(ChooseGoBetweens, TriesFewerTheMoreNodesAreSilent) {
  ClusterView view;
  for (std::uint32_t id = 0; id < 400; ++id) view.live[NodeId{id}] = etcd::Incarnation{1};
  EXPECT_EQ(ChooseGoBetweens(view, NodeId{0}, NodeId{1}).size(), 32);

  for (std::uint32_t id = 100; id < 400; ++id) view.silent.insert(NodeId{id});
  const std::vector<NodeId> chosen = ChooseGoBetweens(view, NodeId{0}, NodeId{1});
  EXPECT_EQ(chosen.size(), 2);
  for (const NodeId node : chosen) EXPECT_FALSE(view.silent.contains(node));
}

}  // namespace
}  // namespace tine
