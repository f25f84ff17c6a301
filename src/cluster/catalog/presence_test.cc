#include "cluster/catalog/presence.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

#include "cluster/catalog/run_index.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class PresenceTest : public testing::Test {
 protected:
  static constexpr NodeId kSelf{0};

  ~PresenceTest() override { fs::remove_all(folder_); }

  RunEntry EntryOf(std::uint64_t run, std::size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::mt19937_64(run));
    const Part part{.file = WriteFile(*vault_, bytes).value(), .holders = {{kSelf, etcd::Incarnation{1}}}};
    return {.id = RunId{run}, .version = 1, .stage = RunStage::kSettled, .parts = {part}};
  }
  RunEntry Keep(std::uint64_t run, std::size_t size = 100) {
    RunEntry entry = EntryOf(run, size);
    EXPECT_EQ(holdings_.Keep(entry), std::vector<FileRef>());
    return entry;
  }
  std::vector<RunId> Lacking(const std::vector<RunEntry>& entries) {
    CheckCopies question{{kSelf, etcd::Incarnation{2}}};
    for (const RunEntry& entry : entries) question.runs.emplace_back(entry.id, ShareDigestOf(entry));
    return presence_.Check(question).value();
  }
  void CutThePackShort() { fs::resize_file(fs::directory_iterator(folder_ / "packs")->path(), kChunkBytes); }

  const fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("presence-test-{}", getpid());
  std::string salvaged_;
  const std::unique_ptr<Vault> vault_ = Vault::OpenWatched(folder_, salvaged_).value();
  Holdings holdings_{kSelf, *vault_};
  Presence presence_{holdings_, *vault_};
};

TEST_F(PresenceTest, ARunIsLackedIfItsManifestIsMissingOutOfDateOrPinsTooLittle) {
  RunEntry restored = Keep(2);
  EXPECT_THAT(Lacking({restored}), IsEmpty());
  restored.restore_time = std::chrono::seconds(1);
  const RunEntry unpinned = EntryOf(4, 100);
  ASSERT_TRUE(holdings_.Pin(std::array{Holdings::Stock{unpinned}}));
  EXPECT_THAT(Lacking({Keep(1), restored, EntryOf(3, 100), unpinned}), ElementsAre(RunId{2}, RunId{3}, RunId{4}));
}

TEST_F(PresenceTest, APackThatWasCutShortIsFoundBeforeTheFirstAnswer) {
  const std::vector<RunEntry> entries = {Keep(1), Keep(2, 3 * kChunkBytes)};
  CutThePackShort();
  EXPECT_THAT(Lacking(entries), ElementsAre(RunId{2}));
}

TEST_F(PresenceTest, AnAnswerIsNotRepeatedOnceDamageHasBeenFound) {
  const RunEntry entry = Keep(1, 3 * kChunkBytes);
  EXPECT_THAT(Lacking({entry}), IsEmpty());
  CutThePackShort();
  ASSERT_FALSE(holdings_.Scrub(entry.parts[0].file));
  EXPECT_THAT(Lacking({entry}), ElementsAre(RunId{1}));
}

}  // namespace
}  // namespace tine
