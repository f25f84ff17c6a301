#include "cluster/etcd/restart_rule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace tine::etcd {
namespace {

// The write that must not be forgotten is at index 2.
constexpr std::uint64_t kCommit = 2;

enum class Fate : std::uint8_t { kStayedUp, kRestarted, kOld, kEmpty, kDown };

struct ModelMember {
  std::uint64_t accepted = 0;  // How far its log had come.
  Fate fate = Fate::kStayedUp;
  bool dependable = true;

  std::uint64_t on_disk() const { return fate == Fate::kOld ? 1 : fate == Fate::kEmpty ? 0 : accepted; }
};
using Model = std::vector<ModelMember>;
using Rule = std::function<bool(std::size_t, std::span<const LogReport>)>;

// Every cluster in which a quorum accepted the commit, and at most a minority of the disks have gone bad since.
void ForEachModel(std::size_t size, const std::function<void(const Model&)>& check, Model model = {}) {
  const auto is_bad = [](const ModelMember& one) { return one.fate == Fate::kOld || one.fate == Fate::kEmpty; };
  const auto lags = [](const ModelMember& one) { return one.accepted < kCommit; };
  const std::ptrdiff_t minority = size - QuorumOf(size);
  if (std::ranges::count_if(model, is_bad) > minority || std::ranges::count_if(model, lags) > minority) return;
  if (model.size() == size) return check(model);
  model.emplace_back();
  for (const std::uint64_t accepted : {0, 1, 2, 3}) {
    for (const Fate fate : {Fate::kStayedUp, Fate::kRestarted, Fate::kOld, Fate::kEmpty, Fate::kDown}) {
      // Only the first two vary in this, which keeps the count of models down.
      for (const bool dependable : {true, false}) {
        if ((!dependable && model.size() > 2) || (fate == Fate::kOld && accepted < kCommit)) continue;
        model.back() = {accepted, fate, dependable};
        ForEachModel(size, check, model);
      }
    }
  }
}

std::vector<LogReport> ReportsOf(const Model& model) {
  std::vector<LogReport> reports;
  for (const ModelMember& member : model) {
    LogReport& report = reports.emplace_back();
    if (member.fate == Fate::kDown) continue;
    report = {std::vector(model.size(), Life{1}), LogPosition{1, member.on_disk()}, member.fate == Fate::kStayedUp,
              member.dependable};
    if (member.fate == Fate::kEmpty) report.log.reset();
  }
  return reports;
}

// All that can come to run, whichever of the others' clearings each has heard of when it decides.
std::vector<bool> WhoRuns(const Model& model, const Rule& rule) {
  const std::vector<LogReport> first = ReportsOf(model);
  unsigned cleared = 0;
  for (unsigned before = ~0U; std::exchange(before, cleared) != cleared;) {
    for (unsigned heard = before;; heard = (heard - 1) & before) {
      std::vector<LogReport> reports = first;
      for (std::size_t i = 0; i < model.size(); ++i) reports[i].cleared |= (heard >> i & 1) != 0;
      for (std::size_t i = 0; i < model.size(); ++i) cleared |= !reports[i].cleared && rule(i, reports) ? 1 << i : 0;
      if (heard == 0) break;
    }
  }
  std::vector<bool> runs;
  // One that we cannot hear may be running all the same.
  for (std::size_t i = 0; i < model.size(); ++i) {
    runs.push_back(first[i].cleared || (cleared >> i & 1) != 0 || model[i].fate == Fate::kDown);
  }
  return runs;
}

// Whether a leader that lacks the commit can be elected.
bool CanForget(const Model& model, const Rule& rule) {
  const std::vector<bool> runs = WhoRuns(model, rule);
  std::size_t ignorant = 0;
  for (std::size_t i = 0; i < model.size(); ++i) ignorant += runs[i] && model[i].on_disk() < kCommit;
  return ignorant >= QuorumOf(model.size());
}

std::size_t CountForgetful(std::size_t size, const Rule& rule) {
  std::size_t count = 0;
  ForEachModel(size, [&](const Model& model) { count += CanForget(model, rule); });
  return count;
}

TEST(RestartRule, NoQuorumOfThoseThatRunLacksACommit) {
  for (const std::size_t size : {1, 2, 3, 4, 5}) EXPECT_EQ(CountForgetful(size, IsClearedByReports), 0) << size;
}

TEST(RestartRule, NeitherHearingMostNorHearingAllWouldDo) {
  for (const std::ptrdiff_t enough : {2, 3}) {
    const auto rule = [&](std::size_t self, std::span<const LogReport> reports) {
      const auto is_heard = [](const LogReport& report) { return !report.lives.empty(); };
      return reports[self].log && std::ranges::count_if(reports, is_heard) >= enough;
    };
    EXPECT_GT(CountForgetful(3, rule), 0);
  }
}

TEST(RestartRule, AQuorumRunsOnceAllAreUp) {
  for (const std::size_t size : {1, 2, 3, 4, 5}) {
    ForEachModel(size, [&](const Model& model) {
      if (std::ranges::count(model, Fate::kDown, &ModelMember::fate) > 0) return;
      ASSERT_GE(std::ranges::count(WhoRuns(model, IsClearedByReports), true), QuorumOf(size));
    });
  }
}

// Seven members, of which the first is not heard, but may be running. Two others may have old or empty disks.
void ForEachModelOfSeven(const std::function<void(const Model&)>& check, Model model = {}) {
  const auto lags = [](const ModelMember& one) { return one.accepted < kCommit; };
  const auto is_bad = [](const ModelMember& one) { return one.fate == Fate::kOld || one.fate == Fate::kEmpty; };
  if (std::ranges::count_if(model, is_bad) > 2 || std::ranges::count_if(model, lags) > 3) return;
  if (model.size() == kSeatsToSpareOne) return check(model);
  model.emplace_back();
  for (const std::uint64_t accepted : {0, 1, 2, 3}) {
    for (const Fate fate :
         model.size() == 1 ? std::vector{Fate::kDown} : std::vector{Fate::kRestarted, Fate::kOld, Fate::kEmpty}) {
      // Only the last lags further, which keeps the count of models down.
      if ((fate != Fate::kRestarted && fate != Fate::kDown && accepted != kCommit) ||
          (accepted == 0 && model.size() < kSeatsToSpareOne))
        continue;
      model.back() = {accepted, fate};
      ForEachModelOfSeven(check, model);
    }
  }
}

Rule WithoutFirst(Rule rule, std::uint64_t fence = 9) {
  return [=](std::size_t self, std::span<const LogReport> given) {
    std::vector<LogReport> reports(given.begin(), given.end());
    for (LogReport& report : std::span(reports).subspan(1))
      std::tie(report.lives[0], report.fence) = std::pair(Life(), fence);
    return self != 0 && rule(self, reports);
  };
}

TEST(RestartRule, SixOfSevenMakeAQuorumThatLacksNoCommit) {
  ForEachModelOfSeven([](const Model& model) {
    ASSERT_FALSE(CanForget(model, WithoutFirst(IsClearedByReports)));
    ASSERT_GE(std::ranges::count(WhoRuns(model, WithoutFirst(IsClearedByReports)), true), 1 + QuorumOf(model.size()));
  });
}

TEST(RestartRule, SixOfSevenMustReckonWithTheSeventh) {
  const auto as_if_it_were_empty = [](std::size_t self, std::span<const LogReport> given) {
    std::vector<LogReport> reports(given.begin(), given.end());
    reports[0].lives = reports[1].lives;
    return self != 0 && IsClearedByReports(self, reports);
  };
  std::size_t forgetful = 0;
  ForEachModelOfSeven(
      [&](const Model& model) { forgetful += forgetful == 0 && CanForget(model, as_if_it_were_empty); });
  EXPECT_GT(forgetful, 0);
}

TEST(RestartRule, NoMemberIsDoneWithoutUnlessThereAreSevenAndOneFence) {
  const auto cleared = [](std::size_t size, const Rule& rule) {
    Model model(size, {kCommit, Fate::kRestarted});
    model[0].fate = Fate::kDown;
    return rule(1, ReportsOf(model));
  };
  const auto with_another_fence = [](std::size_t self, std::span<const LogReport> given) {
    std::vector<LogReport> reports(given.begin(), given.end());
    ++reports.back().fence;
    return IsClearedByReports(self, reports);
  };
  EXPECT_TRUE(cleared(7, WithoutFirst(IsClearedByReports)));
  EXPECT_FALSE(cleared(5, WithoutFirst(IsClearedByReports)));
  EXPECT_FALSE(cleared(7, WithoutFirst(IsClearedByReports, /*fence=*/0)));
  EXPECT_FALSE(cleared(7, WithoutFirst(with_another_fence)));
}

TEST(RestartRule, AReportFromBeforeARestartProvesNothing) {
  std::vector<LogReport> reports = ReportsOf(Model(3, {kCommit, Fate::kRestarted}));
  EXPECT_TRUE(IsClearedByReports(0, reports));
  reports[2].lives[1] = Life{7};
  EXPECT_FALSE(IsClearedByReports(0, reports));
}

TEST(RestartRule, TheLastLogsProveNothingWhenAQuorumIsLost) {
  const ModelMember lost{kCommit, Fate::kEmpty};
  EXPECT_FALSE(IsClearedByReports(0, ReportsOf({{1, Fate::kRestarted}, lost, lost})));
}

}  // namespace
}  // namespace tine::etcd
