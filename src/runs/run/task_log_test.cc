#include "runs/run/task_log.h"

#include <gtest/gtest.h>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

class TaskLogTest : public testing::Test, protected LogStore, protected World {
 protected:
  std::unique_ptr<TaskLog> Attempt() { return RecordingLog(task_, *this, *this); }

  Result<std::vector<LogEntry>> Read(const TaskId& task) override {
    ++store_calls_;
    return std::vector(log_.Chain(task).begin(), log_.Chain(task).end());
  }
  Result<> Append(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) override {
    ++store_calls_;
    if (!log_.Append(task, head, entries)) return Fail(ErrorKind::kUnavailable, "not current");
    return {};
  }
  Result<LogValue> Sample(const LogRequest& request) override {
    if (request.kind == LogRequest::Kind::kNow) return LogValue{.time = clock_};
    if (request.name == "absent") return LogValue();
    return LogValue{.bytes = ToBytes(AsBytes(text_.substr(request.offset, request.size)))};
  }

  const TaskId task_ = TaskId::Root().Child(7);
  InputLog log_;
  int store_calls_ = 0;
  std::chrono::nanoseconds clock_ = 10s;
  std::string_view text_ = "abcdef";
};

TEST_F(TaskLogTest, ATaskThatLogsNothingCostsNothing) {
  EXPECT_TRUE(Attempt()->Commit());
  EXPECT_EQ(store_calls_, 0);
}

TEST_F(TaskLogTest, ALaterAttemptSeesWhatWasCommittedAndNothingElse) {
  const auto first = Attempt();
  EXPECT_EQ(AsText(*first->ReadStdin(2)), "ab");
  ASSERT_TRUE(first->Commit());
  EXPECT_EQ(AsText(*first->ReadStdin(2)), "cd");

  text_ = "ABCDEF";
  const auto second = Attempt();
  EXPECT_EQ(AsText(*second->ReadStdin(2)), "ab");
  EXPECT_EQ(AsText(*second->ReadStdin(2)), "CD");
}

TEST_F(TaskLogTest, AnAttemptGoesOnFromACursorEvenInsideARunOfPolls) {
  const auto first = Attempt();
  EXPECT_EQ(first->Now(), 10s);
  EXPECT_EQ(AsText(*first->ReadStdin(2)), "ab");
  for (int poll = 0; poll < 3; ++poll) ASSERT_EQ(first->PollTimer([] { return 5; }), 5);
  ASSERT_TRUE(first->Tell());
  EXPECT_EQ(log_.Chain(task_).size(), 3);

  const auto second = Attempt();
  ASSERT_TRUE(second->Now() && second->ReadStdin(2) && second->PollTimer([] { return 0; }));
  const auto resumed = Attempt();
  ASSERT_TRUE(resumed->Seek(*second->Tell()));
  for (const std::uint64_t answer : {5, 5, 0}) EXPECT_EQ(resumed->PollTimer([] { return 0; }), answer);
  EXPECT_EQ(AsText(*resumed->ReadStdin(2)), "cd");
  clock_ = 1s;
  EXPECT_EQ(resumed->Now(), 10s);
  EXPECT_TRUE(resumed->Commit());
}

TEST_F(TaskLogTest, LeasedReadingsShareAnEntryWhateverComesBetweenThem) {
  const auto first = Attempt();
  for (std::uint64_t reading = 0; reading < 3; ++reading, clock_ += 1s) {
    EXPECT_FALSE(first->LeaseClock([=] { return 100 + reading; })->repeats);
    ASSERT_EQ(first->PollTimer([] { return 5; }), 5);
  }
  ASSERT_TRUE(first->Commit());
  EXPECT_EQ(log_.Chain(task_).size(), 2);

  const auto second = Attempt();
  EXPECT_EQ(second->LeaseClock({})->repeats, 100);
  ASSERT_EQ(second->PollTimer([] { return 0; }), 5);
  const auto resumed = Attempt();
  ASSERT_TRUE(resumed->Seek(*second->Tell()));
  for (const int reading : {1, 2}) {
    const Result<ClockReading> logged = resumed->LeaseClock({});
    EXPECT_EQ(logged->time, 10s + reading * 1s);
    EXPECT_EQ(logged->repeats, 100 + reading);
    EXPECT_EQ(resumed->PollTimer([] { return 0; }), 5);
  }
  clock_ = 1s;
  EXPECT_EQ(resumed->LeaseClock([] { return 0; })->time, 12s);
}

TEST_F(TaskLogTest, ACursorIntoAnotherChainIsRefused) {
  const auto first = Attempt();
  ASSERT_TRUE(first->Now());
  const LogCursor cursor = *first->Tell();
  log_ = {};
  EXPECT_EQ(Attempt()->Seek(cursor).error().kind, ErrorKind::kBadInput);

  clock_ = 11s;
  const auto other = Attempt();
  ASSERT_TRUE(other->Now() && other->Commit());
  EXPECT_EQ(Attempt()->Seek(cursor).error().kind, ErrorKind::kBadInput);
}

TEST_F(TaskLogTest, NoAttemptIsInterruptedWhereACommittedOneWasNot) {
  const auto first = Attempt(), rival = Attempt();
  EXPECT_EQ(rival->PollTimer([] { return 0; }), 0);
  for (int poll = 0; poll < 1000; ++poll) ASSERT_EQ(first->PollTimer([] { return 5; }), 5);
  ASSERT_TRUE(first->Commit());
  EXPECT_FALSE(rival->Commit());
  EXPECT_EQ(log_.Chain(task_).size(), 1);

  const auto later = Attempt();
  for (int poll = 0; poll < 1000; ++poll) ASSERT_EQ(later->PollTimer([] { return 0; }), 5);
  EXPECT_EQ(later->PollTimer([] { return 0; }), 0);

  const auto astray = Attempt();
  ASSERT_TRUE(astray->PollTimer([] { return 0; }));
  EXPECT_EQ(astray->Now().error().kind, ErrorKind::kAbort);
}

TEST_F(TaskLogTest, TwoAttemptsCannotDisagreeAboutATimeout) {
  const auto stop = [] { return std::optional(TimeoutMark{.slices = 7, .stops_at_next = true}); };
  const auto end = [] { return std::optional(TimeoutMark{.slices = UINT64_MAX}); };
  const auto stopped = Attempt(), ended = Attempt();
  ASSERT_TRUE(stopped->Now());
  ASSERT_TRUE(stopped->NextTimeout(stop));
  ASSERT_TRUE(ended->NextTimeout(end));
  EXPECT_TRUE(stopped->Commit());
  EXPECT_FALSE(ended->Commit());

  const auto again = Attempt();
  EXPECT_FALSE(again->NextTimeout(end).value());  // The clock comes first.
  ASSERT_TRUE(again->Now());
  EXPECT_EQ(again->NextTimeout(end).value().value().slices, 7);
}

TEST_F(TaskLogTest, ABackupFollowsWhatIsCommittedWhileItCatchesUpAndThenWins) {
  const auto slow = Attempt();
  const auto backup = Attempt();
  for (clock_ = 10s; clock_ < 13s; clock_ += 1s) {
    ASSERT_TRUE(slow->Now() && slow->Commit());
    const auto logged = std::exchange(clock_, 99s);
    EXPECT_EQ(backup->Now(), logged);
    clock_ = logged;
  }
  ASSERT_TRUE(slow->Now());
  clock_ += 1s;
  ASSERT_TRUE(backup->Now());
  EXPECT_TRUE(backup->Commit());
  EXPECT_FALSE(slow->Commit());
}

TEST_F(TaskLogTest, OfTwoAttemptsThatSawDifferentValuesOnlyOneCommits) {
  const auto winner = Attempt();
  const auto loser = Attempt();
  EXPECT_EQ(winner->Now(), 10s);
  clock_ = 11s;
  EXPECT_EQ(loser->Now(), 11s);
  ASSERT_TRUE(winner->Commit());
  EXPECT_EQ(loser->Commit().error().kind, ErrorKind::kUnavailable);
  EXPECT_EQ(Attempt()->Now(), 10s);
}

TEST_F(TaskLogTest, TheClockNeverGoesBackwardsEvenOnAnotherHost) {
  const auto first = Attempt();
  ASSERT_TRUE(first->Now() && first->Commit());
  clock_ = 5s;
  const auto second = Attempt();
  EXPECT_EQ(second->Now(), 10s);
  EXPECT_EQ(second->Now(), 10s);
}

TEST_F(TaskLogTest, AnAppendThatIsSentTwiceCountsOnce) {
  const std::vector<LogEntry> entries = {{.value = {.time = 1s}}};
  EXPECT_TRUE(log_.Append(task_, {}, entries));
  EXPECT_TRUE(log_.Append(task_, {}, entries));
  EXPECT_EQ(log_.Chain(task_).size(), 1);
}

TEST_F(TaskLogTest, ASavedLogIsReplayedAndAnythingBeyondItAborts) {
  const auto recording = Attempt();
  ASSERT_TRUE(recording->ReadLive("f", 1, 2) && recording->ReadLive("absent", 0, 1) && recording->Commit());
  MemoryBlobs blobs;
  const GivenLog saved = GivenLog::Load(blobs, *log_.Save(blobs)).value();

  const auto replay = ReplayingLog(task_, saved);
  EXPECT_EQ(AsText(**replay->ReadLive("f", 1, 2)), "bc");
  EXPECT_EQ(*replay->ReadLive("absent", 0, 1), std::nullopt);
  EXPECT_EQ(replay->Now().error().kind, ErrorKind::kAbort);
  EXPECT_EQ(ReplayingLog(task_, saved)->ReadLive("f", 0, 2).error().kind, ErrorKind::kAbort);
  EXPECT_EQ(ReplayingLog(TaskId::Root(), saved)->ReadLive("f", 1, 2).error().kind, ErrorKind::kAbort);
}

TEST_F(TaskLogTest, ALogWithAnAlteredEntryDoesNotLoad) {
  const auto recording = Attempt();
  ASSERT_TRUE(recording->ReadStdin(6) && recording->Commit());
  MemoryBlobs blobs;
  Bytes bytes = *FileReader(blobs, *log_.Save(blobs)).ReadAll();
  bytes[AsText(bytes).find("abcdef")] = 'A';
  EXPECT_FALSE(InputLog::Load(blobs, *WriteFile(blobs, bytes)));
  EXPECT_FALSE(GivenLog::Load(blobs, *WriteFile(blobs, bytes)));
}

}  // namespace
}  // namespace tine
