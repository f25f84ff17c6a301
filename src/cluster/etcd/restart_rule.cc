#include "cluster/etcd/restart_rule.h"

#include <algorithm>
#include <tuple>

namespace tine::etcd {
namespace {

bool HaveAllReported(std::size_t self, std::span<const LogReport> reports) {
  const std::vector<Life>& lives = reports[self].lives;
  const auto is_current = [&](const LogReport& report) { return report.lives == lives; };
  return lives.size() == reports.size() && std::ranges::all_of(reports, is_current);
}

bool HaveAllButOneFenced(std::size_t self, std::span<const LogReport> reports) {
  const LogReport& own = reports[self];
  // One that has no log does not run. It is one of the two disks that may be bad.
  const auto has_none = [&](const LogReport& report) { return report.lives == own.lives && !report.log; };
  const auto has_fenced = [&](const LogReport& report) {
    return report.lives == own.lives && (!report.log || report.fence == own.fence);
  };
  return own.fence != 0 && reports.size() >= kSeatsToSpareOne && own.lives.size() == reports.size() &&
         std::ranges::count(own.lives, Life::kUnknown) == 1 && std::ranges::count_if(reports, has_none) <= 2 &&
         std::ranges::count_if(reports, has_fenced) + 1 == std::ssize(reports);
}

// The greatest log, which has every commit; and if a member is done without, the second greatest, which has every
// commit that this member lacks. None unless the reports prove that.
std::vector<LogPosition> GreatestLogs(std::size_t self, std::span<const LogReport> reports) {
  const bool is_whole = HaveAllReported(self, reports) && !AreMostLogsLost(reports);
  if (!is_whole && !HaveAllButOneFenced(self, reports)) return {};
  std::vector<LogPosition> logs;
  for (const LogReport& report : reports) {
    if (report.log && report.lives == reports[self].lives) logs.push_back(*report.log);
  }
  std::ranges::sort(logs, std::greater());
  logs.resize(is_whole ? 1 : 2);
  return logs;
}

}  // namespace

bool AreMostLogsLost(std::span<const LogReport> reports) {
  const std::size_t lost = std::ranges::count_if(reports, [](const LogReport& report) { return !report.log; });
  return lost >= QuorumOf(reports.size());
}

bool IsFirstWithGreatestLog(std::size_t self, std::span<const LogReport> reports) {
  return HaveAllReported(self, reports) && reports[self].log &&
         &*std::ranges::max_element(reports, {}, &LogReport::log) == &reports[self];
}

bool IsClearedByReports(std::size_t self, std::span<const LogReport> reports) {
  const LogReport& own = reports[self];
  const std::vector<LogPosition> greatest = GreatestLogs(self, reports);
  if (!own.log || greatest.empty()) return false;
  // All work out the same order, and one that is cleared by it only moves forward in it, past others that may be too.
  // Lives are random, so one that makes way draws another place.
  const auto rank = [&](std::size_t i) {
    const LogReport& one = reports[i];
    return std::tuple(one.cleared, one.log >= greatest.back(), one.dependable, one.log.has_value(), own.lives[i], i);
  };
  for (std::size_t unheard = 0; unheard < greatest.size() && own.log < greatest[unheard]; ++unheard) {
    std::size_t laggards = unheard;
    for (std::size_t i = 0; i < reports.size(); ++i) {
      const bool could_vote = reports[i].log || reports[i].cleared;
      laggards += could_vote && reports[i].log < greatest[unheard] && rank(i) >= rank(self);
    }
    if (laggards >= QuorumOf(reports.size())) return false;
  }
  return true;
}

bool MayAllThreeRun(std::size_t self, std::span<const LogReport> reports) {
  const auto has_log = [](const LogReport& report) { return report.log.has_value(); };
  return reports.size() == 3 && !GreatestLogs(self, reports).empty() && std::ranges::all_of(reports, has_log) &&
         std::ranges::count(reports, true, &LogReport::has_voted) < 2;
}

bool KeepsAnotherOut(std::size_t self, std::span<const LogReport> reports) {
  const std::vector<LogPosition> greatest = GreatestLogs(self, reports);
  const auto lags = [&](const LogReport& report) {
    return report.log && !greatest.empty() && report.log < greatest[0];
  };
  const auto is_kept_out = [&](const LogReport& report) { return lags(report) && !report.cleared; };
  return reports[self].cleared && lags(reports[self]) && std::ranges::any_of(reports, is_kept_out);
}

}  // namespace tine::etcd
