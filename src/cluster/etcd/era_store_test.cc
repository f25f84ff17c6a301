#include "cluster/etcd/era_store.h"

#include "cluster/etcd/memory_store.h"
#include "net/testing/test_nodes.h"

namespace tine::etcd {
namespace {

// Can be put back as it was, by making its first writes again in an empty store.
class RestorableStore : public KeyValueStore {
 public:
  Result<Outcome> Commit(const Transaction& transaction) override {
    history_.push_back(transaction);
    Outcome outcome = TRY(store_->Commit(transaction));
    outcome.cluster = cluster;
    return outcome;
  }
  Result<LeaseId> GrantLease(std::chrono::seconds time) override { return store_->GrantLease(time); }
  Result<> RenewLease(LeaseId lease) override { return store_->RenewLease(lease); }
  std::unique_ptr<Watch> WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) override {
    return store_->WatchPrefix(std::move(prefix), std::move(handler));
  }

  std::size_t Backup() const { return history_.size(); }
  void Restore(std::size_t backup) {
    store_ = std::make_unique<MemoryStore>();
    history_.resize(backup);
    for (const Transaction& transaction : history_) Must(store_->Commit(transaction));
  }

  std::uint64_t cluster = 1;

 private:
  std::unique_ptr<MemoryStore> store_ = std::make_unique<MemoryStore>();
  std::vector<Transaction> history_;
};

class EraStoreTest : public testing::Test {
 protected:
  EraStore Node(const char* name) { return {etcd_, nodes_.folder() / name}; }
  static Revision Write(KeyValueStore& store) { return Must(store.Commit({.then = {Put{"k", "v"}}})).revision; }
  static Era EraSeenBy(EraStore& node) { return Must(node.Read("k")), node.era(); }

  TestNodes nodes_{1};
  RestorableStore etcd_;
  EraStore a_ = Node("a");
  EraStore b_ = Node("b");
  const Era first_ = EraSeenBy(a_);
};

TEST_F(EraStoreTest, NoKeyIsOlderThanARevisionOfAnotherEra) {
  EraStore node = Node("a");
  const Revision first = Write(node);
  const auto count_after = [&](Revision revision) {
    return Must(node.Commit({.then = {Get{.key = "k", .modified_after = revision}}})).entries.size();
  };
  EXPECT_EQ(count_after(first), 0);
  const Revision second = Write(node);
  EXPECT_EQ(count_after(first), 1);
  node.End(node.era());
  EXPECT_EQ(count_after(second), 1);
}

TEST_F(EraStoreTest, AnEraLastsWhileEtcdGoesForward) {
  Write(a_);
  Write(b_);
  Must(a_.Save());
  EraStore restarted = Node("a");
  EXPECT_EQ(EraSeenBy(restarted), first_);
  EXPECT_TRUE(restarted.is_first_era());
}

// Two nodes that had seen neither of them opened one each, within a second.
TEST_F(EraStoreTest, AnotherEraOfTheSameNumberIsNotTakenForTheOneThatWasForgotten) {
  Era forgotten{}, namesake{};
  std::optional<EraStore> witness;
  do {
    etcd_.Restore(0);
    forgotten = EraSeenBy(witness.emplace(etcd_, nodes_.folder() / "witness"));
    etcd_.Restore(0);
    EraStore blank = Node("blank");
    namesake = EraSeenBy(blank);
  } while (namesake != forgotten);
  EXPECT_GT(EraSeenBy(*witness), forgotten);
}

TEST_F(EraStoreTest, ARestartedNodeNoticesABackupThoughOtherWritesHaveOvertakenIt) {
  const std::size_t backup = etcd_.Backup();
  Write(a_);
  Must(a_.Save());
  etcd_.Restore(backup);
  for (int i = 0; i < 5; ++i) Write(etcd_);
  EXPECT_EQ(EraSeenBy(b_), first_);
  EraStore restarted = Node("a");
  EXPECT_GT(EraSeenBy(restarted), first_);
  EXPECT_EQ(EraSeenBy(b_), restarted.era());
  EXPECT_FALSE(b_.is_first_era());
}

TEST_F(EraStoreTest, AnyNodeNoticesARestoration) {
  ++etcd_.cluster;
  EXPECT_GT(EraSeenBy(b_), first_);
  EXPECT_EQ(EraSeenBy(a_), b_.era());
}

TEST_F(EraStoreTest, AnEmptiedEtcdIsNotTakenForANewOne) {
  etcd_.Restore(0);
  EXPECT_GT(EraSeenBy(a_), first_);
  EXPECT_FALSE(a_.is_first_era());
}

TEST_F(EraStoreTest, ARecordThatIsDamagedOrHiddenIsWrittenAgain) {
  for (const Operation& harm : {Operation(Put{"/tine/era", "wrong"}), Operation(Delete{"/tine/era"})}) {
    Must(etcd_.Commit({.then = {harm}}));
    EraStore fresh = Node("c");
    EXPECT_EQ(EraSeenBy(fresh), first_);
    EXPECT_EQ(EraSeenBy(a_), first_);
    Write(a_);
  }
}

TEST_F(EraStoreTest, AForgottenRevisionMatchesNothing) {
  const Revision forgotten = Write(a_);
  a_.End(first_);
  EXPECT_GT(EraSeenBy(a_), first_);
  EXPECT_FALSE(Must(a_.Commit({{{"k", forgotten}}, {Put{"k", "stale"}}})).succeeded);
  EXPECT_TRUE(Must(a_.Commit({{{"k", Must(a_.Read("k"))->modified}}, {Put{"k", "fresh"}}})).succeeded);
}

TEST_F(EraStoreTest, AWriteThatWasDecidedInAnEarlierEraIsNotMade) {
  EraSeenBy(b_);
  a_.End(first_);
  EraSeenBy(a_);
  EXPECT_FALSE(b_.Commit({{{"k", 0}}, {Put{"k", "stale"}}}));
  EXPECT_FALSE(Must(b_.Read("k")));
}

}  // namespace
}  // namespace tine::etcd
