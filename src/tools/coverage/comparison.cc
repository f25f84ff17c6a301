#include "tools/coverage/comparison.h"

#include "tools/coverage/point.h"

namespace tine {
namespace {

template <class T>
T& EntryFor(std::string_view name, std::map<std::string, T, std::less<>>& entries) {
  const auto found = entries.find(name);
  return found != entries.end() ? found->second : entries[std::string(name)];
}

// Each is whether it is covered; or nothing, if there is no such point.
void Count(std::string_view name, std::optional<bool> now, std::optional<bool> before, CoverageComparison& into) {
  const CoveragePoint point = CoveragePoint::Of(name);
  const bool is_lost = now == false && before == true;
  for (CoverageByKind* part : {&into.total, &EntryFor(point.module, into.modules)}) {
    for (CoverageTally* tally : {&part->all, &EntryFor(point.kind, part->kinds)}) {
      for (const auto& [share, state] : {std::pair(&tally->now, now), std::pair(&tally->before, before)}) {
        share->points += state ? 1 : 0;
        share->covered += state == true ? 1 : 0;
      }
      tally->gained += now == true && before == false ? 1 : 0;
      tally->lost += is_lost ? 1 : 0;
    }
  }
  if (is_lost && into.lost.size() < CoverageComparison::kMostNamed) into.lost.push_back(point.Describe());
}

}  // namespace

std::optional<double> CoverageTally::Share::percent() const {
  if (points == 0) return std::nullopt;
  return 100.0 * static_cast<double>(covered) / static_cast<double>(points);
}

std::optional<double> CoverageTally::change() const {
  const std::optional<double> to = now.percent(), from = before.percent();
  return to && from ? std::optional(*to - *from) : std::nullopt;
}

CoverageComparison CoverageComparison::Of(const CoverageOfRuns& now, const CoverageOfRuns& before) {
  CoverageComparison comparison = {now.runs, before.runs};
  const auto &counts = now.sum.totals(), &earlier = before.sum.totals();
  for (const auto& [name, count] : counts) {
    const auto then = earlier.find(name);
    Count(name, count != 0, then == earlier.end() ? std::nullopt : std::optional(then->second != 0), comparison);
  }
  for (const auto& [name, count] : earlier) {
    if (!counts.contains(name)) Count(name, std::nullopt, count != 0, comparison);
  }
  return comparison;
}

}  // namespace tine
