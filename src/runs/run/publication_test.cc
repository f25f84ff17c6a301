#include "runs/run/publication.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TaskId Child(std::uint32_t number) { return TaskId::Root().Child(number); }

TextPiece TextOf(std::uint32_t child, const std::string& text) {
  return {Child(child), abi::Stream::kStdout, Payload{ToBytes(AsBytes(text))}};
}

// 0.0 is joined in time, and 0.1 prints too much. 0.2 is joined after that. 0.3 and 0.4 have only ended.
TEST(Publication, ARunThatPrintedTooMuchStillKeepsTheFilesAndVerdictOfEveryChildThatEnded) {
  MemoryBlobs saved;
  Publication publication(saved, saved);
  const auto refuse_second = [](const TaskId& task, abi::Stream, ByteView) -> Result<> {
    if (task != Child(1)) return {};
    return Fail(ErrorKind::kAbort, "too much");
  };
  Salvage salvage{.blobs = std::make_unique<MemoryBlobs>()};
  for (std::uint32_t child = 0; child < 5; ++child) {
    const std::string name = std::to_string(child);
    const FileRef log = WriteFile(static_cast<MemoryBlobs&>(*salvage.blobs), AsBytes(name)).value();
    Salvage::Child& ended = salvage.ended.emplace_back(Child(child), /*was_joined=*/child < 3);
    ended.files[name] = {Child(child), log};
    if (child >= 3) ended.text = {TextOf(child, child == 3 ? name : std::string(2 << 20, 'x'))};
    if (child < 3) publication.Add({.text = {TextOf(child, name)}, .steps = {{Child(child)}}}, refuse_second);
  }

  publication.Correct(salvage);
  const RunRecord record =
      RecordWithSalvage(publication.builder(), {ErrorKind::kAbort, "too much"}, salvage, 1 << 30, saved).value();
  EXPECT_EQ(record.files.size(), 5);
  EXPECT_EQ(AsText(FileReader(saved, record.stdout_text).ReadAll().value()), "013");
  std::vector<std::uint32_t> passed;
  std::vector<std::uint32_t> without_text;
  for (const Leftover& leftover : ReadLeftovers(record, saved).value()) {
    const bool has_passed = leftover.verdict == Leftover::Verdict::kPassed;
    (has_passed ? passed : without_text).push_back(leftover.first);
    if (!has_passed) EXPECT_THAT(leftover.reason, HasSubstr("not all of its text"));
  }
  EXPECT_EQ(record.step_count, 1);
  EXPECT_THAT(passed, ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(without_text, ElementsAre(1, 2, 4));
}

TEST(Publication, AFailureWhoseStepIsDroppedIsStillAFailure) {
  MemoryBlobs saved;
  Publication publication(saved, saved);
  const auto refuse = [](const TaskId&, abi::Stream, ByteView) -> Result<> {
    return Fail(ErrorKind::kAbort, "too much");
  };
  publication.Add({.text = {TextOf(2, "2")}, .steps = {{Child(0), {}, "zero"}, {Child(1), {}, "one"}, {Child(2)}}},
                  refuse);
  Salvage salvage{.blobs = std::make_unique<MemoryBlobs>()};
  salvage.ended.emplace_back(Child(1), /*was_joined=*/true);  // As if only this one had files.

  publication.Correct(salvage);
  const RunRecord record =
      RecordWithSalvage(publication.builder(), {ErrorKind::kAbort, "too much"}, salvage, 1 << 30, saved).value();
  std::vector<std::string> failures;
  for (const Leftover& leftover : ReadLeftovers(record, saved).value()) {
    if (leftover.verdict == Leftover::Verdict::kFailed) failures.push_back(leftover.reason);
  }
  EXPECT_THAT(failures, ElementsAre("zero", "one"));
  EXPECT_EQ(record.failed_leftover_count, 2);
}

TEST(Publication, AChildWhoseJoinWasSavedBeforeItWasWitnessedIsNotTakenToHaveNoFiles) {
  MemoryBlobs saved;
  Publication first(saved, saved);
  first.Witness({event::Forked{std::make_shared<ForkSpec>(ForkSpec{.count = 1})}});
  first.Add({.steps = {{Child(0)}}}, /*visit=*/{});
  Publication next(saved, saved);
  ASSERT_TRUE(next.Resume(first.SoFar(saved).value(), saved, /*visit=*/{}));

  Salvage salvage;
  next.Correct(salvage);
  EXPECT_EQ(salvage.unfinished.size(), 1);
}

TEST(Publication, AWitnessedChildWithoutFilesHasNoneWhicheverCameFirst) {
  MemoryBlobs saved;
  Publication publication(saved, saved);
  const auto result = std::make_shared<TaskResult>();
  publication.Add({.steps = {{Child(0)}}}, /*visit=*/{});
  publication.Witness({event::Joined{0, result}, event::Joined{1, result}});
  publication.Add({.steps = {{Child(1)}}}, /*visit=*/{});
  EXPECT_TRUE(publication.JoinedWithFiles().empty());
}

}  // namespace
}  // namespace tine
