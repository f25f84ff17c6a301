#include "cluster/etcd/sealed_store.h"

#include <gmock/gmock.h>

#include "cluster/etcd/memory_store.h"
#include "cluster/etcd/roster.h"
#include "cluster/etcd/test_etcd.h"

namespace tine::etcd {
namespace {

TEST(SealedStore, NoFlippedBitInAKeyOrAValueGoesUnnoticed) {
  MemoryStore raw;
  SealedStore store(raw);
  PutSurely(store, "key", "value");
  const Entry sound = *Must(raw.Read("key"));
  ASSERT_EQ(Must(store.Read("key"))->value, "value");
  for (std::size_t bit = 0; bit < 8 * (sound.key.size() + sound.value.size()); ++bit) {
    std::string both = sound.key + sound.value;
    both[bit / 8] = static_cast<char>(both[bit / 8] ^ (1 << bit % 8));
    const std::string key = both.substr(0, sound.key.size());
    PutSurely(raw, key, both.substr(key.size()));
    const Entry found = *Must(store.Read(key));
    EXPECT_TRUE(found.damaged && found.value.empty()) << "bit " << bit;
  }
}

TEST(SealedStore, OneWrongByteInASmallValueIsPutRight) {
  MemoryStore raw;
  SealedStore store(raw, "/a/");
  PutSurely(store, "key", "value");
  const std::string sound = Must(raw.Read("/a/key"))->value;
  for (std::size_t place = 0; place < sound.size(); ++place) {
    std::string wrong = sound;
    wrong[place] = static_cast<char>(wrong[place] + 1 + 11 * place);
    PutSurely(raw, "/a/key", wrong);
    EXPECT_EQ(Must(store.Correct("key", KeyValueStore::Strays::kIgnore)), Correction::kMade);
    EXPECT_EQ(Must(store.Read("key"))->value, "value");
  }
  PutSurely(raw, "/a/key", "VAlue" + sound.substr(5));
  EXPECT_EQ(Must(store.Correct("key", KeyValueStore::Strays::kSeek)), Correction::kImpossible);
}

TEST(SealedStore, AStrayGoesBackUnderItsKeyUnlessThatHasBeenWrittenSince) {
  for (const char* stray : {"/a/kez", "/b/key"}) {
    for (const bool is_written_since : {false, true}) {
      MemoryStore raw;
      SealedStore store(raw, "/a/");
      PutSurely(store, "key", "second");
      const std::string second = Must(raw.Read("/a/key"))->value;
      PutSurely(store, "key", "first");
      PutSurely(store, "kex", "another's");
      PutSurely(raw, stray, second);
      if (is_written_since) PutSurely(store, "key", "third");
      EXPECT_EQ(Must(store.Correct("key", KeyValueStore::Strays::kSeek)), Correction::kMade);
      EXPECT_EQ(Must(store.Read("key"))->value, is_written_since ? "third" : "second");
      EXPECT_THAT(Must(raw.List("")).entries, testing::SizeIs(2));
    }
  }
}

TEST(SealedStore, ClustersWithDifferentPrefixesSeeNothingOfEachOther) {
  MemoryStore raw;
  SealedStore ours(raw, "/a/"), theirs(raw, "/b/");
  Mirror mirror(ours, "k");
  PutSurely(theirs, "k1", "theirs");
  PutSurely(theirs, "k2", "theirs");
  EXPECT_TRUE(Must(ours.Commit({{{"k1", 0}}, {Put{"k1", "ours"}}})).succeeded);
  EXPECT_TRUE(mirror.Becomes({{"k1", "ours"}}));
  Must(ours.Commit({.then = {Delete{"", true}}}));
  EXPECT_TRUE(mirror.Becomes({}));
  EXPECT_THAT(Must(theirs.List("")).entries, testing::SizeIs(2));
}

TEST(SealedStore, ADamagedRegistrationOrRosterIsWrittenAgain) {
  MemoryStore raw;
  SealedStore store(raw);
  Membership membership(store, {NodeId{3}, std::chrono::seconds(1), /*publishes_roster=*/true});
  membership.Start();
  const auto is_sound = [&](const std::string& key) {
    const std::optional<Entry> found = Must(store.Read(key));
    return found && !found->damaged;
  };
  const auto is_live = [&] { return membership.live().contains(NodeId{3}); };
  for (const std::string& key : {RegistrationKey(NodeId{3}), std::string(kRosterKey)}) {
    ASSERT_TRUE(Eventually(is_live));
    PutSurely(raw, key, "not what was written");
    EXPECT_TRUE(Eventually([&] { return is_sound(key) && is_live(); })) << key;
  }
}

}  // namespace
}  // namespace tine::etcd
