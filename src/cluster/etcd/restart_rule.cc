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

// Nothing unless the reports prove that it has every commit.
std::optional<LogPosition> GreatestLog(std::size_t self, std::span<const LogReport> reports) {
  if (!HaveAllReported(self, reports) || AreMostLogsLost(reports)) return std::nullopt;
  return std::ranges::max(reports, {}, &LogReport::log).log;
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
  const std::optional<LogPosition> greatest = GreatestLog(self, reports);
  if (!own.log || !greatest) return false;
  if (own.log == greatest) return true;
  // All work out the same order, and one that is cleared by it only moves forward in it, past others that may be too.
  // Lives are random, so one that makes way draws another place.
  const auto rank = [&](std::size_t i) {
    return std::tuple(reports[i].cleared, reports[i].dependable, reports[i].log.has_value(), own.lives[i], i);
  };
  std::size_t laggards = 0;
  for (std::size_t i = 0; i < reports.size(); ++i) {
    const bool could_vote = reports[i].log || reports[i].cleared;
    laggards += could_vote && reports[i].log != greatest && rank(i) >= rank(self);
  }
  return laggards < QuorumOf(reports.size());
}

bool MayAllThreeRun(std::size_t self, std::span<const LogReport> reports) {
  const auto has_log = [](const LogReport& report) { return report.log.has_value(); };
  return reports.size() == 3 && GreatestLog(self, reports) && std::ranges::all_of(reports, has_log) &&
         std::ranges::count(reports, true, &LogReport::has_voted) < 2;
}

bool KeepsAnotherOut(std::size_t self, std::span<const LogReport> reports) {
  const std::optional<LogPosition> greatest = GreatestLog(self, reports);
  const auto lags = [&](const LogReport& report) { return report.log && report.log < greatest; };
  const auto is_kept_out = [&](const LogReport& report) { return lags(report) && !report.cleared; };
  return reports[self].cleared && lags(reports[self]) && std::ranges::any_of(reports, is_kept_out);
}

}  // namespace tine::etcd
