#include "cluster/catalog/proposal.h"

#include "cluster/catalog/example_cluster.h"
#include "cluster/catalog/run_index.h"
#include "cluster/catalog/upkeep.h"

namespace tine {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;
using testing::UnorderedElementsAreArray;

const Error kSilent{ErrorKind::kUnavailable, "no answer"};
const Error kDiskFull{ErrorKind::kAbort, "disk full"};

std::vector<NodeId> Asked(Proposal& proposal, const ClusterView& view) {
  return std::get<Proposal::AskToKeep>(proposal.Next(view).value()).nodes;
}

// Every node keeps what it is asked to, but for those that fail.
Result<RunEntry> CarryOut(RunEntry entry, const ClusterView& view, const Failures& failing = {}) {
  Proposal proposal(std::move(entry));
  while (true) {
    const Proposal::Step step = TRY(proposal.Next(view));
    if (std::holds_alternative<Proposal::Secured>(step)) return proposal.entry();
    for (const NodeId node : std::get<Proposal::AskToKeep>(step).nodes) {
      failing.contains(node) ? proposal.OnFailure(node, failing.at(node)) : proposal.OnAnswer(node, {});
    }
  }
}

TEST(Proposal, ACopyCountsOnlyOnceItIsKept) {
  const ClusterView view = ViewOf(3);
  Proposal proposal(AnsweredRun(RunStage::kRecorded));
  for (const NodeId node : Asked(proposal, view)) {
    proposal.OnAnswer(node, node == NodeId{2} ? std::vector{FileNamed("results")} : std::vector<FileRef>());
  }
  EXPECT_THAT(std::get<Proposal::Copy>(*proposal.Next(view)).nodes, ElementsAre(NodeId{2}));
  EXPECT_THAT(Asked(proposal, view), ElementsAre(NodeId{2}));
  proposal.OnAnswer(NodeId{2}, {});
  EXPECT_TRUE(std::holds_alternative<Proposal::Secured>(*proposal.Next(view)));
}

// L340.
TEST(Proposal, AnAbortIsNotLeftToALeadThatMayBeCutOff) {
  ClusterView view = ViewOf(3);
  RunEntry entry = AnsweredRun(RunStage::kRecorded);
  entry.status = RunStatus::kAborted;
  const Failures unreached = {{NodeId{1}, kSilent}, {NodeId{2}, kSilent}};
  EXPECT_TRUE(CarryOut(entry, view, unreached));
  entry.progress.emplace();
  EXPECT_EQ(CarryOut(entry, view, unreached).error().kind, ErrorKind::kUnavailable);
  EXPECT_TRUE(CarryOut(entry, view, {{NodeId{2}, kSilent}}));
  EXPECT_FALSE(CarryOut(entry, view, {{NodeId{1}, kDiskFull}, {NodeId{2}, kSilent}}));
  view.live.erase(NodeId{1});
  EXPECT_TRUE(CarryOut(entry, view, {}));
  EXPECT_FALSE(CarryOut(entry, view, unreached));
}

// L3001.
TEST(Proposal, AnAbortWaitsForRoomForEveryCopyOfWhatWasShown) {
  RunEntry entry = AnsweredRun(RunStage::kRecorded);
  entry.status = RunStatus::kAborted;
  const Failures full = {{NodeId{1}, kDiskFull}, {NodeId{2}, kDiskFull}};
  EXPECT_TRUE(CarryOut(entry, ViewOf(3), full));
  entry.progress.emplace();
  EXPECT_EQ(CarryOut(entry, ViewOf(3), full).error().kind, ErrorKind::kAbort);
  EXPECT_EQ(CarryOut(entry, ViewOf(4), full).error().kind, ErrorKind::kAbort);
  EXPECT_EQ(CarryOut(entry, ViewOf(5), full)->results()->holders.size(), kCopies);
}

// L3001, B3401.
TEST(RunIndex, CountsARunningJobsProgressAndRemembersItsHoldersNewLives) {
  ClusterView view = ViewOf(3);
  RunEntry entry = AnsweredRun(RunStage::kOpen);
  entry.parts = {{FileNamed("program"), PartRole::kFile, Place(view, PlacementKey())}};
  entry.progress = {.copies = {entry.parts[0].holders}};
  RunIndex index;
  index.Set({entry, /*revision=*/1});
  Restart(view, NodeId{1});
  for (const CheckCopies& question : index.Questions(view, [](NodeId /*node*/) { return false; })) {
    index.OnAnswer(question, /*lacking=*/{});
  }
  EXPECT_EQ(index.CountShort(view), 1);
  entry.progress->copies = {Place(view, PlacementKey())};
  index.Set({entry, /*revision=*/2});
  EXPECT_EQ(index.CountShort(view), 0);
}

TEST(Proposal, AHolderThatRestartsOnTheWayProvesItsShareAgain) {
  ClusterView view = ViewOf(3);
  Proposal proposal(AnsweredRun(RunStage::kSettled));
  for (const NodeId node : Asked(proposal, view)) proposal.OnAnswer(node, {});
  Restart(view, NodeId{1});
  EXPECT_THAT(Asked(proposal, view), Contains(NodeId{1}));
}

TEST(Proposal, EveryHolderHearsOfOneThatIsReplaced) {
  const ClusterView view = ViewOf(5);
  Proposal proposal(AnsweredRun(RunStage::kSettled));
  const std::vector<NodeId> first = Asked(proposal, view);
  for (const NodeId node : first) node == first[0] ? proposal.OnFailure(node, kSilent) : proposal.OnAnswer(node, {});
  const std::vector<NodeId> second = Asked(proposal, view);
  EXPECT_THAT(second, Not(Contains(first[0])));
  EXPECT_THAT(second, UnorderedElementsAreArray(proposal.entry().Holders()));
}

TEST(Proposal, AnAnswerWaitsForAThirdNode) {
  EXPECT_EQ(CarryOut(AnsweredRun(RunStage::kRecorded), ViewOf(3), {{NodeId{0}, kSilent}}).error().kind,
            ErrorKind::kUnavailable);
}

TEST(Proposal, AFullDiskIsAnErrorOnlyIfNoOtherNodeWillDo) {
  const Failures full = {{NodeId{0}, kDiskFull}};
  EXPECT_EQ(CarryOut(AnsweredRun(RunStage::kRecorded), ViewOf(3), full).error().message, kDiskFull.message);
  EXPECT_TRUE(CarryOut(AnsweredRun(RunStage::kSettled), ViewOf(4), full)->acknowledged());
}

TEST(Proposal, AJobIsTakenOnlyWithThreeCopies) {
  RunEntry job = AnsweredRun(RunStage::kOpen);
  job.status = RunStatus::kQueued;
  EXPECT_EQ(CarryOut(job, ViewOf(3), {{NodeId{0}, kSilent}}).error().kind, ErrorKind::kUnavailable);
  EXPECT_EQ(CarryOut(job, ViewOf(4), {{NodeId{0}, kSilent}})->Holders().size(), 3);
}

TEST(Proposal, ARepairAfterARestartAsksOnlyThatNode) {
  ClusterView view = ViewOf(3);
  Proposal repair = Proposal::ForRepair(*CarryOut(AnsweredRun(RunStage::kSettled), view));
  Restart(view, NodeId{1});
  EXPECT_THAT(Asked(repair, view), ElementsAre(NodeId{1}));
}

TEST(Proposal, ARepairNeverTakesACopyAway) {
  ClusterView view = ViewOf(3);
  Proposal repair = Proposal::ForRepair(*CarryOut(AnsweredRun(RunStage::kSettled), view));
  view.live.erase(NodeId{0});
  Restart(view, NodeId{1});
  for (const NodeId node : Asked(repair, view)) repair.OnAnswer(node, {});
  EXPECT_TRUE(std::holds_alternative<Proposal::Secured>(*repair.Next(view)));
  EXPECT_TRUE(repair.entry().acknowledged());
}

TEST(Proposal, ARepairNeverGivesUpAHolderWhoseDiskIsFullForOneThatIsDead) {
  for (const auto& [dead, full] : {std::pair(0, 1), {1, 0}, {1, 2}}) {
    ClusterView view = ViewOf(4);
    RunEntry entry = *CarryOut(AnsweredRun(RunStage::kSettled), view);
    entry.parts.resize(1);
    const std::vector<NodeId> before = NodesOf(entry.parts[0].holders);
    view.live.erase(before[dead]);
    Proposal repair = Proposal::ForRepair(entry);
    while (!std::holds_alternative<Proposal::Secured>(*repair.Next(view))) {
      for (const NodeId node : Asked(repair, view))
        node == before[full] ? repair.OnFailure(node, kDiskFull) : repair.OnAnswer(node, {});
    }
    EXPECT_THAT(repair.entry().Holders(), UnorderedElementsAreArray(view.LiveNodes()));
  }
}

// The first holder of the results comes back, and declines whenever it may. Returns whether it still holds a part.
bool StaysThoughItDeclines(ClusterView view, const Failures& failing = {}) {
  Proposal repair = Proposal::ForRepair(*CarryOut(AnsweredRun(RunStage::kSettled), view));
  const std::vector<NodeId> before = NodesOf(repair.entry().results()->holders);
  Restart(view, before[0]);
  while (!std::holds_alternative<Proposal::Secured>(*repair.Next(view))) {
    for (const NodeId node : Asked(repair, view)) {
      if (repair.MayDecline(node)) {
        EXPECT_EQ(node, before[0]);
        repair.OnDeclined(node);
      } else if (failing.contains(node) && std::ranges::count(before, node) == 0) {
        repair.OnFailure(node, failing.at(node));
      } else {
        repair.OnAnswer(node, {});
      }
    }
  }
  for (const Part& part : repair.entry().parts) EXPECT_EQ(CopiesOf(part, view).proven, 3);
  return std::ranges::count(repair.entry().Holders(), before[0]) > 0;
}

TEST(Proposal, AHolderThatDeclinesIsReplaced) { EXPECT_FALSE(StaysThoughItDeclines(ViewOf(9))); }

TEST(Proposal, AHolderThatDeclinesStaysIfNoOtherIsAsGood) {
  EXPECT_TRUE(StaysThoughItDeclines(ViewOf(3)));

  Failures all_full;
  for (const NodeId node : ViewOf(9).LiveNodes()) all_full[node] = kDiskFull;
  EXPECT_TRUE(StaysThoughItDeclines(ViewOf(9), all_full));
}

TEST(Proposal, AHolderThatDeclinesStaysIfItsHostHasNoOtherNode) {
  ClusterView view = ViewOf(4);
  view.hosts = {0, 1, 2, 2};
  RunEntry entry = *CarryOut(AnsweredRun(RunStage::kSettled), view);
  Proposal repair = Proposal::ForRepair(std::move(entry));
  Restart(view, NodeId{0});
  EXPECT_THAT(Asked(repair, view), ElementsAre(NodeId{0}));
  repair.OnDeclined(NodeId{0});
  EXPECT_THAT(Asked(repair, view), ElementsAre(NodeId{0}));
  EXPECT_FALSE(repair.MayDecline(NodeId{0}));
}

TEST(Proposal, APartThatTwoNodesCannotFetchIsLeftAsItWas) {
  ClusterView view = ViewOf(9);
  const RunEntry before = *CarryOut(AnsweredRun(RunStage::kSettled), view);
  for (const Part& part : before.parts) view.live.erase(part.holders[0].node);
  Proposal repair = Proposal::ForRepair(before);
  while (!std::holds_alternative<Proposal::Secured>(*repair.Next(view))) {
    const bool is_left = !repair.left_parts().empty();
    for (const NodeId node : Asked(repair, view)) {
      const auto holds_program = [&](const RunEntry& entry) {
        return std::ranges::count(entry.parts[0].holders, node, &Member::node) > 0;
      };
      const bool must_fetch = !is_left && holds_program(repair.entry()) && !holds_program(before);
      must_fetch ? repair.OnUnobtainable(node, 0, kSilent) : repair.OnAnswer(node, {});
    }
  }
  EXPECT_EQ(repair.entry().parts[0], before.parts[0]);
  EXPECT_EQ(CopiesOf(*repair.entry().results(), view).proven, 3);
}

TEST(Proposal, ARepairByANodeThatKnowsOfTooFewNodesTakesNoCopyAway) {
  Proposal repair = Proposal::ForRepair(*CarryOut(AnsweredRun(RunStage::kSettled), ViewOf(3)));
  ClusterView view = ViewOf(2);
  Restart(view, NodeId{0});
  for (const NodeId node : Asked(repair, view)) repair.OnAnswer(node, {});
  EXPECT_TRUE(repair.entry().acknowledged());
}

TEST(Proposal, ARepairThatFallsShortKeepsEveryPlaceToLook) {
  RunEntry entry = AnsweredRun(RunStage::kSettled);
  for (Part& part : entry.parts) {
    for (std::uint32_t id = 0; id < 6; ++id) part.holders.push_back({NodeId{id}, kUnproven});
  }
  Proposal repair = Proposal::ForRepair(entry);
  for (std::uint32_t id = 0; id < 6; ++id) repair.OnFailure(NodeId{id}, kSilent);
  ASSERT_TRUE(std::holds_alternative<Proposal::Secured>(*repair.Next(ViewOf(6))));
  EXPECT_EQ(repair.entry().parts, entry.parts);
}

TEST(Proposal, TwoNodesNeverAcknowledge) {
  EXPECT_FALSE(CarryOut(AnsweredRun(RunStage::kSettled), ViewOf(2))->acknowledged());
}

TEST(Proposal, NobodyHearsThatARunIsSettledOnAHolderThatHasYetToKeepIt) {
  const ClusterView view = ViewOf(5);
  Proposal proposal = Proposal::ForSettling(CarryOut(AnsweredRun(RunStage::kRecorded), view).value(), {});
  const std::vector<NodeId> first = Asked(proposal, view);
  EXPECT_EQ(proposal.entry().stage, RunStage::kSettled) << "with no fault, one round is enough";
  for (const NodeId node : first) node == first[0] ? proposal.OnFailure(node, kSilent) : proposal.OnAnswer(node, {});
  for (const RunStage stage : {RunStage::kRecorded, RunStage::kSettled}) {
    const std::vector<NodeId> asked = Asked(proposal, view);
    EXPECT_EQ(proposal.entry().stage, stage);
    EXPECT_THAT(asked, UnorderedElementsAreArray(proposal.entry().Holders()));
    for (const NodeId node : asked) proposal.OnAnswer(node, {});
  }
  EXPECT_TRUE(std::holds_alternative<Proposal::Secured>(*proposal.Next(view)));
}

}  // namespace
}  // namespace tine
