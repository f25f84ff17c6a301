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
