#include "cluster/catalog/upkeep.h"

#include "cluster/catalog/example_cluster.h"
#include "cluster/catalog/run_repair.h"
#include "cluster/catalog/run_table.h"
#include "runs/run/replay_name.h"

namespace tine {
namespace {

using enum RunStage;
using enum Verdict;

constexpr NodeId kHolder{0};
constexpr NodeId kOther{4};

// Nodes 0, 1 and 2 hold all of it.
RunEntry HeldRun(RunStage stage, std::uint64_t version) {
  RunEntry entry = AnsweredRun(stage);
  entry.version = version;
  if (stage == kOpen) entry.status = RunStatus::kRunning;
  for (Part& part : entry.parts) part.holders = Place(ViewOf(3), PlacementKey());
  return entry;
}

StoredEntry InEtcd(RunStage stage, std::uint64_t version) { return {HeldRun(stage, version), 100}; }

TEST(Upkeep, EachShardHasOneSteward) {
  const ClusterView view = ViewOf(50);
  std::size_t shards = 0;
  for (const NodeId node : view.LiveNodes()) shards += StewardedShards(view, node).size();
  EXPECT_EQ(shards, RunTable::kShards);
}

TEST(Upkeep, ARepairThatFindsNoCopyOfAPartLeavesItsHoldersUnproven) {
  ClusterView view = ViewOf(3);
  for (const NodeId node : view.LiveNodes()) Restart(view, node);
  RunRepair repair(InEtcd(kSettled, 4));
  constexpr std::uint32_t kLostPart = 1;
  for (repair.Step(view); !repair.is_over(); repair.Step(view)) {
    const NodeId node = *repair.wanted().begin();
    MendRuns::Outcome outcome = MendRuns::Unobtainable{kLostPart, {ErrorKind::kNotFound, "no node has it"}};
    if (std::ranges::count(repair.Ask(node).left_parts, kLostPart) > 0) outcome = Done();
    repair.OnReply(node, outcome);
  }
  const std::optional<RunEntry> written = repair.Outcome();
  ASSERT_TRUE(written);
  ASSERT_THAT(written->parts[kLostPart].holders, testing::SizeIs(kCopies));
  for (const Member& holder : written->parts[kLostPart].holders) EXPECT_EQ(holder.incarnation, kUnproven);
}

TEST(Upkeep, AReplayThatItsCommandHasLeftIsPurgedUnlessItWasToBeKept) {
  using namespace std::chrono_literals;
  RunEntry entry = HeldRun(kSettled, 4);
  entry.level = kLevelOfEvidence;
  entry.spec = {.given_log = FileNamed("log"), .name = NameOfReplay(RunId{9}), .attended = true, .trail_bytes = 0};
  EXPECT_EQ(WhatIsDue(entry, {}, 59min), Due::kNothing);
  EXPECT_EQ(WhatIsDue(entry, {}, 1h), Due::kPurge);
  entry.spec.trail_bytes = 1;
  EXPECT_EQ(WhatIsDue(entry, {}, 1h), Due::kNothing);
}

TEST(Upkeep, ASlowNodeIsNoStewardAndKeepsOnlyRunsThatHaveComeFar) {
  using namespace std::chrono_literals;
  ClusterView view = ViewOf(4);
  const NodeId slow = *First(PlacementKey{0}, view.LiveNodes());
  RunEntry entry = HeldRun(kOpen, 2);
  entry.lead = {slow, view.live.at(slow)};
  entry.start_time = 1h;
  EXPECT_FALSE(NeedsAnotherLead(entry, view, 1h + 1s));
  view.slow = {slow};
  EXPECT_TRUE(StewardedShards(view, slow).empty());
  EXPECT_TRUE(NeedsAnotherLead(entry, view, 1h + 1s));
  EXPECT_FALSE(NeedsAnotherLead(entry, view, 2h));
  entry.stage = kRecorded;
  EXPECT_TRUE(NeedsAnotherLead(entry, view, 2h));
}

TEST(Upkeep, AHolderIsReplacedWhenLostAndProvedAgainWhenRestarted) {
  const RunEntry entry = HeldRun(kSettled, 4);
  ClusterView view = ViewOf(5);
  EXPECT_FALSE(NeedsRepair(entry, view, {}));
  Restart(view, kHolder);
  EXPECT_TRUE(NeedsRepair(entry, view, {}));
  view.live.erase(kHolder);
  EXPECT_FALSE(NeedsRepair(entry, view, {}));
  EXPECT_TRUE(NeedsRepair(entry, view, {kHolder}));
}

TEST(Upkeep, ADrainingHolderIsReplacedOnceAnotherCanTakeItsPlace) {
  for (const std::uint32_t nodes : {3, 4}) {
    ClusterView view = ViewOf(nodes);
    view.inactive = {kHolder};
    EXPECT_EQ(NeedsRepair(HeldRun(kSettled, 4), view, {}), nodes == 4);
  }
}

TEST(Upkeep, AFourthHolderIsDroppedOnceThreeAreProved) {
  ClusterView view = ViewOf(4);
  view.live.erase(NodeId{3});
  RunEntry entry = AnsweredRun(kSettled);
  for (Part& part : entry.parts) part.holders = Place(view, PlacementKey{});
  EXPECT_FALSE(NeedsRepair(entry, view, {}));
  entry.parts[0].holders.push_back({NodeId{3}, kUnproven});
  EXPECT_TRUE(NeedsRepair(entry, view, {}));
}

TEST(Upkeep, AHolderThatStaysSlowIsReplacedOnlyByAQuickOne) {
  const RunEntry entry = HeldRun(kSettled, 4);
  ClusterView view = ViewOf(4);
  view.slow = {kHolder};
  EXPECT_FALSE(NeedsRepair(entry, view, {}));
  EXPECT_TRUE(NeedsRepair(entry, view, {kHolder}));
  for (const auto& [node, incarnation] : view.live) view.slow.insert(node);
  EXPECT_FALSE(NeedsRepair(entry, view, {kHolder}));
}

TEST(Upkeep, ARunExpiresByItsStatusAndTheLatestOfItsTimes) {
  using namespace std::chrono_literals;
  RunEntry entry = HeldRun(kSettled, 4);
  entry.spec.submit_time = 100s;
  entry.end_time = 50s;
  EXPECT_FALSE(HasExpired(entry, {.ok = 10s}, 109s));
  EXPECT_TRUE(HasExpired(entry, {.ok = 10s}, 110s));
  entry.status = RunStatus::kFailed;
  EXPECT_FALSE(HasExpired(entry, {.ok = 10s}, 24h));
  EXPECT_FALSE(HasExpired(HeldRun(kRecorded, 3), {10s, 10s}, 24h));
}

TEST(Upkeep, AFencedLeadsLateWordDoesNotUnsettleARun) {
  EXPECT_FALSE(Supersedes(HeldRun(kRecorded, 9), HeldRun(kSettled, 4)));
  EXPECT_TRUE(Supersedes(HeldRun(kSettled, 4), HeldRun(kRecorded, 9)));
}

TEST(Upkeep, ACopyMadeForARepairStaysUntilThatRepairIsDecided) {
  const RunEntry proposed = HeldRun(kSettled, 5);
  EXPECT_EQ(Judge(kOther, proposed, InEtcd(kSettled, 4)), kLeave);
  EXPECT_EQ(Judge(kOther, proposed, InEtcd(kSettled, 5)), kRelease);
  EXPECT_EQ(Judge(kHolder, proposed, InEtcd(kSettled, 5)), kTrim);
}

TEST(Upkeep, NothingIsLetGoBeforeTheRunIsSettled) {
  EXPECT_EQ(Judge(kOther, HeldRun(kRecorded, 3), InEtcd(kOpen, 9)), kLeave);
  EXPECT_EQ(Judge(kOther, HeldRun(kRecorded, 3), InEtcd(kRecorded, 9)), kLeave);
}

TEST(Upkeep, OnlyATombstoneMeansThatARunWasRemoved) {
  const RunEntry held = HeldRun(kSettled, 4);
  EXPECT_EQ(Judge(kHolder, held, InEtcd(kRemoved, 5)), kRelease);
  EXPECT_EQ(Judge(kHolder, held, StoredEntry()), kRestore);
  EXPECT_EQ(Judge(kHolder, held, InEtcd(kOpen, 2)), kRestore);
  EXPECT_EQ(Judge(kHolder, HeldRun(kRecorded, 3), StoredEntry()), kLeave);
}

TEST(Upkeep, ATombstoneThatIsOlderThanTheCopyDoesNotDeleteIt) {
  RunEntry held = HeldRun(kSettled, 7);
  EXPECT_EQ(Judge(kHolder, held, InEtcd(kRemoved, 6)), kRestore);
  EXPECT_EQ(Judge(kHolder, held, InEtcd(kRemoved, 7)), kRestore);
  held.binned.emplace();
  EXPECT_EQ(Judge(kHolder, held, InEtcd(kRemoved, 6)), kRelease);
}

TEST(Upkeep, ARunInTheBinIsKeptAndRepairedUntilItsTimeAndStartsAfreshIfRestored) {
  using namespace std::chrono_literals;
  StoredEntry current = InEtcd(kSettled, 5);
  RunEntry& entry = current.entry;
  entry.binned = {100s};
  EXPECT_EQ(Judge(kHolder, HeldRun(kSettled, 4), current), kTrim);
  ClusterView view = ViewOf(5);
  view.live.erase(kHolder);
  EXPECT_TRUE(NeedsRepair(entry, view, {kHolder}));
  EXPECT_FALSE(HasExpired(entry, {10s, 10s}, 24h));
  EXPECT_EQ(PurgeTime(entry, {.bin = 10s}), 110s);
  EXPECT_EQ(PurgeTime(entry, Longer({.bin = 10s}, {.bin = 0s})), std::nullopt);

  entry.binned.reset();
  entry.restore_time = 200s;
  EXPECT_FALSE(HasExpired(entry, {10s, 10s}, 209s));
  EXPECT_TRUE(HasExpired(entry, {10s, 10s}, 210s));
}

TEST(Upkeep, ALogIsKeptUntilEtcdNamesALaterOne) {
  StoredEntry current = InEtcd(kOpen, 2);
  EXPECT_FALSE(IsObsolete({Epoch{1}, 2}, current));
  current.entry.log = LogPlace{.generation = {Epoch{1}, 2}};
  EXPECT_TRUE(IsObsolete({Epoch{1}, 1}, current));
  EXPECT_FALSE(IsObsolete({Epoch{1}, 2}, current));
  EXPECT_FALSE(IsObsolete({Epoch{2}, 1}, current));
}

TEST(Upkeep, OnlyARunWithNothingToShowGivesUpWhatIsLost) {
  RunEntry entry = AnsweredRun(RunStage::kSettled);
  EXPECT_FALSE(GiveUpParts(entry));
  entry.status = RunStatus::kAborted;
  EXPECT_FALSE(GiveUpParts(entry));
  EXPECT_EQ(entry.parts, AnsweredRun(RunStage::kSettled).parts);
  std::erase_if(entry.parts, std::mem_fn(&Part::is_output));
  EXPECT_TRUE(GiveUpParts(entry));
  EXPECT_FALSE(NeedsRepair(entry, ViewOf(3), {}));
}

TEST(Upkeep, ASubmissionHasTimeToReadEachOfManySmallInputsFromASlowDisk) {
  constexpr std::size_t kInputs = 4500;
  constexpr std::chrono::milliseconds kTwoSlowReads{70};
  const RunEntry entry{.parts = std::vector(kInputs, Part{.file = {.size = kChunkBytes + 1}})};
  EXPECT_GT(SubmitTime(entry) / 2, 2 * kInputs * kTwoSlowReads);
}

}  // namespace
}  // namespace tine
