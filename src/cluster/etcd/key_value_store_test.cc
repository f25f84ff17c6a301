// The same promises are checked of real etcd and of the store that stands in for it in other tests.
#include <gmock/gmock.h>

#include "cluster/etcd/memory_store.h"
#include "cluster/etcd/test_etcd.h"

namespace tine::etcd {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::Field;

struct Real {
  Real() { etcd.StartAll(); }
  TestEtcd etcd{1};
  Client store = etcd.NewClient();
};

struct InMemory {
  MemoryStore store;
};

template <class Backend>
class KeyValueStoreTest : public testing::Test {
 protected:
  Outcome Do(std::vector<Operation> operations) { return Must(store_.Commit({.then = std::move(operations)})); }

  Backend backend_;
  KeyValueStore& store_ = backend_.store;
};
using Backends = testing::Types<Real, InMemory>;
TYPED_TEST_SUITE(KeyValueStoreTest, Backends);

TYPED_TEST(KeyValueStoreTest, KeepsAnyBytesWithTheirRevisions) {
  const std::string key = "k\0\xff"s;
  const Revision created = this->Do({Put{key, "first"}}).revision;
  for (const std::string& value : {""s, "\0"s, "\xff\n"s, "\"\\="s, std::string(1'000'000, '\x80')}) {
    const Revision modified = this->Do({Put{key, value}}).revision;
    EXPECT_TRUE(Must(this->store_.Read(key)) == (Entry{key, value, created, modified}));
  }
  EXPECT_EQ(Must(this->store_.Read("k")), std::nullopt);
}

TYPED_TEST(KeyValueStoreTest, OlderKeysThatAreLeftOutDoNotCountAgainstALimit) {
  const Revision old = this->Do({Put{"a1", ""}, Put{"a3", ""}}).revision;
  this->Do({Put{"a2", ""}, Put{"a4", ""}, Put{"a5", ""}});
  EXPECT_THAT(this->Do({Get{.key = "a", .prefix = true, .limit = 2, .modified_after = old}}).entries,
              ElementsAre(Field(&Entry::key, "a2"), Field(&Entry::key, "a4")));
}

TYPED_TEST(KeyValueStoreTest, APrefixCoversExactlyTheKeysThatStartWithIt) {
  this->Do({Put{"b", ""}, Put{"a\xff\xff", ""}, Put{"a\xff", ""}, Put{"a\xfe", ""}});
  EXPECT_THAT(Must(this->store_.List("a\xff")).entries,
              ElementsAre(Field(&Entry::key, "a\xff"), Field(&Entry::key, "a\xff\xff")));
  this->Do({Delete{"a", true}});
  EXPECT_THAT(Must(this->store_.List("b")).entries, testing::SizeIs(1));
  EXPECT_THAT(Must(this->store_.List("a")).entries, testing::IsEmpty());
}

TYPED_TEST(KeyValueStoreTest, APrefixCanBeReadInPages) {
  this->Do({Put{"p/1", ""}, Put{"p/2", ""}, Put{"p/3", ""}, Put{"p/4", ""}, Put{"q", ""}});
  const auto page = [&](const char* from) {
    return Must(this->store_.Commit({.then = {Get{"p/", true, from, 2}}})).entries;
  };
  EXPECT_THAT(page("2"), ElementsAre(Field(&Entry::key, "p/2"), Field(&Entry::key, "p/3")));
  EXPECT_THAT(page("3x"), ElementsAre(Field(&Entry::key, "p/4")));
}

TYPED_TEST(KeyValueStoreTest, OnlyTheFirstOfTwoClaimsSucceeds) {
  const auto claim = [&](Revision seen, const char* who) {
    return Must(this->store_.Commit({{{"lead", seen}}, {Put{"lead", who}}, {Get{"lead"}}}));
  };
  const Outcome won = claim(0, "a"), lost = claim(0, "b");
  EXPECT_TRUE(won.succeeded);
  EXPECT_FALSE(lost.succeeded);
  EXPECT_THAT(lost.entries, ElementsAre(Entry{"lead", "a", won.revision, won.revision}));
  EXPECT_TRUE(claim(won.revision, "b").succeeded);
  EXPECT_FALSE(claim(won.revision, "c").succeeded);
}

TYPED_TEST(KeyValueStoreTest, ALeaseThatIsGoneIsNotFound) {
  const LeaseId lease = Must(this->store_.GrantLease(kTestPatience));
  EXPECT_TRUE(this->store_.RenewLease(lease));
  this->Do({Put{"held", "", lease}});
  EXPECT_EQ(this->store_.RenewLease(LeaseId{99}).error().kind, ErrorKind::kNotFound);
  EXPECT_EQ(this->store_.Commit({.then = {Put{"k", "", LeaseId{99}}}}).error().kind, ErrorKind::kNotFound);
}

TYPED_TEST(KeyValueStoreTest, AWatchListsThenFollowsItsPrefix) {
  this->Do({Put{"w/1", "old"}, Put{"w/2", "old"}});
  Mirror mirror(this->store_, "w/");
  ASSERT_TRUE(mirror.Becomes({{"w/1", "old"}, {"w/2", "old"}}));
  this->Do({Delete{"w/1"}, Put{"x", ""}});
  for (int i = 0; i <= 50; ++i) this->Do({Put{"w/2", std::string(i * 1000, 'v')}});
  EXPECT_TRUE(mirror.Becomes({{"w/2", std::string(50'000, 'v')}}));
  EXPECT_EQ(mirror.resets(), 1);
}

}  // namespace
}  // namespace tine::etcd
