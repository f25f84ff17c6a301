#include "cluster/catalog/shard_index.h"

#include "cluster/catalog/example_cluster.h"
#include "cluster/etcd/memory_store.h"
#include "cluster/etcd/sealed_store.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Counts the entries that are read through it. It can also show its revisions as those of another era.
class CountingStore : public etcd::KeyValueStore {
 public:
  explicit CountingStore(etcd::KeyValueStore& store) : store_(store) {}

  Result<etcd::Outcome> Commit(const etcd::Transaction& transaction) override {
    etcd::Outcome outcome = TRY(store_.Commit(transaction));
    for (const etcd::Entry& entry : outcome.entries) entries_read += entry.key.starts_with("/tine/runs/");
    outcome.revision += era << 40;
    return outcome;
  }
  Result<etcd::LeaseId> GrantLease(std::chrono::seconds time) override { return store_.GrantLease(time); }
  Result<> RenewLease(etcd::LeaseId lease) override { return store_.RenewLease(lease); }
  std::unique_ptr<etcd::Watch> WatchPrefix(std::string /*prefix*/,
                                           std::function<void(const etcd::Changes&)> /*handler*/) override {
    return nullptr;
  }

  std::size_t entries_read = 0;
  etcd::Revision era = 0;

 private:
  etcd::KeyValueStore& store_;
};

// The nth run of shard 0.
RunId Nth(std::uint64_t number) { return RunId{number * RunTable::kShards}; }

class ShardIndexTest : public testing::Test {
 protected:
  // Run n was submitted n seconds after 1970, and is on nodes 0, 1 and 2.
  void Store(std::uint64_t first, std::uint64_t last) {
    std::vector<StoredEntry> entries;
    for (std::uint64_t number = first; number <= last; ++number) {
      RunEntry& entry = entries.emplace_back(AnsweredRun(RunStage::kSettled)).entry;
      entry.id = Nth(number);
      entry.spec.submit_time = std::chrono::seconds(number);
      for (Part& part : entry.parts) {
        for (const std::uint32_t node : {0, 1, 2}) part.holders.push_back({NodeId{node}, etcd::Incarnation{1}});
      }
    }
    ASSERT_THAT(table_.Replace(entries).value(), SizeIs(entries.size()));
  }
  void Change(std::uint64_t number, const std::function<void(RunEntry&)>& change) {
    ASSERT_TRUE(table_.Update(table_.Read(Nth(number)).value(), [&](RunEntry& entry) { return change(entry), true; }));
  }
  void Bin(std::uint64_t number) {
    Change(number, [](RunEntry& entry) { entry.binned = Binning(); });
  }
  SearchShard::Reply Search(const RunQuery& query) {
    while (index_.CatchUp() && !index_.is_complete()) continue;
    return index_.Search(query, view_).value();
  }
  std::uint64_t CountShort() { return Search({RunQuery::Short()}).count; }
  std::vector<CheckCopies> Questions() {
    return index_.With([&](RunIndex& runs) { return runs.Questions(view_, [](NodeId /*node*/) { return false; }); });
  }
  void Answer(const CheckCopies& question, const CheckCopies::Reply& lacking) {
    index_.With([&](RunIndex& runs) { runs.OnAnswer(question, lacking); });
  }
  std::vector<NeedyRun> Needy() {
    return index_.With(
        [&](RunIndex& runs) { return runs.FindNeedy(view_, {}, [](RunId /*run*/) { return false; }).runs; });
  }
  void Damage(const etcd::Entry& entry) {
    ASSERT_TRUE(raw_.Commit({.then = {etcd::Put{entry.key, entry.value + "x"}}}));
  }

  ClusterView view_ = ViewOf(4);
  etcd::MemoryStore raw_;
  etcd::SealedStore sealed_{raw_};
  CountingStore store_{sealed_};
  RunTable table_{store_};
  ShardIndex index_{table_, 0};
};

TEST_F(ShardIndexTest, AfterOneListingItReadsOnlyWhatHasChanged) {
  Store(1, 5000);
  EXPECT_FALSE(index_.Search({RunQuery::Binned()}, view_));
  EXPECT_THAT(Search({RunQuery::Binned()}).runs, IsEmpty());
  Bin(17);
  Store(5001, 5002);
  store_.entries_read = 0;
  EXPECT_THAT(Search({RunQuery::Binned()}).runs, ElementsAre(Nth(17)));
  const SearchShard::Reply recent = Search({RunQuery::Recent{5001s}});
  EXPECT_THAT(recent.runs, ElementsAre(Nth(5001), Nth(5002)));
  EXPECT_EQ(recent.count, 4999);
  EXPECT_EQ(Search({RunQuery::Short{{NodeId{1}}}}).count, 5002);
  EXPECT_EQ(Search({RunQuery::Short{{NodeId{3}}}}).count, 0);
  EXPECT_EQ(store_.entries_read, 3);
}

TEST_F(ShardIndexTest, ANightAndAJobsLastRunAreFoundWithoutReadingAnyEntry) {
  Store(1, 100);
  for (const std::uint64_t number : {10, 20, 30}) {
    Change(number, [](RunEntry& entry) { entry.spec.name = "cpu", entry.spec.night = "friday"; });
  }
  Bin(20);
  Search({RunQuery::Binned()});
  store_.entries_read = 0;
  EXPECT_THAT(Search({RunQuery::Recent{.night = "friday"}}).runs, ElementsAre(Nth(10), Nth(20), Nth(30)));
  const JobKey job = table_.Read(Nth(10))->entry.Summary().job_key();
  EXPECT_THAT(Search({RunQuery::Recent{.last_before = {{job, 30s}}}}).runs, ElementsAre(Nth(10)));
  EXPECT_THAT(Search({RunQuery::Recent{.last_before = {{job, 10s}, {job, 99s}}}}).runs, ElementsAre(Nth(30)));
  EXPECT_EQ(store_.entries_read, 1);  // This test's own.
}

TEST_F(ShardIndexTest, AWriteDuringTheListingIsNotMissed) {
  Store(1, 5000);
  ASSERT_TRUE(index_.CatchUp());
  ASSERT_FALSE(index_.is_complete());
  Bin(1);
  Bin(5000);
  Change(2, [](RunEntry& entry) { entry = entry.Tombstone(); });
  EXPECT_THAT(Search({RunQuery::Binned()}).runs, ElementsAre(Nth(1), Nth(5000)));
  EXPECT_THAT(Search({RunQuery::HeldBy{{NodeId{0}}}}).runs, SizeIs(4999));
}

TEST_F(ShardIndexTest, TheLogIsTrimmedAndAReaderThatMissedPartOfItListsAgain) {
  Store(1, 300);
  Search({RunQuery::Binned()});
  ShardIndex steward(table_, 0);
  ShardIndex deputy(table_, 0);
  for (std::uint64_t number = 1; number <= 200; ++number) Bin(number);
  ASSERT_TRUE(steward.CatchUp() && deputy.CatchUp() && steward.TrimLog({}));
  ASSERT_TRUE(steward.TrimLog(ShardIndex::Time() + ShardIndex::kLogKept));
  EXPECT_THAT(raw_.List("/tine/changes/")->entries, SizeIs(1));
  store_.entries_read = 0;
  EXPECT_THAT(deputy.Search({RunQuery::Binned()}, view_).value().runs, SizeIs(200));
  EXPECT_EQ(store_.entries_read, 0);
  EXPECT_THAT(Search({RunQuery::Binned()}).runs, SizeIs(200));
}

TEST_F(ShardIndexTest, ADamagedRecordOfChangesCostsOneListing) {
  Store(1, 10);
  Search({RunQuery::Binned()});
  Bin(3);
  for (const etcd::Outcome log = raw_.List("/tine/changes/").value(); const etcd::Entry& record : log.entries)
    Damage(record);
  EXPECT_THAT(Search({RunQuery::Binned()}).runs, ElementsAre(Nth(3)));
  store_.entries_read = 0;
  Search({RunQuery::Binned()});
  EXPECT_EQ(store_.entries_read, 0);
}

TEST_F(ShardIndexTest, WhatEtcdHasForgottenIsForgottenInTheNextEra) {
  Store(1, 10);
  EXPECT_THAT(Search({RunQuery::Recent()}).runs, SizeIs(10));
  ASSERT_TRUE(raw_.Commit({.then = {etcd::Delete{"/tine/", true}}}));
  Store(4, 4);
  ++store_.era;
  const SearchShard::Reply reply = Search({RunQuery::Recent()});
  EXPECT_THAT(reply.runs, ElementsAre(Nth(4)));
  EXPECT_THAT(reply.unreadable, IsEmpty());
}

TEST_F(ShardIndexTest, AnEntryThatIsDamagedWhereItLiesIsReportedUntilItIsMended) {
  Store(1, 3);
  Search({RunQuery::Recent()});
  const etcd::Entry sound = *raw_.Read("/tine/runs/0/" + ToString(Nth(2))).value();
  Damage(sound);
  ASSERT_TRUE(index_.Audit());
  EXPECT_THAT(Search({RunQuery::Recent()}).unreadable, ElementsAre(Nth(2)));
  ASSERT_TRUE(raw_.Commit({.then = {etcd::Put{sound.key, sound.value}}}));
  EXPECT_THAT(Search({RunQuery::Recent()}).runs, SizeIs(3));
  EXPECT_THAT(Search({RunQuery::Recent()}).unreadable, IsEmpty());
}

TEST_F(ShardIndexTest, ARestartedHoldersCopiesCountOnlyOnceItHasSaidThatItHasThem) {
  Store(1, 3);
  Restart(view_, NodeId{1});
  EXPECT_EQ(CountShort(), 3);
  EXPECT_THAT(Needy(), IsEmpty());
  Answer(Questions().at(0), {Nth(2)});
  EXPECT_THAT(Questions(), IsEmpty());
  EXPECT_EQ(CountShort(), 1);
  EXPECT_THAT(Needy(), ElementsAre(testing::Field(&NeedyRun::run, Nth(2))));
}

TEST_F(ShardIndexTest, WhatAHolderSaidInAnEarlierLifeSaysNothing) {
  Store(1, 3);
  Restart(view_, NodeId{1});
  CountShort();
  const CheckCopies earlier = Questions().at(0);
  Restart(view_, NodeId{1});
  Answer(earlier, {Nth(2)});
  EXPECT_EQ(CountShort(), 3);
  EXPECT_THAT(Needy(), IsEmpty());
  EXPECT_THAT(Questions().at(0).runs, SizeIs(3));
}

TEST_F(ShardIndexTest, ALateAnswerDoesNotBringBackACopyThatWasDisowned) {
  Store(1, 1);
  Restart(view_, NodeId{1});
  CountShort();
  const CheckCopies question = Questions().at(0);
  Change(1, [](RunEntry& entry) { entry.parts[0].holders[1].incarnation = kUnproven; });
  CountShort();
  Answer(question, {});
  EXPECT_EQ(CountShort(), 1);
  EXPECT_THAT(Needy(), SizeIs(1));
}

}  // namespace
}  // namespace tine
