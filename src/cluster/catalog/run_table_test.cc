#include "cluster/catalog/run_table.h"

#include "cluster/catalog/example_cluster.h"
#include "cluster/etcd/era_store.h"
#include "cluster/etcd/memory_store.h"
#include "cluster/etcd/sealed_store.h"

namespace tine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr RunId kRun{9};
constexpr std::array<unsigned, 1> kItsShard = {1};

RunTable::Change MoveTo(RunStage stage) {
  return [stage](RunEntry& entry) { return entry.stage = stage, true; };
}

// These are stored field by field, so one more field is another format.
TEST(RunTable, StoredFormatsChangeOnlyWithTheirVersions) {
  EXPECT_EQ(Encode(Part()).size(), 36) << "raise kFormatVersion in run_entry.cc";
  EXPECT_EQ(Encode(RunEntry()).size(), 71) << "raise kFormatVersion in run_entry.cc";
  EXPECT_EQ(Encode(Manifest()).size(), 381) << "raise the versions in run_entry.cc, index.cc and export_file.cc";
  Bytes older = EncodeEntry(RunEntry());
  --older[0];
  EXPECT_THAT(DecodeEntry(older).error().message, testing::HasSubstr("unknown format"));
}

TEST(RunTable, ACopyThatHasGoneWrongIsNotWrittenBack) {
  etcd::MemoryStore store;
  RunTable table(store);
  StoredEntry known = *table.Update({{.id = kRun}}, MoveTo(RunStage::kOpen));
  known.entry.cancelled = true;
  EXPECT_FALSE(table.Update(known, MoveTo(RunStage::kRecorded)));
  EXPECT_FALSE(table.Read(kRun)->entry.cancelled);
}

TEST(RunTable, AnAcceptedRunWhoseKeyIsHiddenIsNotTakenForAbsent) {
  etcd::MemoryStore store;
  RunTable table(store);
  ASSERT_TRUE(table.Update({{.id = kRun}}, MoveTo(RunStage::kOpen)));
  ASSERT_TRUE(store.Commit({.then = {etcd::Delete{"/tine/runs/", true}}}));
  EXPECT_THAT(*table.Read(std::array{kRun}), IsEmpty());
  EXPECT_NE(table.Read(kRun)->revision, 0);
}

TEST(RunTable, ReadingInBatchesSkipsNoRun) {
  etcd::MemoryStore store;
  RunTable table(store);
  std::vector<RunId> runs;
  while (runs.size() < 250) {
    const RunId run = runs.emplace_back(RunId{runs.size() + 1});
    if (runs.size() % 7 != 0) ASSERT_TRUE(table.Update({{.id = run}}, MoveTo(RunStage::kOpen)));
    std::vector<RunId> seen;
    ASSERT_TRUE(table.ReadEach(runs, [&](const StoredEntry& read) { return seen.push_back(read.entry.id), true; }));
    ASSERT_EQ(seen, runs);
  }
}

TEST(RunTable, ABatchIsReadOnlyOnceTheLastHasBeenVisited) {
  etcd::MemoryStore store;
  RunTable table(store);
  std::vector<RunId> runs;
  while (runs.size() < 250) runs.push_back(RunId{runs.size() + 1});
  RunStage last_seen = RunStage::kRemoved;
  ASSERT_TRUE(table.ReadEach(runs, [&](const StoredEntry& read) -> Result<bool> {
    if (read.entry.id == runs.front()) TRY(table.Update({{.id = runs.back()}}, MoveTo(RunStage::kRecorded)));
    last_seen = read.entry.stage;
    return true;
  }));
  EXPECT_EQ(last_seen, RunStage::kRecorded);
}

TEST(RunTable, AStaleWriterIsShownTheCurrentEntry) {
  etcd::MemoryStore store;
  RunTable table(store);
  const StoredEntry stale = *table.Update({{.id = kRun}}, MoveTo(RunStage::kOpen));
  ASSERT_TRUE(table.Update(stale, [](RunEntry& entry) { return entry.epoch = Epoch{2}, true; }));

  std::vector<Epoch> seen;
  const Result<StoredEntry> after = table.Update(stale, [&](RunEntry& entry) {
    seen.push_back(entry.epoch);
    entry.stage = RunStage::kRecorded;
    return entry.epoch == stale.entry.epoch;
  });
  EXPECT_THAT(seen, ElementsAre(Epoch{0}, Epoch{2}));
  EXPECT_EQ(after->entry.stage, RunStage::kOpen);
  EXPECT_EQ(table.Read(kRun)->entry.version, 2);
}

TEST(RunTable, ARunIsNotCreatedOnTheWordOfAHolderThatHasLetGoSince) {
  etcd::MemoryStore store;
  RunTable submitters(store);
  RunTable holders(store);
  int askings = 0;
  ASSERT_TRUE(submitters.Update({{.id = kRun}}, [&](RunEntry& /*entry*/) {
    if (++askings == 1) EXPECT_TRUE(*holders.FenceUnlessListed(kRun));
    return true;
  }));
  EXPECT_EQ(askings, 2);
  EXPECT_FALSE(*holders.FenceUnlessListed(kRun));
}

TEST(RunTable, ListsARunAsUnsettledUntilItIsSettled) {
  etcd::MemoryStore store;
  RunTable table(store);
  ASSERT_TRUE(table.Update({{.id = kRun}}, MoveTo(RunStage::kRecorded)));
  const std::vector<StoredEntry> unsettled = *table.List(kItsShard, RunTable::Scope::kUnsettled);
  ASSERT_THAT(unsettled, SizeIs(1));
  EXPECT_EQ(unsettled[0].revision, table.Read(kRun)->revision);

  ASSERT_TRUE(table.Update(unsettled[0], MoveTo(RunStage::kSettled)));
  EXPECT_THAT(*table.List(kItsShard, RunTable::Scope::kUnsettled), IsEmpty());
  EXPECT_THAT(*table.List(kItsShard, RunTable::Scope::kAll), SizeIs(1));
}

TEST(RunTable, ReplacesOnlyTheEntriesThatHaveNotChanged) {
  etcd::MemoryStore store;
  RunTable table(store);
  std::vector<StoredEntry> entries;
  for (const RunId run : {RunId{1}, RunId{2}}) entries.push_back(*table.Update({{.id = run}}, MoveTo(RunStage::kOpen)));
  ASSERT_TRUE(table.Update(entries[0], MoveTo(RunStage::kRemoved)));
  EXPECT_THAT(*table.Replace(entries), ElementsAre(RunId{2}));
  EXPECT_EQ(table.Read(RunId{1})->entry.stage, RunStage::kRemoved);
}

TEST(RunTable, NoTransactionIsTooLongForAnEtcdWithTheDefaultLimit) {
  etcd::MemoryStore store;
  RunTable table(store);
  std::vector<StoredEntry> entries;
  std::vector<RunId> runs;
  for (std::uint64_t id = 0; id < 500; ++id) entries.push_back({{.id = runs.emplace_back(RunId{id})}});
  EXPECT_THAT(table.Replace(entries).value(), SizeIs(500));
  EXPECT_THAT(table.Read(runs).value(), SizeIs(500));
}

// Calls `on_outcome` with each.
class ObservedStore : public etcd::MemoryStore {
 public:
  Result<etcd::Outcome> Commit(const etcd::Transaction& transaction) override {
    etcd::Outcome outcome = TRY(MemoryStore::Commit(transaction));
    on_outcome(outcome);
    return outcome;
  }
  std::function<void(etcd::Outcome&)> on_outcome = [](etcd::Outcome& /*outcome*/) {};
};

void AddSettledRuns(RunTable& table, std::size_t count) {
  std::vector<StoredEntry> entries;
  for (std::uint64_t id = 0; id < count; ++id) entries.push_back({{.id = RunId{id}, .stage = RunStage::kSettled}});
  ASSERT_THAT(table.Replace(entries).value(), SizeIs(count));
}

TEST(RunTable, NoAnswerOfEtcdGrowsWithTheNumberOfRuns) {
  ObservedStore store;
  RunTable table(store);
  AddSettledRuns(table, 5000);
  store.on_outcome = [](etcd::Outcome& outcome) { EXPECT_LE(outcome.entries.size(), RunTable::kPageEntries); };
  EXPECT_THAT(*table.ListAll(), SizeIs(5000));
  EXPECT_THAT(*table.List(std::array{1U, 7U}, RunTable::Scope::kAll), SizeIs(1250));
}

TEST(RunTable, LargeEntriesComeAFewAtATimeAndNeedNotBeKept) {
  ObservedStore store;
  RunTable table(store);
  for (std::uint64_t id = 0; id < 100; ++id) {
    const RunSpec spec{.job = {.arguments = {std::string(256 << 10, 'x')}}};
    ASSERT_TRUE(table.Replace({{{.id = RunId{id}, .stage = RunStage::kSettled, .spec = spec}}}));
  }
  store.on_outcome = [](etcd::Outcome& outcome) { EXPECT_LE(outcome.entries.size(), 16); };
  std::size_t seen = 0;
  EXPECT_THAT(*table.ListAll(RunTable::Scope::kAll, nullptr, [&](const RunEntry&) { return ++seen == 1; }), SizeIs(1));
  EXPECT_EQ(seen, 100);
}

TEST(RunTable, LargeEntriesThatLieTogetherAmongSmallOnesDoNotEndAListing) {
  class SlowStore : public etcd::MemoryStore {
    Result<etcd::Outcome> Commit(const etcd::Transaction& transaction) override {
      etcd::Outcome outcome = TRY(MemoryStore::Commit(transaction));
      const auto is_large = [](const etcd::Entry& entry) { return entry.value.size() > 64 << 10; };
      if (std::ranges::count_if(outcome.entries, is_large) > 32) return Fail(ErrorKind::kUnavailable, "too late");
      return outcome;
    }
  } store;
  RunTable table(store);
  AddSettledRuns(table, 4000);
  for (std::uint64_t i = 0; i < 100; ++i) {
    const RunSpec spec{.job = {.arguments = {std::string(128 << 10, 'x')}}};
    const RunId run{4000 + i * RunTable::kShards};
    ASSERT_TRUE(table.Replace({{{.id = run, .stage = RunStage::kSettled, .spec = spec}}}));
  }
  EXPECT_THAT(table.ListAll().value_or(std::vector<StoredEntry>()), SizeIs(4100));
}

TEST(RunTable, AListingIsNotPiecedTogetherFromTwoEras) {
  ObservedStore store;
  etcd::EraStore eras(store, "/nonexistent");
  RunTable table(eras);
  AddSettledRuns(table, 2500);
  store.on_outcome = [&](etcd::Outcome& outcome) {
    if (outcome.entries.size() > RunTable::kPageEntries)
      std::ignore = store.Commit({.then = {etcd::Delete{"/", true}}});
  };
  EXPECT_EQ(table.ListAll().error().kind, ErrorKind::kUnavailable);
}

TEST(RunTable, AWrongKeyAtTheEndOfAPageHidesNoOtherRun) {
  ObservedStore store;
  etcd::SealedStore sealed(store);
  RunTable table(sealed);
  AddSettledRuns(table, 2500);
  const std::string last = store.List("/tine/runs/")->entries[RunTable::kPageEntries - 1].key;
  store.on_outcome = [&](etcd::Outcome& outcome) {
    for (etcd::Entry& entry : outcome.entries) entry.key[std::strlen("/tine/runs/")] ^= entry.key == last ? 4 : 0;
  };
  EXPECT_THAT(*table.ListAll(), SizeIs(2499));
  EXPECT_THAT(table.TakeUnreadable(), SizeIs(1));
}

class DamagedRunTable : public testing::Test {
 protected:
  void Damage(const std::string& key) {
    std::string value = (*raw_.Read(key))->value;
    value[value.size() / 2] ^= 1;
    ASSERT_TRUE(raw_.Commit({.then = {etcd::Put{key, value}}}));
  }

  etcd::MemoryStore raw_;
  etcd::SealedStore store_{raw_};
  RunTable table_{store_};
};

TEST_F(DamagedRunTable, AnUnreadableEntryIsReportedAndIsNeitherAbsentNorInTheWay) {
  constexpr RunId kOther{17};
  for (const RunId run : {kRun, kOther}) ASSERT_TRUE(table_.Update({{.id = run}}, MoveTo(RunStage::kSettled)));
  Damage("/tine/runs/1/000000000009");

  EXPECT_THAT(*table_.ListAll(), SizeIs(1));
  EXPECT_THAT(table_.TakeUnreadable(), ElementsAre(kRun));
  EXPECT_EQ(table_.Read(kRun).error().kind, ErrorKind::kUnavailable);
  EXPECT_EQ(table_.Update({{.id = kRun}}, MoveTo(RunStage::kOpen)).error().kind, ErrorKind::kUnavailable);
  const std::vector<StoredEntry> both = *table_.Read(std::array{kRun, kOther});
  ASSERT_THAT(both, SizeIs(1));
  EXPECT_EQ(both[0].entry.id, kOther);

  const std::optional<etcd::Revision> damaged = *table_.Mend(kRun);
  ASSERT_TRUE(damaged);
  ASSERT_TRUE(table_.Update({{.id = kRun}, *damaged}, MoveTo(RunStage::kRecorded)));
  EXPECT_THAT(*table_.ListAll(), SizeIs(2));
}

TEST_F(DamagedRunTable, AValueUnderAWrongKeyIsReportedUntilItsRunIsBack) {
  const std::string key = "/tine/runs/1/000000000009";
  ASSERT_TRUE(table_.Update({{.id = kRun}}, MoveTo(RunStage::kSettled)));
  ASSERT_TRUE(
      raw_.Commit({.then = {etcd::Put{"/tine/runs/1/00000000000y", (*raw_.Read(key))->value}, etcd::Delete{key}}}));
  EXPECT_THAT(*table_.ListAll(), IsEmpty());
  EXPECT_THAT(table_.TakeUnreadable(), ElementsAre(kRun));

  ASSERT_TRUE(table_.Update({{.id = kRun}}, MoveTo(RunStage::kSettled)));
  EXPECT_THAT(*table_.ListAll(), SizeIs(1));
  EXPECT_THAT(table_.TakeUnreadable(), IsEmpty());
}

TEST_F(DamagedRunTable, EitherCopyOfAnUnsettledEntryMendsTheOther) {
  ASSERT_TRUE(table_.Update({{.id = kRun}}, MoveTo(RunStage::kRecorded)));
  for (const char* key : {"/tine/runs/1/000000000009", "/tine/unsettled/1/000000000009"}) {
    Damage(key);
    EXPECT_EQ(*table_.Mend(kRun), std::nullopt);
    EXPECT_EQ(table_.Read(kRun)->entry.stage, RunStage::kRecorded);
    EXPECT_THAT(*table_.List(kItsShard, RunTable::Scope::kUnsettled), SizeIs(1));
  }
}

}  // namespace
}  // namespace tine
