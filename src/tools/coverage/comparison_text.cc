#include "tools/coverage/comparison_text.h"

#include <fmt/ranges.h>

#include <ranges>

#include "runs/run/run_id.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using Row = std::vector<std::string>;

// The first column has names, and the others numbers.
std::string Table(const std::vector<Row>& rows) {
  constexpr std::size_t kWidest = 48;
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::clamp(row[i].size(), widths[i], kWidest);
  }
  std::string text;
  for (const Row& row : rows) {
    text += fmt::format("{:{}}", row[0], widths[0]);
    for (std::size_t i = 1; i < row.size(); ++i) text += fmt::format("  {:>{}}", row[i], widths[i]);
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  }
  return text;
}

// Rounded down, so that 100% means all.
std::string Percent(const CoverageTally::Share& share) {
  if (share.points == 0) return "-";
  const std::uint64_t tenths = 1000 * share.covered / share.points;
  return fmt::format("{}.{}%", tenths / 10, tenths % 10);
}

std::string Change(const CoverageTally& tally) {
  const std::optional<double> change = tally.change();
  if (!change) return tally.now.points == 0 ? "gone" : "new";
  return *change == 0 ? "0" : fmt::format("{:+.2f}", *change);
}

Row Heading(const char* name, bool is_compared) {
  Row row = {name, "POINTS", "COVERED", "PERCENT"};
  if (is_compared) row.insert(row.end(), {"CHANGE", "GAINED", "LOST"});
  return row;
}

Row RowOf(const std::string& name, const CoverageTally& tally, bool is_compared) {
  Row row = {name.empty() ? "(none)" : OneLine(name), std::to_string(tally.now.points),
             std::to_string(tally.now.covered), Percent(tally.now)};
  if (is_compared) row.insert(row.end(), {Change(tally), std::to_string(tally.gained), std::to_string(tally.lost)});
  return row;
}

std::string TableOfModules(const CoverageComparison& comparison) {
  const bool is_compared = !comparison.baselines.empty();
  const auto kinds = std::views::keys(comparison.total.kinds);
  std::vector<Row> rows = {Heading("MODULE", is_compared)};
  std::ranges::transform(kinds, std::back_inserter(rows[0]), OneLine);
  for (const auto& [name, module] : comparison.modules) {
    Row& row = rows.emplace_back(RowOf(name, module.all, is_compared));
    for (const std::string& kind : kinds) {
      const auto found = module.kinds.find(kind);
      row.push_back(Percent(found == module.kinds.end() ? CoverageTally::Share() : found->second.now));
    }
  }
  return Table(rows);
}

std::string NameRuns(const std::vector<RunSummary>& runs) {
  constexpr std::size_t kMostNamed = 3;
  std::vector<std::string> names;
  for (const RunSummary& run : runs | std::views::take(kMostNamed)) {
    names.push_back(OneLine(fmt::format("{} ({}'s {}{})", ToString(run.id), run.user, run.name,
                                        IsAnswer(run.status) ? "" : ", which was aborted")));
  }
  if (runs.size() > kMostNamed) names.push_back(fmt::format("and {} more", runs.size() - kMostNamed));
  return fmt::format("{} {}", runs.size() == 1 ? "run" : "runs", fmt::join(names, ", "));
}

Json NumberOrNull(std::optional<double> number) { return number ? Json(*number) : Json(); }

Json ShareJson(const CoverageTally::Share& share) {
  return {{"points", share.points}, {"covered", share.covered}, {"percent", NumberOrNull(share.percent())}};
}

void AddTally(const CoverageTally& tally, bool is_compared, Json& json) {
  json.update(ShareJson(tally.now));
  json.update({{"before", is_compared ? ShareJson(tally.before) : Json()},
               {"change", NumberOrNull(tally.change())},
               {"gained", is_compared ? Json(tally.gained) : Json()},
               {"lost", is_compared ? Json(tally.lost) : Json()}});
}

void AddKinds(const CoverageByKind& part, bool is_compared, Json& json) {
  AddTally(part.all, is_compared, json);
  Json kinds = Json::array();
  for (const auto& [name, tally] : part.kinds) AddTally(tally, is_compared, kinds.emplace_back(Json{{"name", name}}));
  json["kinds"] = std::move(kinds);
}

Json NamesJson(const std::vector<RunSummary>& runs) {
  Json list = Json::array();
  for (const RunSummary& run : runs) {
    list.push_back({{"run", ToString(run.id)},
                    {"name", run.name},
                    {"user", run.user},
                    {"night", run.night.empty() ? Json() : Json(run.night)},
                    {"status", ToString(run.status)}});
  }
  return list;
}

}  // namespace

std::string DescribeCoverage(const CoverageComparison& comparison) {
  constexpr std::size_t kMostLostShown = 10;
  const bool is_compared = !comparison.baselines.empty();
  std::vector<Row> kinds = {Heading("KIND", is_compared)};
  for (const auto& [name, tally] : comparison.total.kinds) kinds.push_back(RowOf(name, tally, is_compared));
  kinds.push_back(RowOf("all", comparison.total.all, is_compared));
  std::string text = fmt::format(
      "Coverage of {}\n{}\n\n{}\n{}", NameRuns(comparison.runs),
      is_compared ? "compared with " + NameRuns(comparison.baselines) : "with no baseline to compare it with",
      TableOfModules(comparison), Table(kinds));
  const std::uint64_t lost = comparison.total.all.lost;
  if (lost > 0) text += fmt::format("\n{} no longer covered:\n", Counted(lost, "point"));
  for (const std::string& point : comparison.lost | std::views::take(kMostLostShown)) {
    text += fmt::format("  {}\n", OneLine(point));
  }
  return lost > kMostLostShown ? text + fmt::format("  and {} more\n", lost - kMostLostShown) : text;
}

Json CoverageJson(const CoverageComparison& comparison) {
  const bool is_compared = !comparison.baselines.empty();
  Json json = {{"runs", NamesJson(comparison.runs)}, {"baselines", NamesJson(comparison.baselines)}};
  AddKinds(comparison.total, is_compared, json);
  Json modules = Json::array();
  for (const auto& [name, module] : comparison.modules) {
    AddKinds(module, is_compared, modules.emplace_back(Json{{"name", name}}));
  }
  json["modules"] = std::move(modules);
  json["lost_points"] = comparison.lost;
  return json;
}

}  // namespace tine
