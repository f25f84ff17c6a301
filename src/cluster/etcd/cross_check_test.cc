// One member of three has a wrong byte in its database, and is the one that the client asks first.
#include <gmock/gmock.h>

#include <fstream>

#include "cluster/etcd/test_etcd.h"

namespace tine::etcd {
namespace {

class CrossCheckTest : public testing::Test {
 protected:
  CrossCheckTest() {
    etcd_.StartAll();
    Client writer = etcd_.NewClient();
    // A small database is kept in a copy in memory, which would hide the damage, and then undo it.
    PutSurely(writer, "padding", std::string(10'000, 'p'));
    PutSurely(writer, "the-key", "the-value");
    sound_ = *Must(writer.Read("the-key"));
  }

  // Writes `wrong` at `offset` from each place where member 0 stores the key, until the member shows it. etcd answers
  // from a buffer until later writes have displaced that, and each write copies the page.
  void Spoil(std::size_t offset, char wrong) {
    const std::optional<Entry> before = Must(ReadFromMember(0));
    Client writer = etcd_.NewClient();
    CHECK(Eventually([&] {
      PutSurely(writer, "another", "");
      std::fstream file(etcd_.folder(0) / "data/member/snap/db", std::ios::in | std::ios::out | std::ios::binary);
      const std::string bytes(std::istreambuf_iterator<char>(file), {});
      for (std::size_t at = bytes.find("the-key"); at != bytes.npos; at = bytes.find("the-key", at + 1)) {
        file.seekp(static_cast<std::streamoff>(at + offset)).put(wrong).flush();
      }
      return Must(ReadFromMember(0)) != before;
    }));
  }

  // Its record is the key, then a tag and a byte for each of: created, modified, version, the value's size.
  static constexpr std::size_t kKey = 4, kModified = 10, kValue = 15;

  Client NewClient() {
    return {etcd_.addresses(), etcd_.ClientCredentials(), kTestPatience, 1, [this](NodeId) { ++disagreements_; }};
  }
  Result<std::optional<Entry>> ReadFromMember(std::uint32_t i) {
    return Client({etcd_.addresses()[i]}, etcd_.ClientCredentials(), kTestPatience).Read("the-key");
  }

  TestEtcd etcd_{3};
  Entry sound_;
  std::atomic<int> disagreements_ = 0;
};

TEST_F(CrossCheckTest, AWrongKeyRevisionOrValueIsOutvoted) {
  for (const std::size_t offset : {kModified, kValue, kKey}) {
    Spoil(offset, 'x');
    disagreements_ = 0;
    EXPECT_EQ(Must(NewClient().Read("the-key")), sound_) << offset;
    EXPECT_GT(disagreements_, 0);
  }
}

TEST_F(CrossCheckTest, AWriteThatOnlyTheDamagedMemberMadeIsNotReportedAndThatMemberIsRebuilt) {
  Spoil(kModified, 1);
  const Revision wrong = Must(ReadFromMember(0))->modified;
  ASSERT_NE(wrong, sound_.modified);
  EXPECT_FALSE(NewClient().Commit({{{"the-key", wrong}}, {Put{"the-key", "phantom"}}}));
  ASSERT_EQ(Must(ReadFromMember(0))->value, "phantom");
  EXPECT_EQ(Must(NewClient().Read("the-key")), sound_);

  etcd_.member(0).AuditSoon();
  EXPECT_TRUE(Eventually([&] { return ReadFromMember(0) == sound_; }));
}

TEST_F(CrossCheckTest, AClientThatIsCutOffFromTheOthersDoesNotBelieveItNorKeepItsLease) {
  Spoil(kModified, 1);
  std::vector<MemberAddress> addresses = etcd_.addresses();
  addresses[1].client.port = addresses[2].client.port = 1;
  Client client(addresses, etcd_.ClientCredentials(), kTestPatience);
  const LeaseId lease = Must(client.GrantLease(kTestPatience));
  EXPECT_FALSE(client.Commit({{{"the-key", Must(ReadFromMember(0))->modified}}, {Put{"the-key", "phantom"}}}));
  EXPECT_FALSE(client.RenewLease(lease));
}

TEST_F(CrossCheckTest, WhatAWritingTransactionReadsIsCheckedToo) {
  Spoil(kModified, 1);
  Client client = NewClient();
  const Transaction both{.then = {Get{"the-key"}, Put{"another", "value"}}};
  EXPECT_FALSE(client.Commit(both));
  EXPECT_THAT(Must(client.Commit(both)).entries, testing::ElementsAre(sound_));
}

TEST_F(CrossCheckTest, WritesBetweenTheTwoReadingsAreNoDisagreement) {
  Client client = NewClient();
  const auto write = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) PutSurely(client, "the-key", "again");
  };
  const std::jthread writer(write), rival(write);
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(Eventually([&] { return client.Read("the-key").has_value(); }));
  EXPECT_EQ(disagreements_, 0);
}

}  // namespace
}  // namespace tine::etcd
