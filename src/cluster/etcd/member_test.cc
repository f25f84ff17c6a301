#include "cluster/etcd/member.h"

#include <fstream>

#include "base/small_file.h"
#include "cluster/etcd/seat.h"
#include "cluster/etcd/test_etcd.h"

namespace tine::etcd {
namespace {

namespace fs = std::filesystem;

class MemberTest : public testing::Test {
 protected:
  explicit MemberTest(std::uint32_t members = 3) : etcd_(members) {
    etcd_.StartAll();
    PutSurely(client_, "k", "kept");
  }

  void Wipe(std::uint32_t member) {
    etcd_.Stop(member);
    fs::remove_all(etcd_.folder(member));
  }
  bool GaveUpItsLog(std::uint32_t member) const { return fs::exists(etcd_.folder(member) / "discarded"); }

  TestEtcd etcd_;
  Client client_ = etcd_.NewClient();
};

class FiveMemberTest : public MemberTest {
 protected:
  FiveMemberTest() : MemberTest(5) {}
};

TEST_F(MemberTest, ResumesFromItsDiskAfterAllHaveStopped) {
  for (const std::uint32_t member : {0, 1, 2}) etcd_.Stop(member);
  etcd_.StartAll();
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k", "kept"}}));
  for (const std::uint32_t member : {0, 1, 2}) EXPECT_FALSE(GaveUpItsLog(member));
}

TEST_F(FiveMemberTest, TwoEmptyMembersRejoinAndThenCountTowardsTheQuorum) {
  Wipe(0);
  Wipe(1);
  etcd_.StartAll();
  etcd_.Stop(2);
  etcd_.Stop(3);
  PutSurely(client_, "k2", "new");
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k", "kept"}, {"k2", "new"}}));
}

// Were member 0 to vote, it and member 2 would be a quorum that has never heard of the write.
TEST_F(MemberTest, OneWithAnOldConfigurationEvictsNobodyWhoJoinedUnderALaterOne) {
  Wipe(2);
  etcd_.Start(2, /*generation=*/5);
  ASSERT_TRUE(Eventually([&] { return etcd_.voting(2); }));
  const auto voters_after_evicting = [&](std::uint64_t generation) {
    const std::vector<MemberAddress> members = {etcd_.addresses()[0], etcd_.addresses()[1]};
    Seat seat({.members = members, .self = 1, .credentials = etcd_.ClientCredentials(), .generation = generation}, {});
    EXPECT_TRUE(Eventually([&] { return seat.EvictStrangers({}).has_value(); }));
    // Asked of the member that was told.
    return Seat({.members = members, .credentials = etcd_.ClientCredentials()}, {}).CountVoters();
  };
  EXPECT_EQ(voters_after_evicting(4), 3);
  etcd_.Stop(2);
  EXPECT_EQ(voters_after_evicting(6), 2);
}

TEST_F(MemberTest, AnEmptyMemberMakesNoQuorumWithOneThatLags) {
  etcd_.Stop(2);
  PutSurely(client_, "k", "on 0 and 1 alone");
  Wipe(0);
  etcd_.Stop(1);
  etcd_.Start(0);
  etcd_.Start(2);
  EXPECT_FALSE(client_.Read("k"));
  EXPECT_FALSE(etcd_.member(2).wait().needs_recover);
  etcd_.StartAll();
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k", "on 0 and 1 alone"}}));
}

// No witness is left to say that member 0's disk is old.
TEST_F(MemberTest, AnOldMemberMakesNoQuorumWithOneThatLags) {
  const fs::path copy = etcd_.folder(0).native() + ".old";
  for (const std::uint32_t member : {2, 0}) etcd_.Stop(member);
  fs::copy(etcd_.folder(0), copy, fs::copy_options::recursive);
  etcd_.Stop(1);
  fs::copy(etcd_.folder(2), etcd_.folder(2).native() + ".old", fs::copy_options::recursive);
  etcd_.StartAll();
  PutSurely(client_, "k", "later");
  for (const std::uint32_t member : {2, 0, 1}) etcd_.Stop(member);
  for (const std::uint32_t member : {0, 2}) {
    fs::remove_all(etcd_.folder(member));
    fs::rename(etcd_.folder(member).native() + ".old", etcd_.folder(member));
    etcd_.Start(member);
  }
  EXPECT_TRUE(Eventually([&] { return etcd_.member(0).wait().reason.contains("waits for n1;"); }));
  EXPECT_FALSE(client_.Read("k"));
}

TEST_F(MemberTest, ItsLogIsReadAsFarAsItIsSound) {
  const fs::path folder = etcd_.folder(0) / "data/member/wal";
  const auto applied = [&] {
    return Client({etcd_.addresses()[0]}, etcd_.ClientCredentials(), kTestPatience).Read("k");
  };
  ASSERT_TRUE(Eventually([&] { return applied().has_value(); }));
  const LogPosition before = ReadLogPosition(folder);
  for (const char* value : {"damaged", "last"}) PutSurely(client_, "k", value);
  ASSERT_TRUE(Eventually([&] { return applied().has_value(); }));
  etcd_.Stop(0);
  const LogPosition after = ReadLogPosition(folder);
  EXPECT_GT(before, LogPosition(1, 0));
  EXPECT_GE(after.index, before.index + 2);

  const fs::path file = folder / "0000000000000000-0000000000000000.wal";
  std::ifstream log(file);  // It is no small file.
  std::string bytes(std::istreambuf_iterator<char>(log), {});
  bytes[bytes.find("damaged")] ^= 1;
  Must(WriteSmallFile(file, bytes));
  EXPECT_GE(ReadLogPosition(folder), before);
  EXPECT_LE(ReadLogPosition(folder).index, after.index - 2);
}

TEST_F(MemberTest, EtcdGoesOnFromATermThatWasRaisedInItsLog) {
  const fs::path folder = etcd_.folder(0) / "data/member/wal";
  PutSurely(client_, "k", "before");
  etcd_.Stop(0);
  const LogPosition before = ReadLogPosition(folder);
  const std::uint64_t term = Must(RaiseTermInLog(folder, /*by=*/1000, /*at_least=*/0));
  EXPECT_GE(term, before.term + 1000);
  EXPECT_EQ(Must(RaiseTermInLog(folder, 0, term - 1)), term);
  EXPECT_EQ(Must(RaiseTermInLog(folder, 0, term + 100'000)), term + 100'000);
  EXPECT_EQ(ReadLogPosition(folder), before);
  EXPECT_TRUE(FindEndOfWholeLog(folder));
  etcd_.Start(0);
  EXPECT_TRUE(Eventually([&] { return ReadLogPosition(folder).term > term + 100'000 && etcd_.member(0).voting(); }));
  EXPECT_FALSE(fs::exists(etcd_.folder(0) / "discarded"));

  PutSurely(client_, "k", "damaged");
  ASSERT_TRUE(Eventually(
      [&] { return Client({etcd_.addresses()[0]}, etcd_.ClientCredentials(), kTestPatience).Read("k").has_value(); }));
  etcd_.Stop(0);
  const fs::path file = ListLogFiles(folder).back();
  std::ifstream log(file);
  std::string bytes(std::istreambuf_iterator<char>(log), {});
  bytes[bytes.find("damaged")] ^= 1;
  Must(WriteSmallFile(file, bytes));
  EXPECT_FALSE(RaiseTermInLog(folder, 1000, 0));
}

TEST_F(MemberTest, AnOldDiskIsGivenUp) {
  const fs::path copy = etcd_.folder(0).native() + ".old";
  etcd_.Stop(0);
  fs::copy(etcd_.folder(0), copy, fs::copy_options::recursive);
  etcd_.StartAll();
  PutSurely(client_, "k", "later");
  Wipe(0);
  fs::rename(copy, etcd_.folder(0));
  fs::remove(etcd_.folder(0) / "output");
  etcd_.StartAll();
  EXPECT_TRUE(GaveUpItsLog(0));
  EXPECT_FALSE(Must(ReadSmallFile(etcd_.folder(0) / "output")).contains("panic")) << "etcd ran with the old log";
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k", "later"}}));
}

TEST_F(MemberTest, ACorruptDatabaseIsGivenUp) {
  etcd_.Stop(0);
  std::ofstream(etcd_.folder(0) / "data/member/snap/db") << std::string(100'000, 'x');
  etcd_.StartAll();
  EXPECT_TRUE(GaveUpItsLog(0));
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k", "kept"}}));
}

TEST_F(MemberTest, ADatabaseWithAFlippedBitIsGivenUp) {
  const fs::path database = etcd_.folder(0) / "data/member/snap/db";
  // A batch's pages reach the file before it commits. Those of a later batch show that it has.
  for (const char* marker : {"first batch", "second batch"}) {
    PutSurely(client_, "marker", marker);
    ASSERT_TRUE(Eventually([&] { return Must(ReadSmallFile(database)).contains(marker); }));
  }
  etcd_.Stop(0);
  std::string bytes = Must(ReadSmallFile(database));
  while (bytes.contains("kept")) bytes[bytes.find("kept")] ^= 1;
  Must(WriteSmallFile(database, bytes));
  etcd_.Start(0);
  EXPECT_TRUE(Eventually([&] { return GaveUpItsLog(0) && etcd_.voting(0); }));
  EXPECT_FALSE(GaveUpItsLog(1) || GaveUpItsLog(2));
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k", "kept"}}));
}

TEST(ServerProcess, DoesNotQuoteTheComplaintOfAnEarlierEtcd) {
  const TestEtcd etcd(1);
  const MemberOptions options{etcd.addresses(), 0, etcd.addresses()[0].peer.host, etcd.folder(0),
                              etcd.nodes().Node(NodeId{0})};
  ServerProcess server = Must(ServerProcess::Prepare(options));
  Must(server.Start(Bootstrap::Of(options.members)));  // With nobody to join.
  ASSERT_TRUE(Eventually([&] { return server.Reap(); }));
  EXPECT_TRUE(server.LastComplaint().contains("cannot fetch cluster info")) << server.LastComplaint();
  Must(server.Start({Bootstrap::Of(options.members).peer_urls, "token"}));
  server.Kill();
  EXPECT_TRUE(server.LastComplaint().starts_with("see ")) << server.LastComplaint();
}

TEST_F(MemberTest, RefusesToStartOverWhileMostLogsAreThere) {
  Wipe(1);
  etcd_.StartAll();
  for (const std::uint32_t member : {0, 1, 2}) {
    EXPECT_FALSE(etcd_.member(member).wait().needs_recover);
    EXPECT_FALSE(etcd_.member(member).Recover());
  }
}

TEST_F(MemberTest, StartsOverFromTheSurvivorOnlyWhenToldTo) {
  ASSERT_TRUE(Eventually(
      [&] { return Client({etcd_.addresses()[2]}, etcd_.ClientCredentials(), kTestPatience).Read("k").has_value(); }));
  Wipe(0);
  Wipe(1);
  etcd_.Start(0);
  etcd_.Start(1);
  ASSERT_TRUE(Eventually([&] { return etcd_.member(2).wait().needs_recover; }));
  EXPECT_FALSE(client_.Read("k"));
  ASSERT_TRUE(Eventually([&] { return etcd_.member(2).Recover() == NodeId{2}; }));
  etcd_.StartAll();
  etcd_.Stop(2);
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k", "kept"}}));
}

// Its vote would count, and it would give that up as soon as it heard.
TEST_F(FiveMemberTest, OneThatHasNotHeardOfARecoveryDoesNotJoinTheNewEtcd) {
  for (const std::uint32_t member : {1, 2, 3, 4}) etcd_.Stop(member);
  Wipe(1);
  etcd_.Start(1);
  ASSERT_TRUE(Eventually([&] {
    const Candidate candidate = Must(etcd_.member(1).Describe());
    return !candidate.hears.empty() && etcd_.member(0).Recover().has_value();
  }));
  etcd_.SetDeaf(1, true);
  ASSERT_TRUE(Eventually([&] { return etcd_.voting(0); }));
  const Deadline enough = After(std::chrono::seconds(5));
  ASSERT_TRUE(Eventually([&] { return etcd_.voting(1) || Passed(enough); }));
  ASSERT_FALSE(etcd_.voting(1));
  etcd_.SetDeaf(1, false);
  etcd_.StartAll();
}

TEST_F(MemberTest, StartsOverEmptyIfToldToAndTheMemberWithTheLogFollows) {
  etcd_.Stop(2);
  Wipe(0);
  Wipe(1);
  etcd_.Start(0);
  etcd_.Start(1);
  ASSERT_TRUE(Eventually([&] { return etcd_.member(1).Recover().has_value(); }));
  ASSERT_TRUE(Eventually([&] { return etcd_.voting(0); }));
  etcd_.StartAll();
  PutSurely(client_, "k2", "new");
  EXPECT_TRUE(Mirror(client_, "k").Becomes({{"k2", "new"}}));
}

}  // namespace
}  // namespace tine::etcd
