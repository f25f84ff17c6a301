#include "compute/engine/histories.h"

#include <gtest/gtest.h>

#include <random>

#include "base/scratch_folder.h"

namespace tine::engine {
namespace {

using namespace std::chrono_literals;
using schedule::Indexes;
using schedule::Interval;

JobHistory TwoTests() {
  JobHistory history;
  history.Add(
      {.passed = Indexes(Interval(0, 2)), .notable = {{0, {.time = 10s, .memory_bytes = 7}}, {1, {.time = 2s}}}},
      {{0, KeyOfChild("long", 0)}, {1, KeyOfChild("short", 1)}});
  return history;
}

TEST(JobHistory, AMeasuredTimeOutranksACostAndGivesCostsTheirUnit) {
  const std::vector<ChildHint> hints = {{.name = "new", .cost = 300}, {.name = "long", .cost = 100}, {.name = "other"}};
  const schedule::Forecast forecast = TwoTests().Foresee({.count = 3}, hints);
  EXPECT_EQ(forecast.children,
            (std::vector<schedule::Effort>{{.time = 30s}, {.time = 10s, .memory_bytes = 7}, {.time = 2s}}));
  EXPECT_FALSE(forecast.is_guess);
}

TEST(JobHistory, SeedsThatItDoesNotKnowAreOfOneKindAndSoAreAllLoneTestsOfAFirstRun) {
  constexpr std::uint32_t kNone = schedule::Kinds::kNone;
  const std::vector<ChildHint> hints = {{.name = "long", .kind = 4},
                                        {.name = "a-1", .kind = 7},
                                        {.name = "a-2", .kind = 7},
                                        {.name = "b", .kind = 8},
                                        {.name = "c", .kind = 9}};
  EXPECT_EQ(JobHistory().Foresee({.count = 5}, hints).kinds, (std::vector<std::uint32_t>{1, 0, 0, 1, 1}));
  EXPECT_EQ(TwoTests().Foresee({.count = 5}, hints).kinds, (std::vector<std::uint32_t>{kNone, 0, 0, kNone, kNone}));
}

TEST(JobHistory, ARunOfSomeTestsKeepsTheOthers) {
  JobHistory history = TwoTests();
  history.Add({.passed = Indexes(Interval(0, 1)), .notable = {{0, {.time = 3s}}}}, {{0, KeyOfChild("short", 0)}});
  EXPECT_EQ(history.children.at(KeyOfChild("short", 0)).time, 3s);
  EXPECT_EQ(history.children.at(KeyOfChild("long", 0)).time, 10s);
}

TEST(JobHistory, AFailureLeavesACostInForce) {
  JobHistory history;
  history.Add({.cut_short = {{0, {.time = 1s}}, {1, {.time = 9s}}}}, {});
  const std::vector<ChildHint> hints = {{.cost = 300}, {.cost = 2}};
  EXPECT_EQ(history.Foresee({.count = 2}, hints).children,
            (std::vector<schedule::Effort>{{.time = 300s}, {.time = 9s}}));
}

TEST(JobHistory, ExpectsTheMostThatAChildHasTakenFromItsLastPassOn) {
  constexpr std::uint32_t kChildren = 6;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    JobHistory history;
    std::vector<schedule::Effort> model(kChildren);
    for (int night = 0; night < 10; ++night) {
      schedule::Efforts efforts;
      for (std::uint32_t child = 0; child < kChildren; ++child) {
        const schedule::Effort took{.time = 1s * (1 + (random() % 100)), .memory_bytes = random() % 100};
        const std::uint64_t fate = night == 0 ? 0 : random() % 4;  // It passes, fails, is cut off, or never starts.
        if (fate == 3) continue;
        efforts.OnGotTo(child, {.time = took.time / 2});
        if (fate == 2) efforts.OnGotTo(child, took);
        if (fate < 2) efforts.OnEnded(child, {.effort = took, .has_failed = fate == 1});
        if (fate == 0) model[child] = {};
        model[child].RaiseTo(took);
      }
      history.Add(efforts, {});
      history = Histories::Parse(Histories::FileOf({}, history).contents).value();
      ASSERT_EQ(history.Foresee({.count = kChildren}, {}).children, model) << "seed " << seed << ", night " << night;
    }
  }
}

TEST(JobHistory, AnyNumberWillDoAsACost) {
  const std::vector<ChildHint> hints = {{.cost = NAN}, {.cost = -1}, {.cost = INFINITY}};
  const schedule::Forecast forecast = JobHistory().Foresee({.count = 3}, hints);
  EXPECT_EQ(forecast.children[0].time, 0s);
  EXPECT_EQ(forecast.children[1].time, 0s);
  EXPECT_GT(forecast.children[2].time, 1h);
}

TEST(Histories, AreEachUsersOwnAndForgottenIfDamaged) {
  const ScratchFolder folder = ScratchFolder::In(::testing::TempDir()).value();
  Histories histories(folder.path() / "history");
  const RunTicket ticket{.user = "ann", .name = "soc"};
  HistoryFile file = Histories::FileOf(ticket, TwoTests());
  histories.Save(file);
  EXPECT_EQ(Histories::Parse(histories.Read(file.job).value().contents).value().children, TwoTests().children);
  EXPECT_FALSE(histories.Read(Histories::JobOf({.user = "bob", .name = "soc"})));
  file.contents[3] ^= 1;
  histories.Save(file);
  EXPECT_FALSE(histories.Read(file.job));
}

}  // namespace
}  // namespace tine::engine
