#include "catalog/repair_queue.h"

#include "catalog/example_cluster.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Of six nodes, 0 and 1 are lost, and 2 has restarted.
class RepairQueueTest : public testing::Test {
 protected:
  void Add(std::uint64_t run, std::initializer_list<std::uint32_t> holders, FileRef file = FileNamed("program")) {
    RunEntry& entry = runs_.emplace_back(RunEntry{.id = RunId{run}, .parts = {{file}}}).entry;
    for (const std::uint32_t node : holders) entry.parts[0].holders.push_back({NodeId{node}, etcd::Incarnation{1}});
  }

  std::size_t Plan(RepairQueue::Time now = {}) {
    const std::set<NodeId> lost = {NodeId{0}, NodeId{1}};
    ClusterView view = ViewOf(6);
    for (const NodeId node : lost) view.live.erase(node);
    Restart(view, NodeId{2});
    return queue_.Plan(runs_, view, lost, now);
  }

  std::vector<StoredEntry> runs_;
  RepairQueue queue_;
};

TEST_F(RepairQueueTest, TheFewestCopiesComeFirst) {
  Add(1, {3, 4, 5});
  Add(2, {2, 3, 4});
  Add(3, {0, 3, 4});
  Add(4, {0, 1, 3});
  EXPECT_EQ(Plan(), 3);
  EXPECT_THAT(queue_.TakeBatch(), ElementsAre(RunId{4}, RunId{3}, RunId{2}));
}

TEST_F(RepairQueueTest, ASharedProgramDoesNotHideTheRunsWhoseOwnResultsAreInDanger) {
  for (std::uint64_t run = 1; run <= 1000; ++run) {
    Add(run, {0, 1, 3});
    std::vector<Part>& parts = runs_.back().entry.parts;
    parts.push_back({.file = FileNamed(std::to_string(run)), .holders = parts[0].holders});
    if (run % 100 != 0) parts[1].holders[0].node = NodeId{4};
  }
  Plan();
  std::vector<RunId> first = queue_.TakeBatch();
  first.resize(11);
  EXPECT_THAT(first, testing::Contains(RunId{1}));  // It stands for the program.
  for (std::uint64_t run = 100; run <= 1000; run += 100) EXPECT_THAT(first, testing::Contains(RunId{run}));
}

TEST_F(RepairQueueTest, ANewLossOvertakesABacklog) {
  for (std::uint64_t run = 1; run < 1000; ++run) Add(run, {2, 3, 4});
  Plan();
  EXPECT_THAT(queue_.TakeBatch(), SizeIs(RepairQueue::kBatchRuns));
  Add(1000, {0, 1, 3});
  Plan();
  EXPECT_EQ(queue_.TakeBatch().front(), RunId{1000});
}

TEST_F(RepairQueueTest, ALargeFileGoesWithOnlyTheRunsThatShareIt) {
  const FileRef large{1ULL << 40, FileNamed("large").root};
  Add(1, {0, 3, 4});
  for (const std::uint64_t run : {2, 3}) Add(run, {0, 3, 4}, large);
  Plan();
  EXPECT_THAT(queue_.TakeBatch(), ElementsAre(RunId{1}));
  EXPECT_THAT(queue_.TakeBatch(), ElementsAre(RunId{2}, RunId{3}));
}

TEST_F(RepairQueueTest, ResultsAreAsLargeAsTheFilesThatTheyName) {
  for (const std::uint64_t run : {1, 2}) {
    Add(run, {0, 3, 4}, FileNamed(std::to_string(run)));
    runs_.back().entry.parts[0].named_bytes = 1ULL << 30;
  }
  Plan();
  EXPECT_THAT(queue_.TakeBatch(), SizeIs(1));
}

TEST_F(RepairQueueTest, AFailedRepairIsPutOffButNeverDropped) {
  Add(1, {0, 3, 4});
  RepairQueue::Time now;
  for (int tries = 0; tries < 100; ++tries, now += 1min) {
    Plan(now);
    ASSERT_THAT(queue_.TakeBatch(), ElementsAre(RunId{1}));
    queue_.OnDone(RunId{1}, /*repaired=*/false, now);
    EXPECT_EQ(Plan(now), 1);
    EXPECT_THAT(queue_.TakeBatch(), IsEmpty());
  }
}

}  // namespace
}  // namespace tine
