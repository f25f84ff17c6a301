#include "tools/report/profile.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Phase;
using Duration = std::chrono::nanoseconds;

// Ten seconds on ten slots. The root works alone for `serial`, and waits at a join for the rest.
RunStats TenSeconds(Duration serial, Duration longest_task) {
  RunStats stats{.wall_time = 10s, .tasks = 101, .profile = {{.nodes = 1, .slots = 10}, CriticalPath{.own = serial}}};
  stats.profile.usage.root[kProgram] = serial;
  stats.profile.usage.root[kJoin] = 10s - serial;
  stats.profile.path->times[kProgram] = serial + longest_task;
  stats.profile.path->descendants = 1;
  stats.profile.path->longest = {{TaskId::Root().Child(7), longest_task}};
  return stats;
}

TEST(Profile, SlotsAreIdleWhileTheRootWorksAlone) {
  RunStats stats = TenSeconds(8s, 1s);
  stats.profile.usage.others[kProgram] = 15s;
  const ProfileReport report = MakeProfileReport(stats, Epoch{1});
  EXPECT_EQ(report.core_time(), 100s);
  EXPECT_EQ(report.idle, 72s);
  EXPECT_EQ(report.slot_times[kJoin], 5s);
  EXPECT_EQ(report.cause, "serial");
}

TEST(Profile, SlotsWaitForAJoinWhileOneLongTaskRuns) {
  RunStats stats = TenSeconds(0s, 9s);
  stats.profile.usage.others[kProgram] = 20s;
  const ProfileReport report = MakeProfileReport(stats, Epoch{1});
  EXPECT_EQ(report.slot_times[kJoin], 80s);
  EXPECT_THAT(report.advice, testing::StartsWith("Task 0.7 alone takes 9.00 s"));
}

TEST(Profile, AWaitForDataCostsNothingWhileAnotherTaskHasTheSlot) {
  RunStats stats = TenSeconds(0s, 1s);
  stats.profile.usage.others[kProgram] = 95s;
  stats.profile.usage.others[kData] = 300s;
  const ProfileReport report = MakeProfileReport(stats, Epoch{1});
  EXPECT_EQ(report.slot_times[kData], 5s);
  EXPECT_EQ(report.cause, "none");
}

TEST(Profile, NamesThePhaseThatCostsMost) {
  for (const auto& [phase, cause] : {std::pair{kPaging, "paging"}, {kMerging, "merging"}, {kData, "data"}}) {
    RunStats stats = TenSeconds(0s, 1s);
    stats.profile.usage.others[kProgram] = 20s;
    stats.profile.usage.others[kOverhead] = 10s;
    stats.profile.usage.others[phase] = 60s;
    EXPECT_EQ(MakeProfileReport(stats, Epoch{1}).cause, cause);
  }
}

TEST(Profile, BlamesTheRootForEmptySlotsThoughItIsLessThanHalfOfTheRun) {
  RunStats stats = TenSeconds(0s, 10ms);
  stats.profile.usage.root[kJoin] = 6s;
  stats.profile.usage.root[kPaging] = stats.profile.path->times[kPaging] = stats.profile.path->own = 4s;
  stats.profile.usage.others[kProgram] = 58s;
  EXPECT_EQ(MakeProfileReport(stats, Epoch{1}).cause, "root_memory");
}

TEST(Profile, AllSlotsWaitForDataWhileTheRootDoes) {
  RunStats stats = TenSeconds(0s, 10ms);
  stats.profile.usage.root[kJoin] = 2s;
  stats.profile.usage.root[kData] = stats.profile.path->times[kData] = stats.profile.path->own = 8s;
  stats.profile.usage.others[kProgram] = 20s;
  const ProfileReport report = MakeProfileReport(stats, Epoch{1});
  EXPECT_EQ(report.slot_times[kData], 80s);
  EXPECT_EQ(report.cause, "root_memory");
}

TEST(Profile, ABusyHostDoesNotHideTheNextCause) {
  RunStats stats = TenSeconds(0s, 10ms);
  stats.profile.usage.others[kStalled] = 60s;
  stats.profile.usage.others[kMerging] = 30s;
  const ProfileReport report = MakeProfileReport(stats, Epoch{1});
  EXPECT_EQ(report.cause, "stalled");
  EXPECT_THAT(report.advice, testing::HasSubstr("Merging takes 30%"));
}

TEST(Profile, SmallTasksAreNotBlamedForTheCostOfTheirMemory) {
  RunStats stats = TenSeconds(0s, 1ms);
  stats.tasks = 100'001;
  stats.profile.usage.others[kProgram] = 10s;
  EXPECT_EQ(MakeProfileReport(stats, Epoch{1}).cause, "tiny_tasks");
  stats.profile.usage.others[kPaging] = 80s;
  EXPECT_EQ(MakeProfileReport(stats, Epoch{1}).cause, "paging");
}

TEST(Profile, ARunThatNeverStartedHasOneAllTheSame) {
  const ProfileReport report = MakeProfileReport({}, Epoch{1});
  EXPECT_EQ(report.cause, "unfinished");
  EXPECT_THAT(ProfileText(report), testing::Not(testing::HasSubstr("nan")));
}

}  // namespace
}  // namespace tine
