#include "cluster/catalog/census.h"

#include "cluster/catalog/example_cluster.h"
#include "cluster/catalog/upkeep.h"
#include "cluster/etcd/memory_store.h"

namespace tine {
namespace {

using enum RunStage;
using testing::ElementsAre;

constexpr etcd::Era kBefore{5};
constexpr etcd::Era kNow{6};

RunEntry Entry(RunStage stage, etcd::Era era, std::uint64_t writes, std::vector<std::uint32_t> holders = {0, 1, 2}) {
  RunEntry entry = AnsweredRun(stage);
  entry.version = RunEntry::FirstVersionOf(era) + writes;
  if (stage == kOpen) entry.status = RunStatus::kRunning, entry.parts.pop_back();
  for (Part& part : entry.parts) {
    for (const std::uint32_t id : holders) part.holders.push_back({NodeId{id}, etcd::Incarnation{9}});
  }
  return entry;
}

StoredEntry InEtcd(RunEntry entry) { return {std::move(entry), 100}; }

Census WithLostDisks(std::uint32_t count) {
  Census census{.era = kNow};
  while (census.lost.size() < count) census.lost.push_back(NodeId(census.lost.size()));
  return census;
}

TEST(Census, ANodeThatIsEmptiedAndLaterRemovedUnheardIsOneLoss) {
  Census census{.lost = {NodeId{3}}};
  ClusterConfig cluster{.nodes = std::vector<HostPort>(5)};
  census.Follow(cluster);
  cluster.inactive = {{NodeId{3}, NodeState::kRemoved}, {NodeId{4}, NodeState::kRemoved}};
  census.Follow(cluster);
  EXPECT_TRUE(census.may_have_lost_runs());
  EXPECT_FALSE(census.has_lost_three());
  census.Hear(NodeId{0}, /*disk_is_blank=*/true);
  EXPECT_TRUE(census.has_lost_three());
}

// While it is contested, every write of the census loses.
class ContestedStore : public etcd::MemoryStore {
 public:
  Result<etcd::Outcome> Commit(const etcd::Transaction& transaction) override {
    etcd::Transaction changed = transaction;
    for (etcd::Unchanged& condition : changed.conditions) {
      if (is_contested && condition.key == "/tine/census") ++condition.modified;
    }
    return MemoryStore::Commit(changed);
  }
  bool is_contested = false;
};

TEST(Census, NotesOfThisEraAreHeardWithTheNextWrite) {
  const ClusterConfig cluster{.nodes = std::vector<HostPort>(5)};
  ContestedStore store;
  etcd::EraStore eras(store, "");
  CensusTable table(eras);
  std::stop_source stopped;
  stopped.request_stop();
  const auto begin = [&] { return table.Update(cluster, [](Census& /*census*/) {}).value().era; };
  const auto hear = [&](std::uint32_t node, bool loses, bool is_blank, bool may_be_last = true) {
    store.is_contested = loses;
    Result<Census> census = table.Hear(cluster, eras.era(), NodeId{node}, is_blank, may_be_last, stopped.get_token());
    store.is_contested = false;
    return census;
  };
  const etcd::Era first = begin();
  EXPECT_FALSE(hear(0, /*loses=*/true, /*is_blank=*/false));
  eras.End(first);
  ASSERT_NE(begin(), first);
  // As if it had landed late.
  const std::string outdated(AsText(Encode(first, NodeId{0}, false)));
  ASSERT_TRUE(store.Commit({.then = {etcd::Put{"/tine/heard/n0", outdated}}}));
  EXPECT_FALSE(hear(1, /*loses=*/true, /*is_blank=*/true));
  EXPECT_FALSE(hear(2, /*loses=*/true, /*is_blank=*/false));

  const Census census = hear(3, /*loses=*/false, /*is_blank=*/false).value();
  EXPECT_THAT(census.unheard, ElementsAre(NodeId{0}, NodeId{4}));
  EXPECT_THAT(census.lost, ElementsAre(NodeId{1}));
  EXPECT_TRUE(store.List("/tine/heard/").value().entries.empty());
  EXPECT_FALSE(hear(0, /*loses=*/true, /*is_blank=*/false));
  EXPECT_THAT(hear(4, /*loses=*/false, /*is_blank=*/false, /*may_be_last=*/false)->unheard, ElementsAre(NodeId{4}));
}

TEST(Census, WaitsForEveryNodeThatHasNotBeenRemoved) {
  ClusterConfig cluster{.nodes = std::vector<HostPort>(4), .inactive = {{NodeId{3}, NodeState::kRemoved}}};
  Census census;
  census.Follow(cluster);
  census.Hear(NodeId{0}, /*disk_is_blank=*/true);
  census.Hear(NodeId{1}, /*disk_is_blank=*/true);
  EXPECT_THAT(census.unheard, ElementsAre(NodeId{2}));
  EXPECT_FALSE(census.may_have_lost_runs());
  cluster.inactive[NodeId{2}] = NodeState::kRemoved;
  census.Follow(cluster);
  EXPECT_TRUE(census.unheard.empty() && census.may_have_lost_runs());
}

TEST(Census, AHolderThatMissedARestoreCannotSendTheRunBackToTheBin) {
  RunEntry stale = Entry(kSettled, kBefore, 4);
  stale.binned.emplace();
  RunEntry restored = Entry(kSettled, kBefore, 5);
  restored.restore_time = std::chrono::seconds(1);

  RunEntry entry = *Reconcile(stale, {{.id = stale.id}}, kNow);
  for (const RunStage stage : {kRecorded, kSettled, kRemoved}) {
    entry.stage = stage;
    const StoredEntry current = InEtcd(stage == kRemoved ? entry.Tombstone() : entry);
    EXPECT_EQ(Judge(NodeId{1}, restored, current), Verdict::kRestore);
    RunEntry mended = Reconcile(restored, current, kNow).value_or(current.entry);
    EXPECT_FALSE(mended.removed());

    mended.binned.emplace();  // A removal that comes afterwards stands.
    EXPECT_FALSE(HasMissedRestore(mended, restored));
    EXPECT_EQ(Judge(NodeId{1}, restored, InEtcd(mended.Tombstone())), Verdict::kRelease);
  }
}

TEST(Census, TheLatestProposalIsAdoptedHoweverManyDisksAreLost) {
  const RunEntry held = Entry(kRecorded, kBefore, 4);
  RunEntry earlier = Entry(kRecorded, kBefore, 3);
  earlier.parts.back().file = FileNamed("other results");
  for (const StoredEntry& current :
       {StoredEntry(), InEtcd(Entry(kOpen, kBefore, 4)), InEtcd(Entry(kOpen, kBefore, 6)), InEtcd(earlier)}) {
    const RunEntry proposal = PutBackProposal(NodeId{2}, held, current, kNow).value();
    etcd::MemoryStore store;
    etcd::EraStore unaware(store, "");
    EXPECT_TRUE(CensusTable(unaware).IsInDoubt(proposal));
    for (const std::uint32_t lost_disks : {0, 1, 2, 3}) {
      RunEntry adopted = proposal;
      ResolveDoubt(adopted, WithLostDisks(lost_disks));
      EXPECT_TRUE(adopted.HasResultsOf(held) && adopted.stage == kRecorded && adopted.era() == kNow);
      EXPECT_EQ(adopted.reason, "");
    }
  }
  EXPECT_FALSE(PutBackProposal(NodeId{2}, earlier, InEtcd(held), kNow));
  EXPECT_FALSE(PutBackProposal(NodeId{2}, held, InEtcd(held), kNow));
  EXPECT_FALSE(PutBackProposal(NodeId{2}, held, InEtcd(Entry(kOpen, kNow, 0)), kNow));
  EXPECT_FALSE(PutBackProposal(NodeId{2}, held, InEtcd(Entry(kSettled, kBefore, 3)), kNow));
  EXPECT_FALSE(PutBackProposal(NodeId{3}, held, StoredEntry(), kNow)) << "it does not have the results";
}

TEST(Census, ASettledManifestOutranksWhateverEtcdHadBefore) {
  const RunEntry held = Entry(kSettled, kBefore, 4);
  RunEntry other = Entry(kRecorded, kBefore, 9);
  other.parts.back().file = FileNamed("other results");
  RunEntry aborted = Entry(kOpen, kBefore, 9);
  aborted.EndWithoutResults(RunStatus::kAborted, "cancelled");
  for (const StoredEntry& current : {StoredEntry(), InEtcd(Entry(kOpen, kBefore, 9)), InEtcd(other), InEtcd(aborted)}) {
    const RunEntry back = Reconcile(held, current, kNow).value();
    EXPECT_TRUE(back.HasResultsOf(held) && back.stage == kSettled && back.era() == kNow);
    EXPECT_EQ(back.results()->holders[0].incarnation, etcd::Incarnation());
  }
  const RunEntry again = Reconcile(held, InEtcd(held), kNow).value();
  EXPECT_TRUE(again.era() == kNow && std::ranges::none_of(again.parts, &Part::is_proved));
  EXPECT_FALSE(Reconcile(held, InEtcd(again), kNow));
  RunEntry tombstone = held.Tombstone();
  EXPECT_TRUE(Reconcile(held, InEtcd(tombstone), kNow)) << "it was written by an etcd that had forgotten this version";
  ++tombstone.version;
  EXPECT_FALSE(Reconcile(held, InEtcd(tombstone), kNow));
}

TEST(Census, CopiesThatHaveMovedSinceABackupAreFound) {
  const RunEntry moved = Entry(kSettled, kBefore, 5, {3, 4, 5});
  for (const std::uint64_t writes : {4, 7}) {
    const RunEntry back = Reconcile(moved, InEtcd(Entry(kSettled, kBefore, writes)), kNow).value();
    EXPECT_EQ(back.results()->holders.size(), 6);
    EXPECT_FALSE(Reconcile(moved, InEtcd(back), kNow));
  }
  EXPECT_FALSE(Reconcile(moved, InEtcd(Entry(kSettled, kNow, 1)), kNow));
}

TEST(Census, ARunThatWasNotSettledIsNeverLeftToBeComputedAgain) {
  RunEntry back = Reconcile(Entry(kRecorded, kBefore, 3), StoredEntry(), kNow).value();
  EXPECT_TRUE(back.era() == kBefore && back.results() == nullptr);
  ResolveDoubt(back, {.era = kNow});
  EXPECT_TRUE(back.stage == kSettled && back.status == RunStatus::kAborted);
}

TEST(Census, ARecordedResultStandsHoweverManyDisksAreLost) {
  for (const std::uint32_t lost_disks : {2, 3}) {
    RunEntry entry = Entry(kRecorded, kBefore, 3);
    ResolveDoubt(entry, WithLostDisks(lost_disks));
    EXPECT_NE(entry.results(), nullptr);
    EXPECT_EQ(entry.status, RunStatus::kOk);
  }
}

TEST(Census, AHolderNeverLetsGoOfAnAnswerForAnother) {
  const RunEntry held = Entry(kSettled, kBefore, 4);
  for (const RunStage stage : {kRecorded, kSettled}) {
    RunEntry other = Entry(stage, kBefore, 9, {3, 4, 5});
    other.parts.back().file = FileNamed("other results");
    EXPECT_EQ(Judge(NodeId{0}, held, InEtcd(other)), stage == kRecorded ? Verdict::kRestore : Verdict::kLeave);
  }
}

RunEntry WithPassedTasksPacks(RunEntry entry) {
  entry.parts.push_back({FileNamed("packs"), RoleOf(PackGroup::kFirstPassed)});
  entry.parts.back().holders = entry.parts.front().holders;
  return entry;
}

TEST(Census, AnExpiryOfFilesIsPutBackAfterAHolderThatMissedItHasPutBackTheRun) {
  const RunEntry unaware = WithPassedTasksPacks(Entry(kSettled, kBefore, 3));
  RunEntry aware = WithPassedTasksPacks(Entry(kSettled, kBefore, 4));
  aware.ExpireFiles();
  const RunEntry first = Reconcile(unaware, {}, kNow).value();
  const RunEntry second = Reconcile(aware, InEtcd(first), kNow).value_or(first);
  EXPECT_TRUE(second.files_expired);
  EXPECT_FALSE(Reconcile(aware, InEtcd(second), kNow));
}

TEST(Census, AnAssignmentIsPutBackWhicheverHolderComesFirst) {
  const RunEntry unaware = Entry(kSettled, kBefore, 3);
  RunEntry aware = unaware;
  aware.spec.user = "bob";
  aware.assigned_in = aware.version + 1;
  for (const auto& [one, other] : {std::pair(aware, unaware), std::pair(unaware, aware)}) {
    const RunEntry first = Reconcile(one, {}, kNow).value();
    EXPECT_EQ(Reconcile(other, InEtcd(first), kNow).value_or(first).spec.user, "bob");
  }
}

TEST(Census, TheOwnerThatAnImportGaveIsPutBack) {
  const RunEntry unaware = Entry(kSettled, kBefore, 3);
  RunEntry aware = unaware;
  aware.spec.user = "bob";
  aware.restore_time += std::chrono::seconds(1);
  const RunEntry first = Reconcile(unaware, {}, kNow).value();
  EXPECT_EQ(Reconcile(aware, InEtcd(first), kNow).value_or(first).spec.user, "bob");
  aware.version = first.version;  // A repair has reached it first.
  EXPECT_EQ(Reconcile(aware, InEtcd(first), kNow).value_or(first).spec.user, "bob");
}

TEST(Census, ARunWhoseExpiryOfFilesWasForgottenIsMadeWholeByTheNext) {
  RunEntry entry = WithPassedTasksPacks(Entry(kSettled, kNow, 3));
  for (Member& holder : entry.parts.back().holders) holder.incarnation = kUnproven;
  entry.has_lost_part = true;
  const std::chrono::hours now{2};
  CarryOut(WhatIsDue(entry, {.files = std::chrono::hours(1)}, now), entry, now);
  EXPECT_TRUE(entry.files_expired && entry.acknowledged());
}

}  // namespace
}  // namespace tine
