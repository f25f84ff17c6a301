#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "data/store/memory_blobs.h"
#include "runs/run/record_builder.h"

namespace tine {
namespace {

using enum abi::Stream;
using testing::ElementsAre;

TaskId Task(std::string_view name) { return *TaskId::Parse(name); }

class RecordTest : public testing::Test {
 protected:
  TextPiece Piece(std::string_view task, abi::Stream stream, std::string_view text) {
    if (text.size() < kChunkBytes) return {Task(task), stream, {ToBytes(AsBytes(text))}};
    return {Task(task), stream, {Ref{*cache_.Put(AsBytes(text)), Task(task)}}};
  }
  OutputFile File(std::string_view task, std::string_view text) {
    return {Task(task), *WriteFile(cache_, AsBytes(text))};
  }
  RunRecord Answer(const TaskResult& root) { return RecordBuilder::ForAnswer(root, cache_, saved_).value(); }

  // Each span as "task>text" for stdout, or "task!text".
  std::vector<std::string> Spans(const RunRecord& record, TextPosition from = {}) {
    std::vector<std::string> spans;
    const auto add = [&](const TaskId& task, abi::Stream stream, ByteView text) -> Result<> {
      const std::string label = task.ToString() + (stream == kStdout ? ">" : "!");
      if (spans.empty() || !spans.back().starts_with(label)) spans.push_back(label);
      spans.back() += AsText(text);
      return {};
    };
    EXPECT_TRUE(ReadText(record, saved_, add, from));
    return spans;
  }

  MemoryBlobs cache_;
  MemoryBlobs saved_;
};

TEST_F(RecordTest, AnAnswerThatChangesInMemoryIsNotIntact) {
  RunRecord record = Answer({});
  EXPECT_TRUE(RecordBuilder::CheckIntact(record));
  record.exit_code ^= 1;
  EXPECT_FALSE(RecordBuilder::CheckIntact(record));
}

TEST_F(RecordTest, OutputHashIgnoresHowTextWasCutWhoWroteItAndWhyTheRootFailed) {
  const std::string text(100'000, 'x');
  const TaskResult one = {.outcome = Outcome::kFailed,
                          .exit_code = 134,
                          .reason = "abort",
                          .transcript = {.text = {Piece("0", kStdout, text + "y"), Piece("0", kStderr, "oops")}},
                          .files = {{"a", File("0", "contents")}}};
  const TaskResult other = {.outcome = Outcome::kFailed,
                            .exit_code = 134,
                            .reason = "assert",
                            .transcript = {.text = {Piece("0.1", kStderr, "oo"), Piece("0.2", kStdout, text),
                                                    Piece("0", kStdout, "y"), Piece("0", kStderr, "ps")},
                                           .steps = {{Task("0.1")}}},
                            .files = {{"a", File("0.1", "contents")}}};
  EXPECT_EQ(Answer(one).output_hash, Answer(other).output_hash);
  EXPECT_NE(Answer(one).steps_hash, Answer(other).steps_hash);
}

TEST_F(RecordTest, OutputHashCoversStatusExitCodeTextFilesAndConflict) {
  const std::vector<TaskResult> roots = {
      {},
      {.outcome = Outcome::kFailed},
      {.outcome = Outcome::kFailed, .exit_code = 1},
      {.transcript = {.text = {Piece("0", kStdout, "a")}}},
      {.transcript = {.text = {Piece("0", kStderr, "a")}}},
      {.files = {{"a", File("0", "")}}},
      {.files = {{"b", File("0", "")}}},
      {.files = {{"a", File("0", "a")}}},
      {.outcome = Outcome::kConflict, .conflict = Conflict{Task("0.1"), Task("0.0"), 8}},
      {.outcome = Outcome::kConflict, .conflict = Conflict{Task("0.1"), Task("0.0"), 9}},
      {.outcome = Outcome::kConflict, .conflict = Conflict{Task("0.1"), Task("0"), 9}},
  };
  std::set<Hash> hashes;
  for (const TaskResult& root : roots) hashes.insert(Answer(root).output_hash.value());
  EXPECT_EQ(hashes.size(), roots.size());
}

TEST_F(RecordTest, StepsHashCoversEachTaskAndDigestInOrder) {
  const Step a = {Task("0.0"), HashBytes(AsBytes("a"))};
  const Step b = {Task("0.1"), HashBytes(AsBytes("b"))};
  const std::vector<std::vector<Step>> lists = {{}, {a}, {a, b}, {b, a}, {{a.task, b.digest}}, {{b.task, a.digest}}};
  std::set<Hash> hashes;
  for (const auto& steps : lists) hashes.insert(Answer({.transcript = {.steps = steps}}).steps_hash.value());
  EXPECT_EQ(hashes.size(), lists.size());
}

TEST_F(RecordTest, AFileThatTheRootMadeASecondTimeIsAConflict) {
  EXPECT_EQ(Answer({.conflict = Conflict{.task = Task("0"), .other = Task("0.0"), .file = "a"}}).status,
            RunStatus::kConflict);
}

TEST_F(RecordTest, NeedsNothingOfTheRunsCache) {
  const std::string large(3 * kChunkBytes, 'z');
  const RunRecord record = Answer({.transcript = {.text = {Piece("0", kStdout, "a"), Piece("0.0", kStdout, large),
                                                           Piece("0.0", kStderr, "b"), Piece("0", kStdout, "c")},
                                                  .steps = {{.task = Task("0.0"), .failure = "why"}}},
                                   .files = {{"big", File("0.0", large + "!")}}});
  EXPECT_THAT(Spans(record), ElementsAre("0>a", "0.0>" + large, "0.0!b", "0>c"));
  EXPECT_THAT(Spans(record, {.stdout_bytes = large.size() - 1}), ElementsAre("0.0>zz", "0.0!b", "0>c"));
  EXPECT_EQ(AsText(*FileReader(saved_, record.files.at("big")).ReadAll()), large + "!");
  EXPECT_EQ(ReadSteps(record, saved_)->at(0).failure, "why");
}

TEST_F(RecordTest, AnAbortedRunKeepsWhatItReachedAndHasNoHashes) {
  RecordBuilder builder(cache_, saved_);
  ASSERT_TRUE(builder.Add({.text = {Piece("0", kStdout, "a")}, .steps = {{Task("0.0")}}}));
  const RunRecord early = *builder.SoFar(RunStatus::kRunning);
  ASSERT_TRUE(builder.Add({.text = {Piece("0", kStdout, "b")}, .steps = {{Task("0.1")}}}));
  const RunRecord late = *builder.SoFar(RunStatus::kAborted, "cancelled");

  EXPECT_THAT(Spans(early), ElementsAre("0>a"));
  EXPECT_THAT(Spans(late), ElementsAre("0>ab"));
  EXPECT_EQ(ReadSteps(late, saved_)->size(), 2);
  EXPECT_FALSE(late.output_hash || late.steps_hash);
}

TEST_F(RecordTest, AnIndexThatClaimsMoreTextThanThereIsGivesAnError) {
  RunRecord record = Answer({.transcript = {.text = {Piece("0", kStdout, "abc")}}});
  record.text_spans = *WriteFile(saved_, Encode(TextSpan{Task("0"), kStdout, 4}));
  EXPECT_FALSE(ReadText(record, saved_, [](auto&&...) { return Result<>(); }));
}

}  // namespace
}  // namespace tine
