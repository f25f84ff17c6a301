#include "cluster/catalog/repair_queue.h"

#include "cluster/catalog/example_cluster.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;
using testing::SizeIs;

// Of six nodes, 0 and 1 are lost, and 2 has restarted.
class RepairQueueTest : public testing::Test {
 protected:
  RepairQueueTest() {
    for (const NodeId node : lost_) view_.live.erase(node);
    Restart(view_, NodeId{2});
  }

  void Add(std::uint64_t run, std::initializer_list<std::uint32_t> holders, FileRef file = FileNamed("program")) {
    RunEntry& entry = runs_.emplace_back(RunEntry{.id = RunId{run}, .parts = {{file}}}, 1).entry;
    for (const std::uint32_t node : holders) entry.parts[0].holders.push_back({NodeId{node}, etcd::Incarnation{1}});
  }

  // As a steward does. Each holder that has restarted says that it lacks the runs that are `lacking`, or else all.
  std::size_t Plan(RepairQueue::Time now = {}, const std::optional<std::vector<RunId>>& lacking = {},
                   std::uint64_t memory_bytes = 1 << 30) {
    std::map<RunId, const StoredEntry*> by_id;
    RunIndex index;
    for (const StoredEntry& run : runs_) index.Set(run), by_id[run.entry.id] = &run;
    const auto questions = [&] { return index.Questions(view_, [](NodeId /*node*/) { return false; }); };
    for (auto some = questions(); !some.empty(); some = questions()) {
      for (const CheckCopies& question : some) {
        std::vector<RunId> all;
        for (const auto& [run, digest] : question.runs) all.push_back(run);
        index.OnAnswer(question, lacking.value_or(all));
      }
    }
    const RunIndex::Backlog backlog =
        index.FindNeedy(view_, lost_, [&](RunId run) { return queue_.IsPutOff(run, now); });
    queue_.Plan(backlog, view_, memory_bytes);
    for (auto unread = queue_.TakeUnread(); !unread.empty(); unread = queue_.TakeUnread()) {
      for (const NeedyRun& needy : unread) queue_.Add(needy, *by_id.at(needy.run), view_);
    }
    return backlog.runs.size() + backlog.put_off.size();
  }

  // The runs of each message that goes to the holder. The messages stay unanswered, in `sent_`.
  std::vector<std::vector<RunId>> Send(std::uint32_t holder) {
    std::vector<std::vector<RunId>> batches;
    for (const RepairQueue::Message& message : queue_.TakeMessages()) {
      sent_.push_back(message);
      if (message.holder != NodeId{holder}) continue;
      batches.emplace_back();
      for (const MendRuns::Run& run : message.request.runs) batches.back().push_back(run.entry.id);
    }
    return batches;
  }

  // Every holder but `mute` gives that answer to all that it is sent, until nothing more is.
  void Answer(const MendRuns::Outcome& outcome, std::optional<NodeId> mute = {}) {
    const auto speaks = [&](const RepairQueue::Message& message) { return message.holder != mute; };
    for (Send(0); std::ranges::any_of(sent_, speaks); Send(0)) {
      const auto message = std::ranges::find_if(sent_, speaks);
      queue_.OnReply(message->id, MendRuns::Reply(message->request.runs.size(), outcome), view_);
      sent_.erase(message);
    }
  }

  // The holders that are to be written for each run that is over.
  std::map<RunId, std::vector<NodeId>> Finished() {
    std::map<RunId, std::vector<NodeId>> holders;
    for (auto batch = queue_.TakeFinished(); !batch.empty(); batch = queue_.TakeFinished()) {
      for (const RunRepair& repair : batch) {
        holders[repair.before().entry.id] = repair.Outcome().value_or(RunEntry()).Holders();
      }
    }
    return holders;
  }

  const std::set<NodeId> lost_ = {NodeId{0}, NodeId{1}};
  ClusterView view_ = ViewOf(6);
  std::vector<RepairQueue::Message> sent_;
  std::vector<StoredEntry> runs_;
  RepairQueue queue_;
};

TEST_F(RepairQueueTest, TheFewestCopiesComeFirst) {
  Add(1, {3, 4, 5});
  Add(2, {2, 3, 4});
  Add(3, {0, 2, 4});
  Add(4, {0, 1, 2});
  EXPECT_EQ(Plan(), 3);
  EXPECT_THAT(Send(2), ElementsAre(ElementsAre(RunId{4}, RunId{3}, RunId{2})));
}

TEST_F(RepairQueueTest, ASharedProgramDoesNotHideTheRunsWhoseOwnResultsAreInDanger) {
  for (std::uint64_t run = 1; run <= 1000; ++run) {
    Add(run, {0, 1, 3});
    std::vector<Part>& parts = runs_.back().entry.parts;
    parts.push_back({.file = FileNamed(std::to_string(run)), .holders = parts[0].holders});
    if (run % 100 != 0) parts[1].holders[0].node = NodeId{4};
  }
  Plan();
  std::vector<RunId> first = Send(3).at(0);
  first.resize(11);
  EXPECT_THAT(first, testing::Contains(RunId{1}));  // It stands for the program.
  for (std::uint64_t run = 100; run <= 1000; run += 100) EXPECT_THAT(first, testing::Contains(RunId{run}));
}

TEST_F(RepairQueueTest, ANewLossOvertakesABacklog) {
  for (std::uint64_t run = 1; run < 1000; ++run) Add(run, {2, 3, 4}, FileNamed(std::to_string(run)));
  Plan();
  EXPECT_THAT(Send(2), AllOf(SizeIs(RepairQueue::kMessagesPerHolder), Each(SizeIs(RepairQueue::kBatchRuns))));
  Add(1000, {0, 1, 2});
  Plan();
  queue_.OnReply(sent_.front().id, MendRuns::Reply(RepairQueue::kBatchRuns), view_);
  EXPECT_EQ(Send(2).at(0).front(), RunId{1000});
}

TEST_F(RepairQueueTest, ANewLossOvertakesABacklogThatSharesItsFile) {
  for (std::uint64_t run = 1; run < 1000; ++run) Add(run, {2, 3, 4});
  Plan();
  EXPECT_THAT(Send(2), AllOf(Not(IsEmpty()), Each(SizeIs(RepairQueue::kBatchRuns))));
  Add(1000, {0, 1, 2});
  Plan();
  queue_.OnReply(sent_.front().id, MendRuns::Reply(RepairQueue::kBatchRuns), view_);
  EXPECT_EQ(Send(2).at(0).front(), RunId{1000});
}

TEST_F(RepairQueueTest, OfARestartedHoldersCopiesOnlyThoseThatAreGoneOrDamagedAreRepaired) {
  for (std::uint64_t run = 1; run <= 1000; ++run) Add(run, {2, 3, 4}, FileNamed(std::to_string(run)));
  Add(1001, {2, 4, 5}, FileNamed("gone"));
  Add(1002, {2, 4, 5}, FileNamed("1"));
  runs_.back().entry.parts[0].holders[0].incarnation = kUnproven;
  EXPECT_EQ(Plan({}, std::vector{RunId{1001}}), 2);
  EXPECT_THAT(Send(2), ElementsAre(ElementsAre(RunId{1001}, RunId{1002})));
}

TEST_F(RepairQueueTest, ALossFindsRoomBesideWhatCanWaitAndIsNotWeighedDownWithIt) {
  for (std::uint64_t run = 1; run <= 1000; ++run) Add(run, {2, 3, 4});
  Plan();
  EXPECT_THAT(Send(2), ElementsAre(SizeIs(RepairQueue::kBatchRuns)));
  Add(1001, {2, 4, 5}, FileNamed("gone"));
  Plan();
  EXPECT_THAT(Send(2), ElementsAre(ElementsAre(RunId{1001})));
  Answer(Done());
  EXPECT_THAT(Finished(), SizeIs(1001));
}

TEST_F(RepairQueueTest, OfEqualsTheOneThatHasWaitedLongestGoesFirst) {
  for (const std::uint64_t run : {1, 2}) Add(run, {2, 3, 4}, FileNamed(std::to_string(run)));
  runs_[0].revision = 5;
  Plan();
  EXPECT_THAT(Send(2), ElementsAre(ElementsAre(RunId{2}, RunId{1})));
}

TEST_F(RepairQueueTest, AHolderThatWasSilentWhileARunAwaitedItsTurnKeepsItsCopy) {
  Add(1, {2, 3, 4});
  view_.silent = {NodeId{3}};
  Plan();
  view_.silent.clear();
  Plan();
  Answer(Done());
  EXPECT_THAT(Finished(), ElementsAre(Pair(RunId{1}, testing::UnorderedElementsAre(NodeId{2}, NodeId{3}, NodeId{4}))));
}

TEST_F(RepairQueueTest, SoDoesOneThatIsKilledInTheMiddleOfARepairThatCanWaitAndComesBack) {
  for (const std::uint64_t run : {1, 2}) Add(run, {2, 3, 4});
  Plan();
  Send(2);
  queue_.OnReply(std::exchange(sent_, {}).at(0).id, Fail(ErrorKind::kUnavailable, "gone"), view_);
  Restart(view_, NodeId{2});
  Plan();
  Answer(Done());
  EXPECT_THAT(Finished().at(RunId{2}), testing::UnorderedElementsAre(NodeId{2}, NodeId{3}, NodeId{4}));
}

TEST_F(RepairQueueTest, ARepairIsDroppedOnceItsHolderIsBackWithItsCopy) {
  Add(1, {0, 3, 4});
  Plan();
  Send(3);
  view_.live[NodeId{0}] = etcd::Incarnation{2};
  EXPECT_EQ(Plan({}, std::vector<RunId>()), 0);
  Answer(Done());
  EXPECT_THAT(Finished(), IsEmpty());
}

TEST_F(RepairQueueTest, ALargeFileGoesWithOnlyTheRunsThatShareIt) {
  const FileRef large{1ULL << 40, FileNamed("large").root};
  Add(1, {0, 3, 4});
  for (const std::uint64_t run : {2, 3}) Add(run, {0, 3, 4}, large);
  Plan();
  EXPECT_THAT(Send(3), ElementsAre(ElementsAre(RunId{1}), ElementsAre(RunId{2}, RunId{3})));
}

TEST_F(RepairQueueTest, ResultsAreAsLargeAsTheFilesThatTheyName) {
  for (const std::uint64_t run : {1, 2}) {
    Add(run, {0, 3, 4}, FileNamed(std::to_string(run)));
    runs_.back().entry.parts[0].named_bytes = 1ULL << 30;
  }
  Plan();
  EXPECT_THAT(Send(3), ElementsAre(SizeIs(1), SizeIs(1)));
}

TEST_F(RepairQueueTest, AFailedRepairIsPutOffButNeverDropped) {
  Add(1, {0, 3, 4});
  RepairQueue::Time now;
  for (int tries = 0; tries < 100; ++tries, now += 1min) {
    Plan(now);
    Answer(Error{ErrorKind::kAbort, "the disk is full"});
    ASSERT_THAT(Finished(), ElementsAre(Pair(RunId{1}, IsEmpty())));
    queue_.PutOff(RunId{1}, now);
    EXPECT_EQ(Plan(now), 1);
    EXPECT_THAT(queue_.TakeMessages(), IsEmpty());
  }
}

TEST_F(RepairQueueTest, AHolderThatNeverAnswersDelaysOnlyTheRunsThatNeedIt) {
  const NodeId slow{5};
  for (std::uint64_t run = 1; run <= 4000; ++run) Add(run, {0, 3, run % 2 ? 4U : 5U}, FileNamed(std::to_string(run)));
  Plan();
  Answer(Done(), slow);
  const auto finished = Finished();
  EXPECT_GT(finished.size(), 800);  // Half have no copy on it, and half of those are not given one.
  EXPECT_THAT(finished, Each(Pair(testing::_, AllOf(SizeIs(3), Not(testing::Contains(slow))))));

  // Once it is shunned, the rest go on without its answer.
  view_.inactive.insert(slow);
  std::erase_if(runs_, [&](const StoredEntry& stored) { return finished.contains(stored.entry.id); });
  Plan();
  Answer(Done(), slow);
  EXPECT_EQ(finished.size() + Finished().size(), 4000);
}

TEST_F(RepairQueueTest, WhatAHolderKeptForAnEarlierChoiceDoesNotCount) {
  Add(1, {0, 3, 4});
  Plan();
  Send(0);
  const auto is_new = [](const auto& message) { return message.holder != NodeId{3} && message.holder != NodeId{4}; };
  const auto newcomer = std::ranges::find_if(sent_, is_new);
  queue_.OnReply(newcomer->id, Fail(ErrorKind::kUnavailable, "gone"), view_);
  sent_.erase(newcomer);
  for (const auto& message : std::exchange(sent_, {})) queue_.OnReply(message.id, MendRuns::Reply(1), view_);
  EXPECT_THAT(Send(3), SizeIs(1));
  EXPECT_THAT(sent_, SizeIs(3));
}

// Without etcd, a client is shown the first three holders in some node's copy of the entry.
TEST_F(RepairQueueTest, NoHolderCountsANewcomerThatHasYetToGetItsCopy) {
  Add(1, {0, 1, 3});
  Plan();
  Send(0);
  ASSERT_THAT(sent_, SizeIs(3));
  for (const RepairQueue::Message& message : sent_) {
    std::vector<NodeId> named = message.request.runs.at(0).entry.Holders();
    for (const RepairQueue::Message& other : sent_) EXPECT_THAT(named, testing::Contains(other.holder));
    named.resize(kCopies);
    EXPECT_THAT(named, Each(testing::AnyOf(NodeId{0}, NodeId{1}, NodeId{3}, message.holder)));
  }
}

// Three holders in that copy would have it called acknowledged.
TEST_F(RepairQueueTest, NorDoesAHolderOfARunThatHadFewerThanThree) {
  Add(1, {3});
  Plan();
  Send(0);
  ASSERT_THAT(sent_, SizeIs(3));
  for (const RepairQueue::Message& message : sent_) {
    EXPECT_THAT(message.request.runs.at(0).entry.Holders(), Each(testing::AnyOf(NodeId{3}, message.holder)));
  }
  Answer(Done());
  EXPECT_THAT(Finished(), ElementsAre(Pair(RunId{1}, SizeIs(3))));
}

// Two holders are slow, and there is only one node to take a place. Each of the two leaves one part, and keeps the
// other.
TEST_F(RepairQueueTest, AHolderThatIsToLeaveOnePartStillListsThreeForIt) {
  view_.slow = {NodeId{2}, NodeId{3}};
  Add(1, {4, 2, 3});
  std::vector<Part>& parts = runs_[0].entry.parts;
  parts.push_back({.file = FileNamed("input"), .holders = parts[0].holders});
  std::swap(parts[1].holders[1], parts[1].holders[2]);
  Plan();
  Send(0);
  ASSERT_THAT(sent_, SizeIs(4));
  for (const RepairQueue::Message& message : sent_) {
    const MendRuns::Run& run = message.request.runs.at(0);
    for (const Part& part : run.entry.parts) EXPECT_THAT(part.holders, SizeIs(testing::Ge(kCopies)));
    // It is not to fetch what it is about to give up.
    if (message.holder == NodeId{3}) EXPECT_THAT(run.left_parts, ElementsAre(0));
    if (message.holder == NodeId{2}) EXPECT_THAT(run.left_parts, ElementsAre(1));
  }
}

TEST_F(RepairQueueTest, AReplyAboutAnEntryThatHasSinceChangedDoesNotCount) {
  Add(1, {2, 3, 4});
  Plan();
  Send(2);
  ++runs_[0].revision;
  Plan();
  Send(2);
  queue_.OnReply(sent_.front().id, MendRuns::Reply(1), view_);
  EXPECT_THAT(Finished(), IsEmpty());
  queue_.OnReply(sent_.back().id, MendRuns::Reply(1), view_);
  EXPECT_THAT(Finished(), SizeIs(1));
}

TEST_F(RepairQueueTest, OfMoreRunsThanFitInMemoryTheMostUrgentAreChosenAndTheRestGetTheirTurn) {
  for (std::uint64_t run = 0; run < 1000; ++run) Add(run, {0, 3, 4}, FileNamed(std::to_string(run)));
  Add(1000, {0, 1, 3}, FileNamed("last copy"));
  const auto choose = [&](std::uint64_t memory_bytes) {
    EXPECT_EQ(Plan({}, {}, memory_bytes), runs_.size());
    Answer(Done());
    return Finished();
  };
  EXPECT_THAT(choose(1 << 30), SizeIs(runs_.size()));
  EXPECT_THAT(choose(1), ElementsAre(testing::Key(RunId{1000})));
  EXPECT_THAT(choose(256 << 10), SizeIs(AllOf(testing::Gt(10), testing::Lt(128))));
  queue_.PutOff(RunId{1000}, {});
  EXPECT_THAT(choose(1), ElementsAre(testing::Key(RunId{0})));
}

}  // namespace
}  // namespace tine
