#include "etcd/restart_rule.h"

#include <algorithm>
#include <tuple>

namespace tine::etcd {

bool IsClearedByReports(std::size_t self, std::span<const LogReport> reports) {
  const LogReport& own = reports[self];
  const std::size_t quorum = QuorumOf(reports.size());
  const auto is_current = [&](const LogReport& report) { return report.lives == own.lives; };
  if (!own.log || own.lives.size() != reports.size() || !std::ranges::all_of(reports, is_current)) return false;
  const std::size_t lost = std::ranges::count_if(reports, [](const LogReport& report) { return !report.log; });
  if (lost >= quorum) return false;

  const std::optional<LogPosition> greatest = std::ranges::max(reports, {}, &LogReport::log).log;
  if (own.log == greatest) return true;
  // All work out the same order, and one that is cleared by it only moves forward in it, past others that may be too.
  const auto rank = [&](std::size_t i) {
    return std::tuple(reports[i].cleared, reports[i].dependable, reports[i].log, i);
  };
  std::size_t laggards = 0;
  for (std::size_t i = 0; i < reports.size(); ++i) {
    const bool could_vote = reports[i].log || reports[i].cleared;
    laggards += could_vote && reports[i].log != greatest && rank(i) >= rank(self);
  }
  return laggards < quorum;
}

}  // namespace tine::etcd
