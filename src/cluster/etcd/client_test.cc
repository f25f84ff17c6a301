#include "cluster/etcd/client.h"

#include <future>
#include <random>

#include "cluster/etcd/gateway.h"
#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/test_etcd.h"
#include "net/blocking_stream.h"

namespace tine::etcd {
namespace {

TEST(Client, CallsAndWatchesMoveOnWhenTheirMemberEnds) {
  TestEtcd etcd(3);
  etcd.StartAll();
  Client client = etcd.NewClient();
  Mirror mirror(client, "k");
  PutSurely(client, "k1", "before");
  ASSERT_TRUE(mirror.Becomes({{"k1", "before"}}));
  etcd.Stop(0);
  PutSurely(client, "k2", "after");
  EXPECT_TRUE(mirror.Becomes({{"k1", "before"}, {"k2", "after"}}));

  etcd.Stop(1);
  EXPECT_EQ(client.Read("k1").error().kind, ErrorKind::kUnavailable);
  client.Cancel();
  EXPECT_EQ(client.Read("k1").error().kind, ErrorKind::kCancelled);
}

TEST(Client, AWatchListsAgainIfTheHistoryThatItNeedsWasCompacted) {
  TestEtcd etcd(1);
  etcd.StartAll();
  Client client = etcd.NewClient();
  PutSurely(client, "k", "old");
  std::promise<Changes> second_listing;
  // The watch follows from its listing only once this returns.
  const auto watch = client.WatchPrefix("k", [&](const Changes& changes) {
    if (changes.written.at(0).value != "old") return second_listing.set_value(changes);
    PutSurely(client, "k", "missed");
    const Revision revision = Must(client.Commit({.then = {Put{"k", "new"}}})).revision;
    Gateway gateway(etcd.addresses(), 0, etcd.ClientCredentials());
    Must(gateway.Call("kv/compaction", {{"revision", revision}}, Gateway::Repeat::kIfNoEffect));
  });
  const Changes changes = second_listing.get_future().get();
  EXPECT_TRUE(changes.reset);
  EXPECT_EQ(changes.written.at(0).value, "new");
}

TEST(Client, AWatchNoticesThatEtcdWasFoundedAfresh) {
  TestEtcd etcd(1);
  etcd.StartAll();
  Client client = etcd.NewClient();
  PutSurely(client, "k1", "");
  Mirror mirror(client, "k");
  ASSERT_TRUE(mirror.Becomes({{"k1", ""}}));
  etcd.Stop(0);
  std::filesystem::remove_all(etcd.folder(0));
  etcd.StartAll();
  PutSurely(client, "k2", "");
  EXPECT_TRUE(mirror.Becomes({{"k2", ""}}));
}

TEST(Client, AKeyGoesWithItsLease) {
  TestEtcd etcd(1);
  etcd.StartAll();
  Client client = etcd.NewClient();
  ASSERT_TRUE(Eventually([&] {
    return client.Commit({.then = {Put{"k", "", Must(client.GrantLease(std::chrono::seconds(1)))}}}).has_value();
  }));
  EXPECT_TRUE(Mirror(client, "k").Becomes({}));
}

TEST(Client, OneOfAThousandBacksOffWhileNoMemberAnswers) {
  const TestEtcd etcd(3);
  Gateway gateway(etcd.addresses(), 0, etcd.ClientCredentials(), {.clients = 1000});
  int dials = 0;
  for (const Deadline end = After(std::chrono::seconds(1)); !Passed(end); ++dials) EXPECT_FALSE(gateway.Open({}));
  EXPECT_LT(dials, 20);
}

TEST(Client, TheWatchOfOneOfAThousandTakesEventsTogetherAndStaysWithAMemberThatIsPassedOver) {
  TestEtcd etcd(3);
  etcd.StartAll();
  Client client(etcd.addresses(), etcd.ClientCredentials(), kTestPatience, /*nodes=*/1000);
  PutSurely(client, "k", "");
  Mirror mirror(client, "k");
  Mirror::Keys expected = {{"k", ""}};
  ASSERT_TRUE(mirror.Becomes(expected));
  std::minstd_rand random(etcd.addresses().size());
  for (int step = 0; step < 100; ++step) {
    const std::string key = fmt::format("k{}", random() % 8);
    if (random() % 3 == 0) {
      expected.erase(key);
      ASSERT_TRUE(Eventually([&] { return client.Commit({.then = {Delete{key}}}).has_value(); }));
    } else {
      PutSurely(client, key, expected[key] = std::to_string(step));
    }
    if (step % 10 == 9) client.TryLast({etcd.addresses()[step % 3].node});
  }
  EXPECT_TRUE(mirror.Becomes(expected));
  EXPECT_LE(mirror.resets(), 3);  // An election ends a stream too.
}

TEST(Client, MembersThatStayKeepTheirOrder) {
  const TestEtcd etcd(5);
  const std::vector<MemberAddress>& all = etcd.addresses();
  Gateway gateway({all.begin(), all.end() - 1}, 0, etcd.ClientCredentials());
  gateway.TryLast({all[0].node});
  std::vector<NodeId> expected = gateway.members();
  std::erase(expected, all[1].node);
  expected.push_back(all[4].node);
  gateway.SetMembers({all[0], all[4], all[2], all[3]}, 0);
  EXPECT_EQ(gateway.members(), expected);
}

TEST(Client, EtcdAdmitsNoUserOnEitherPort) {
  TestEtcd etcd(1);
  etcd.StartAll();
  const MemberAddress member = etcd.addresses()[0];
  for (const HostPort& port : {member.client, member.peer}) {
    const auto stream = Must(BlockingStream::Dial(member.node, port, etcd.nodes().User("alice")));
    stream->Limit(After(kTestPatience), kTestPatience);
    Must(stream->Handshake());
    Bytes answer(1);
    EXPECT_EQ(stream->Read(answer).error().kind, ErrorKind::kBadInput);
  }
}

}  // namespace
}  // namespace tine::etcd
