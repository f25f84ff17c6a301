#include "compute/engine/shown_text.h"

#include <gtest/gtest.h>

#include <random>

#include "compute/engine/parting_view.h"
#include "data/store/blobs_over.h"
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

// What a parting look has.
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

std::string TextOf(const FileRef& file, BlobSource& blobs) {
  return std::string(AsText(FileReader(blobs, file).ReadAll().value()));
}

class ShownTextTest : public testing::Test {
 protected:
  ShownText Fresh() { return ShownText(ShownText::Store::In(*store_, *store_)); }

  // A cancel of the test and an abort of its run must leave the same.
  std::string Kept(const ShownText& shown, const ViewOfTest& parting, const std::string& log = kLog) {
    const auto read = [&](std::uint32_t /*test*/, const ViewOfTest& /*view*/, const WholeFile& file,
                          const ShownText::TakeBytes& take) {
      return FileReader(on_node_, file.contents).ForEachChunk(take);
    };
    const ShownText::Destination to{*store_, UINT64_MAX, read};
    const FileRef file = shown.WriteFilesOf(0, parting, to).value().at(log);
    Salvage salvage{.blobs = std::make_unique<BlobsOver>(store_)};
    EXPECT_TRUE(shown.AddTo(salvage, {{0, parting}}, to));
    EXPECT_EQ(salvage.files_of_unfinished.at("t/" + log).contents, file);
    return TextOf(file, *store_);
  }

  // What a node that has so much of the log says.
  ViewOfTest PartingOf(std::string_view text, std::uint64_t room_bytes, const std::string& log = kLog) {
    ViewOfTest view{.test = "t", .whole = {{log, {WriteFile(on_node_, AsBytes(text)).value(), {}, /*is_log=*/true}}}};
    AddPartingBytes(view, room_bytes, on_node_);
    return view;
  }

  std::uint64_t SavedBytes(ShownText& shown, const schedule::Indexes& saved_tests = {}) {
    std::uint64_t size_bytes = 0;
    for (const ShownPiece& piece : shown.Write(saved_tests, *store_).value()) size_bytes += piece.bytes.size;
    return size_bytes;
  }

  std::shared_ptr<MemoryBlobs> store_ = std::make_shared<MemoryBlobs>();
  MemoryBlobs on_node_;
};

// Each byte that is `known`, and a note for each gap.
std::string KnownOf(const std::string& text, const schedule::Indexes& known) {
  std::string kept;
  for (std::uint64_t end = 0; const schedule::Interval& some : known) {
    if (some.lower() > end) kept += TestText::DescribeGap(some.lower() - end);
    kept += text.substr(some.lower(), some.upper() - some.lower());
    end = some.upper();
  }
  return kept;
}

TEST_F(ShownTextTest, AStoppedTestKeepsEveryByteThatWasShownOrIsInItsPartingLook) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_long = seed % 40 == 0;
    const std::string text = RandomText(random, 1 + random() % (is_long ? 20 << 20 : 3000));
    store_ = std::make_shared<MemoryBlobs>();
    ShownText shown = Fresh();
    schedule::Indexes known;
    // Two readers and a page, under leads that come and go.
    std::array<std::size_t, 3> offsets{};
    for (std::uint64_t looks = 1 + random() % 40; looks > 0; --looks) {
      offsets[2] = random() % text.size();
      std::size_t& offset = offsets[random() % 3];
      const std::size_t size = std::min<std::size_t>(text.size() - offset, 1 + random() % (text.size() / 8 + 1));
      Show(shown, 0, text, offset, size);
      known.add(schedule::Interval(offset, offset + size));
      offset += size;
      if (random() % 4 != 0) continue;
      const std::vector<ShownPiece> pieces = shown.Write({}, *store_).value();
      if (random() % 2 != 0) continue;
      shown = Fresh();
      ASSERT_TRUE(shown.Load(pieces, *store_));
    }
    EXPECT_EQ(SavedBytes(shown), boost::icl::cardinality(known));
    const std::size_t room = 2 + random() % (is_long ? TestLook::kMostBytes - 2 : 4000);
    const std::size_t reached = random() % 4 == 0 ? 0 : random() % text.size();
    known.add(schedule::Interval(0, std::min(reached, room - room / 2)));
    known.add(schedule::Interval(reached - std::min(reached, room / 2), reached));
    const ViewOfTest parting =
        reached == 0 ? ViewOfTest() : ViewOf(kLog, reached, WithoutMiddle(text.substr(0, reached), room));
    EXPECT_TRUE(Kept(shown, parting) == KnownOf(text, known));
    // A node that names its whole files gives those same bytes, and then the rest.
    const ViewOfTest whole = PartingOf(text.substr(0, reached), room);
    EXPECT_TRUE(reached == 0 || whole.files.at(kLog).bytes == parting.files.at(kLog).bytes);
    known.add(schedule::Interval(0, reached));
    EXPECT_TRUE(Kept(shown, whole) == KnownOf(text, known));
  }
}

TEST_F(ShownTextTest, OnlyBytesThatAreNotYetSavedNeedASave) {
  ShownText shown = Fresh();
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
  EXPECT_EQ(AsText(view.files.at(kLog).bytes), "one");
  view = ViewOf(kLog, text.size(), " two");
  EXPECT_FALSE(shown.KeepSaved(0, {.offsets = {{kLog, 3}}}, view));
}

TEST_F(ShownTextTest, TheEndThatAPageShowedIsKept) {
  ShownText shown = Fresh();
  ASSERT_TRUE(shown.Add(0, {.kind = TestLook::Kind::kEnds}, ViewOf(kLog, 1003, "end")));
  EXPECT_EQ(Kept(shown, ViewOf(kLog, 5, "start")), "start" + TestText::DescribeGap(995) + "end");
}

TEST_F(ShownTextTest, EveryEndThatAPageShowedAllNightIsKept) {
  std::mt19937_64 random(1);
  const std::string text = RandomText(random, 30'000);
  ShownText shown = Fresh();
  schedule::Indexes known;
  for (std::size_t offset = 5; offset < text.size(); offset += 10) {
    Show(shown, 0, text, offset, 5);
    known.add(schedule::Interval(offset, offset + 5));
  }
  ShownText of_next_lead = Fresh();
  ASSERT_TRUE(of_next_lead.Load(shown.Write({}, *store_).value(), *store_));
  EXPECT_TRUE(Kept(of_next_lead, {}) == KnownOf(text, known));
}

TEST_F(ShownTextTest, AFileThatWasWrittenAgainIsNeverMixedWithWhatItHad) {
  ShownText shown = Fresh();
  Show(shown, 0, "the first text", 0, 14, "sim.log");
  EXPECT_EQ(Kept(shown, ViewOf("sim.log", 3, "new"), "sim.log"), "new");
  Show(shown, 0, "second", 0, 6, "sim.log");
  EXPECT_EQ(Kept(shown, {}, "sim.log"), "second");
}

TEST_F(ShownTextTest, AnEarlierAttemptsFileDoesNotReplaceWhatALaterOneShowed) {
  ShownText shown = Fresh();
  Show(shown, 0, "later", 0, 5, "sim.log");
  ViewOfTest parting = PartingOf("an earlier text", 4, "sim.log");
  EXPECT_EQ(Kept(shown, parting, "sim.log"), "an earlier text");
  parting.is_old = true;
  EXPECT_EQ(Kept(shown, parting, "sim.log"), "later");
}

TEST_F(ShownTextTest, WhatACancelledTestLeftOutlastsItsLeadAndItsResult) {
  ShownText shown = Fresh();
  Show(shown, 0, "all of it", 0, 3);
  shown.KeepLeft(0, "t", {{kLog, WriteFile(*store_, AsBytes("all of it")).value()}}, store_);
  ShownText of_next_lead = Fresh();
  ASSERT_TRUE(of_next_lead.Load(shown.Write(schedule::Indexes(0), *store_).value(), *store_));
  EXPECT_EQ(Kept(of_next_lead, {}), "all of it");
}

TEST_F(ShownTextTest, ManyTestsTakeLittleMemoryAndThoseThatAreSavedNoRoom) {
  std::mt19937_64 random(1);
  const std::string text = RandomText(random, (6 << 20) - 1);
  ShownText shown = Fresh();
  for (std::uint32_t test = 0; test < 20; ++test) Show(shown, test, text, 0, text.size());
  EXPECT_EQ(SavedBytes(shown), 20 * text.size());
  EXPECT_LE(shown.bytes_in_memory(), 16 << 20);
  EXPECT_TRUE(Kept(shown, {}) == text);
  schedule::Indexes saved;
  for (std::uint32_t test = 0; test < 20; ++test) saved.add(test);
  EXPECT_EQ(SavedBytes(shown, saved), 0);
}

}  // namespace
}  // namespace tine
