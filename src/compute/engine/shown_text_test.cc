#include "compute/engine/shown_text.h"

#include <gtest/gtest.h>

#include <random>

#include "data/store/memory_blobs.h"
#include "execute/task/test_text.h"

namespace tine {
namespace {

constexpr const char* kLog = "stdout.log";

std::string RandomText(std::mt19937_64& random, std::size_t size) {
  std::string text(size, ' ');
  for (char& letter : text) letter = static_cast<char>('a' + random() % 26);
  return text;
}

// What the manual says that a stopped test keeps.
std::string WithoutMiddle(const std::string& text, std::size_t room) {
  if (text.size() <= room) return text;
  return text.substr(0, room - room / 2) + TestText::DescribeGap(text.size() - room) +
         text.substr(text.size() - room / 2);
}

ViewOfTest ViewOf(const std::string& log, std::uint64_t file_bytes, std::string_view bytes) {
  return {"t", {{log, {file_bytes, ToBytes(AsBytes(bytes))}}}};
}

auto Show(ShownText& shown, std::uint32_t test, const std::string& text, std::size_t offset, std::size_t size,
          const std::string& log = kLog) {
  return shown.Add(test, {.offsets = {{log, offset}}}, ViewOf(log, text.size(), text.substr(offset, size)));
}

std::string Kept(const ViewOfTest& view, const std::string& log = kLog) {
  return std::string(AsText(view.files.at(log).bytes));
}

std::uint64_t SavedBytes(ShownText& shown, const schedule::Indexes& saved_tests = {}) {
  MemoryBlobs blobs;
  std::uint64_t size_bytes = 0;
  for (const ShownPiece& piece : shown.Write(saved_tests, blobs).value()) size_bytes += piece.bytes.size;
  return size_bytes;
}

TEST(ShownText, AStoppedTestKeepsTheLongerOfWhatWasShownAndItsPartingLook) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_long = seed % 40 == 0;
    const std::string text = RandomText(random, 1 + random() % (is_long ? 20 << 20 : 3000));
    ShownText shown;
    std::size_t furthest = 0;
    // Two readers, under leads that come and go.
    std::array<std::size_t, 2> offsets{};
    for (std::uint64_t looks = 1 + random() % 40; looks > 0; --looks) {
      std::size_t& offset = offsets[random() % 2];
      const std::size_t size = std::min<std::size_t>(text.size() - offset, 1 + random() % (text.size() / 8 + 1));
      Show(shown, 0, text, offset, size);
      furthest = std::max(furthest, offset += size);
      if (random() % 8 != 0) continue;
      MemoryBlobs blobs;
      const std::vector<ShownPiece> pieces = shown.Write({}, blobs).value();
      shown = {};
      ASSERT_TRUE(shown.Load(pieces, blobs));
    }
    EXPECT_LE(SavedBytes(shown), TestLook::kMostBytes + 2 * kChunkBytes);
    const std::size_t room = 2 + random() % (is_long ? TestLook::kMostBytes - 2 : 4000);
    const std::size_t reached = random() % 4 == 0 ? 0 : random() % text.size();
    const ViewOfTest parting =
        reached == 0 ? ViewOfTest() : ViewOf(kLog, reached, WithoutMiddle(text.substr(0, reached), room));
    EXPECT_TRUE(Kept(shown.Complete(0, parting, room)) ==
                WithoutMiddle(text.substr(0, std::max(reached, furthest)), room));
  }
}

TEST(ShownText, OnlyBytesThatAreNotYetSavedNeedASave) {
  ShownText shown;
  const std::string text = "one two three";
  EXPECT_FALSE(Show(shown, 0, text, 0, 0));
  const auto first = Show(shown, 0, text, 0, 3);
  ASSERT_TRUE(first);
  EXPECT_TRUE(Show(shown, 0, text, 0, 3));
  shown.NoteSaved(0, *first);
  EXPECT_FALSE(Show(shown, 0, text, 0, 3));
  EXPECT_TRUE(Show(shown, 0, text, 0, 7));
  shown.NoteSaved(0, *first);
  EXPECT_TRUE(Show(shown, 0, text, 0, 7));

  ViewOfTest view = ViewOf(kLog, text.size(), "one two");
  EXPECT_TRUE(shown.KeepSaved(0, {.offsets = {{kLog, 0}}}, view));
  EXPECT_EQ(Kept(view), "one");
  view = ViewOf(kLog, text.size(), " two");
  EXPECT_FALSE(shown.KeepSaved(0, {.offsets = {{kLog, 3}}}, view));
}

TEST(ShownText, TheEndThatAPageShowedIsKept) {
  ShownText shown;
  ASSERT_TRUE(shown.Add(0, {.kind = TestLook::Kind::kEnds}, ViewOf(kLog, 1003, "end")));
  EXPECT_EQ(Kept(shown.Complete(0, ViewOf(kLog, 5, "start"), 100)), "start" + TestText::DescribeGap(995) + "end");
}

TEST(ShownText, AFileThatWasWrittenAgainIsNeverMixedWithWhatItHad) {
  ShownText shown;
  Show(shown, 0, "the first text", 0, 14, "sim.log");
  EXPECT_EQ(Kept(shown.Complete(0, ViewOf("sim.log", 3, "new"), 100), "sim.log"), "new");
  Show(shown, 0, "second", 0, 6, "sim.log");
  EXPECT_EQ(Kept(shown.Complete(0, {}, 100), "sim.log"), "second");
}

TEST(ShownText, ManyTestsShareItsRoomAndThoseThatAreSavedTakeNone) {
  std::mt19937_64 random(1);
  const std::string text = RandomText(random, 6 << 20);
  ShownText shown;
  for (std::uint32_t test = 0; test < 20; ++test) Show(shown, test, text, 0, text.size());
  EXPECT_LE(SavedBytes(shown), ShownText::kMostBytes + 20 * 2 * kChunkBytes);
  EXPECT_TRUE(Kept(shown.Complete(0, {}, 4 << 20)) == WithoutMiddle(text, 4 << 20));
  schedule::Indexes saved;
  for (std::uint32_t test = 0; test < 20; ++test) saved.add(test);
  EXPECT_EQ(SavedBytes(shown, saved), 0);
}

}  // namespace
}  // namespace tine
