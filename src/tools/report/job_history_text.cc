#include "tools/report/job_history_text.h"

#include <fmt/chrono.h>

#include <ranges>

#include "runs/run/run_id.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum TestVerdict;
using Row = std::vector<std::string>;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kMostStreaks = 50;

struct PassRate {
  std::size_t passed = 0;
  std::size_t ended = 0;

  explicit PassRate(std::span<const RunTally> runs) {
    for (const RunTally& past : runs) passed += past.count(kPassed), ended += past.ended_count();
  }
  // Rounded down, so that 100% means all.
  std::string Text() const {
    if (ended == 0) return "";
    const std::size_t per_mille = 1000 * passed / ended;
    return fmt::format("{:g}%", static_cast<double>(per_mille) / 10);
  }
  Json ToJson() const { return ended == 0 ? Json() : Json(static_cast<double>(passed) / static_cast<double>(ended)); }
};

// The run's status, or the worst verdict of the tests that were asked for.
std::string VerdictOf(const RunTally& past, const std::string& test) {
  if (!past.why_unread.empty() && !test.empty()) return "unknown";
  if (test.empty() || past.test_count() == 0) return std::string(ToString(past.run.status));
  return std::string(ToString(past.worst() == nullptr ? kPassed : past.worst()->verdict));
}

// The whole run's, or the mean processor time of the tests that were asked for.
std::optional<Seconds> TimeOf(const RunTally& past, const std::string& test) {
  if (test.empty()) return IsFinished(past.run.status) ? std::optional(Seconds(past.run.gist.wall_time)) : std::nullopt;
  if (past.ended_count() == 0) return std::nullopt;
  return Seconds(past.cpu_time) / static_cast<double>(past.ended_count());
}

std::string When(const RunSummary& run) { return fmt::format("{:%F %R}", fmt::localtime(run.submit_time / 1s)); }

Row RowOf(const RunTally& past, const std::string& test) {
  const auto cell = [&](std::size_t count) {
    return !past.why_unread.empty() ? "?" : past.test_count() == 0 ? "" : std::to_string(count);
  };
  const std::optional<Seconds> time = TimeOf(past, test);
  const std::string error = test.empty() || past.worst() == nullptr ? "" : past.worst()->error;
  return {OneLine(past.run.night),
          When(past.run),
          ToString(past.run.id),
          VerdictOf(past, test),
          cell(past.test_count()),
          cell(past.count(kPassed)),
          cell(past.count(kFailed) + past.count(kTimeout)),
          past.count(kWaived) == 0 ? "" : cell(past.count(kWaived)),
          PassRate({&past, 1}).Text(),
          time ? DescribeDuration(*time) : "",
          past.seed ? std::to_string(*past.seed) : "",
          DescribeLabels(past.run.labels),
          OneLine(error)};
}

// A column that has only its heading is left out.
std::string Table(const Row& headings, const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(headings.size());
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      if (!row[i].empty()) widths[i] = std::max({widths[i], row[i].size(), headings[i].size()});
    }
  }
  std::string text;
  const auto add = [&](const Row& row) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      if (widths[i] > 0) text += fmt::format("{:{}}  ", row[i], widths[i]);
    }
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  };
  add(headings);
  std::ranges::for_each(rows, add);
  return text;
}

// "2027-01-03 (run 7f3a9c, commit=abc)".
std::string NameRun(const RunSummary& run) {
  return fmt::format("{} (run {}{}{})", run.night.empty() ? When(run) : OneLine(run.night), ToString(run.id),
                     run.labels.empty() ? "" : ", ", DescribeLabels(run.labels));
}

std::string Describe(const Streak& streak) {
  const std::string later =
      streak.error_since == streak.since ? "" : "\n  and with this error since " + NameRun(streak.error_since->run);
  return fmt::format("{} has failed since {}, in {}{}{}: {}\n{}", OneLine(streak.test), NameRun(streak.since->run),
                     Counted(streak.run_count, "run"), streak.latest->verdict == kWaived ? ", and is waived" : "",
                     later, OneLine(streak.latest->error),
                     streak.before == nullptr ? "" : fmt::format("  but not in {}\n", NameRun(streak.before->run)));
}

Json BriefJson(const RunSummary& run) {
  const Json whole = RunJson(run);
  Json brief;
  for (const char* key : {"run", "night", "submitted", "labels", "status"}) brief[key] = whole.at(key);
  return brief;
}

Json RunTallyJson(const RunTally& past, const std::string& test) {
  const auto count = [&](std::size_t some) { return past.why_unread.empty() ? Json(some) : Json(); };
  const std::optional<Seconds> time = TimeOf(past, test);
  Json json = BriefJson(past.run);
  json.update({{"verdict", VerdictOf(past, test)}, {"tests", count(past.test_count())}});
  for (const TestVerdict verdict : {kPassed, kFailed, kTimeout, kWaived, kUnfinished}) {
    json[std::string(ToString(verdict))] = count(past.count(verdict));
  }
  json.update({{"pass_rate", PassRate({&past, 1}).ToJson()},
               {test.empty() ? "wall_seconds" : "cpu_seconds", time ? Json(time->count()) : Json()},
               {"seed", past.seed ? Json(*past.seed) : Json()},
               {"error", past.worst() == nullptr ? Json() : Json(past.worst()->error)}});
  return json;
}

}  // namespace

std::string DescribeHistory(std::span<const RunTally> runs, const std::string& test) {
  const RunSummary& last = runs.back().run;
  std::string text = OneLine(fmt::format("{}{}{}'s {}{}{}", test, test.empty() ? "" : ", in ", last.user, last.name,
                                         last.choice.empty() ? "" : " ", last.choice));
  std::vector<Row> rows;
  for (const RunTally& past : runs) rows.push_back(RowOf(past, test));
  text += "\n" + Table({"NIGHT", "SUBMITTED", "RUN", "VERDICT", "TESTS", "PASSED", "FAILED", "WAIVED", "RATE",
                        test.empty() ? "TOOK" : "CPU", "SEED", "LABELS", "ERROR"},
                       rows);
  const PassRate rate(runs);
  text += "\n" + Counted(runs.size(), "run");
  text += rate.ended == 0
              ? "\n"
              : fmt::format(": {} of {} passed, {}\n", rate.passed, Counted(rate.ended, "test"), rate.Text());
  const std::vector<Streak> streaks = FindStreaks(runs);
  for (const Streak& streak : streaks | std::views::take(kMostStreaks)) text += Describe(streak);
  if (streaks.size() > kMostStreaks) text += fmt::format("and {} more; see --json\n", streaks.size() - kMostStreaks);
  return text;
}

Json HistoryJson(std::span<const RunTally> runs, const std::string& test) {
  const RunSummary& last = runs.back().run;
  Json json = {{"name", last.name},
               {"user", last.user},
               {"choice", last.choice},
               {"test", test.empty() ? Json() : Json(test)},
               {"pass_rate", PassRate(runs).ToJson()},
               {"runs", Json::array()},
               {"failing", Json::array()}};
  for (const RunTally& past : runs) json["runs"].push_back(RunTallyJson(past, test));
  for (const Streak& streak : FindStreaks(runs)) {
    json["failing"].push_back({{"test", streak.test},
                               {"verdict", ToString(streak.latest->verdict)},
                               {"error", streak.latest->error},
                               {"runs", streak.run_count},
                               {"since", BriefJson(streak.since->run)},
                               {"error_since", BriefJson(streak.error_since->run)},
                               {"not_in", streak.before == nullptr ? Json() : BriefJson(streak.before->run)}});
  }
  return json;
}

}  // namespace tine
