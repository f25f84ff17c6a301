#include "cluster/catalog/holdings.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>

#include "base/testing/refused_calls.h"

#include "cluster/catalog/census.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

class HoldingsTest : public testing::Test {
 protected:
  static constexpr NodeId kSelf{0};

  ~HoldingsTest() override { fs::remove_all(folder_); }

  Part PartOf(const Bytes& bytes) { return {.file = *WriteFile(*vault_, bytes), .holders = {{kSelf}}}; }

  const fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("holdings-test-{}", getpid());
  std::string salvaged_;
  const std::unique_ptr<Vault> vault_ = Vault::OpenWatched(folder_, salvaged_).value();
  Holdings holdings_{kSelf, *vault_};
};

TEST_F(HoldingsTest, ADamagedFileStaysPinnedUntilEtcdGivesItToAnother) {
  Bytes input(2 * kChunkBytes);
  std::ranges::generate(input, std::mt19937_64(1));
  RunEntry entry{.id = RunId{1}, .version = 1, .stage = RunStage::kSettled};
  entry.parts = {PartOf(input), PartOf(Bytes(100, 1))};
  ASSERT_EQ(holdings_.Keep(entry), std::vector<FileRef>());
  std::fstream(fs::directory_iterator(folder_ / "packs")->path()).write("rotten", 6);
  ASSERT_FALSE(holdings_.Scrub(entry.parts[0].file));

  // A proposal, which may fail, leaves that part out.
  ++entry.version;
  entry.parts[0].holders = {{NodeId{1}, etcd::Incarnation{1}}};
  ASSERT_EQ(holdings_.Keep(entry), std::vector<FileRef>());
  ASSERT_TRUE(vault_->Collect(0s));
  EXPECT_EQ(vault_->ListDamagedRuns(), std::vector{entry.id});
  const auto has_chunk = [&](std::size_t i) {
    return *vault_->Contains(HashBytes(ByteView(input).subspan(i * kChunkBytes, kChunkBytes)));
  };
  EXPECT_TRUE(has_chunk(0) || has_chunk(1));

  EXPECT_EQ(holdings_.Review({entry, /*revision=*/1}), Verdict::kTrim);
  EXPECT_EQ(vault_->ListDamagedRuns(), std::vector<RunId>());
}

// L192.
TEST_F(HoldingsTest, APartThatIsLeftIsNeitherAskedForNorTakenForProved) {
  RunEntry entry{.id = RunId{1}, .version = 1, .stage = RunStage::kRecorded};
  entry.parts = {{.file = {100, HashBytes(Bytes(100, 2))}}, PartOf(Bytes(100, 1))};
  for (Part& part : entry.parts) part.holders = {{kSelf, etcd::Incarnation{1}}};
  ASSERT_EQ(holdings_.Keep(entry), std::vector{entry.parts[0].file});
  ASSERT_EQ(holdings_.Keep(entry, {}, std::array{0U}), std::vector<FileRef>());
  EXPECT_EQ(holdings_.StillProved(entry), std::set{entry.parts[1].file});
}

TEST_F(HoldingsTest, AnExpiryIsStillPutBackIfARepairComesBeforeTheCensus) {
  constexpr etcd::Era kNow{2};
  RunEntry unexpired{.id = RunId{1}, .version = RunEntry::FirstVersionOf(kNow), .stage = RunStage::kSettled};
  unexpired.parts = {PartOf(Bytes(100, 1))};
  unexpired.parts.push_back({.role = RoleOf(PackGroup::kFirstPassed), .holders = {{NodeId{1}}}});
  RunEntry expired = unexpired;
  expired.version = RunEntry::FirstVersionOf(etcd::Era{1});
  expired.ExpireFiles();
  ASSERT_EQ(holdings_.Keep(expired), std::vector<FileRef>());
  ASSERT_EQ(holdings_.Keep(unexpired), std::vector<FileRef>());
  const auto put_back = Reconcile(holdings_.Find(expired.id)->entry, {unexpired, /*revision=*/1}, kNow);
  EXPECT_TRUE(put_back && put_back->files_expired && put_back->parts.size() == 1);
}

TEST_F(HoldingsTest, ALargeRecordIsReadOnceButNotTakenToBeStillHere) {
  const auto record_naming = [&](const FileRef& file) {
    SavedResults results;
    for (int i = 0; i < 10'000; ++i) results.record.files[std::to_string(i)] = file;
    return Part{.file = results.Save(*vault_).value(), .role = PartRole::kResults, .holders = {{kSelf}}};
  };
  const FileRef first_file = PartOf(Bytes(100, 1)).file;
  const FileRef second_file = PartOf(Bytes(100, 2)).file;
  const Part first = record_naming(first_file);
  const Part second = record_naming(second_file);
  EXPECT_EQ(holdings_.FilesOf(first), (std::vector{first_file, first.file}));
  EXPECT_EQ(holdings_.FilesOf(second), (std::vector{second_file, second.file}));

  ASSERT_TRUE(vault_->SaveManifest({.share = Share{{second_file}}}));
  ASSERT_TRUE(vault_->Collect(0s));
  ASSERT_EQ(vault_->Contains(second.file.root), false);
  EXPECT_EQ(holdings_.FilesOf(second), (std::vector{second_file, second.file}));
  EXPECT_EQ(holdings_.Keep({.id = RunId{1}, .version = 1, .stage = RunStage::kSettled, .parts = {second}}),
            std::vector{second.file});
}

TEST_F(HoldingsTest, AnOldUploadIsSparedUntilAJobLacksRoom) {
  const Holdings::Time now = std::chrono::steady_clock::now();
  const FileRef file = PartOf(Bytes(100, 1)).file;
  holdings_.Expect({file}, now - 1min);
  ASSERT_EQ(holdings_.Lacking({file}), std::vector<FileRef>());
  std::this_thread::sleep_for(Holdings::kGrace + 1s);
  holdings_.RoomFor(0, now);
  ASSERT_TRUE(holdings_.Collect(now));
  EXPECT_EQ(vault_->Contains(file.root), true);
  std::this_thread::sleep_for(Holdings::kGrace + 1s);
  holdings_.RoomFor(UINT64_MAX, now);
  ASSERT_TRUE(holdings_.Collect(now));
  EXPECT_EQ(vault_->Contains(file.root), false);
}

TEST_F(HoldingsTest, WhatALeadHasLetGoIsFreedDuringAnOlderRepair) {
  const Holdings::Time now = std::chrono::steady_clock::now();
  holdings_.ExpectRepair({{100, HashBytes(Bytes(100, 1))}}, now - 1min);
  const Hash forsaken = Hold(*vault_).Put(Bytes(100, 2)).value();
  ASSERT_TRUE(vault_->SaveManifest({}));  // It writes out what has been put.
  std::this_thread::sleep_for(Holdings::kGrace + 1s);
  ASSERT_TRUE(holdings_.Collect(now));
  EXPECT_EQ(vault_->Contains(forsaken), false);
}

TEST_F(HoldingsTest, ACopyIsNotLetGoWhileTheHoldersThatEtcdNamesAreUnproved) {
  RunEntry entry{.id = RunId{1}, .version = 1, .stage = RunStage::kSettled, .parts = {PartOf(Bytes(100, 1))}};
  ASSERT_EQ(holdings_.Keep(entry), std::vector<FileRef>());
  ++entry.version;
  entry.parts[0].holders = {{NodeId{1}, etcd::Incarnation{1}}, {NodeId{2}, kUnproven}};
  EXPECT_EQ(holdings_.Review({entry, /*revision=*/1}), Verdict::kOffer);
  entry.parts[0].holders[1].incarnation = etcd::Incarnation{1};
  EXPECT_EQ(holdings_.Review({entry, /*revision=*/1}), Verdict::kRelease);
}

TEST_F(HoldingsTest, AReviewWaitsForNoSync) {
  RunEntry entry{.id = RunId{1}, .version = 1, .stage = RunStage::kSettled};
  entry.parts = {PartOf(Bytes(100, 1)), PartOf(Bytes(100, 2))};
  ASSERT_EQ(holdings_.Keep(entry), std::vector<FileRef>());
  WithCallsRefused({SYS_fsync, SYS_fdatasync}, EIO, [&] {
    for (const Verdict verdict : {Verdict::kTrim, Verdict::kRelease}) {
      entry.parts[verdict == Verdict::kRelease].holders = {{NodeId{1}, etcd::Incarnation{1}}};
      ++entry.version;
      EXPECT_EQ(holdings_.Review({entry, /*revision=*/1}), verdict);
    }
  }).join();
  EXPECT_EQ(holdings_.List(), std::vector<RunId>());
}

}  // namespace
}  // namespace tine
