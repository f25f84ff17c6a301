#include "tools/dashboard/history_view.h"

#include <ranges>

#include "net/deadline.h"
#include "runs/run/run_id.h"
#include "tools/report/job_history_text.h"
#include "tools/report/morning.h"

namespace tine {
namespace {

constexpr std::size_t kMostTests = 180'000;  // Of one run, which is read whole.
constexpr std::size_t kMostRuns = 400;
constexpr std::size_t kMostStreaks = 1000;
constexpr std::chrono::seconds kLongestReading{2};

Result<std::string> NameOfSection(RunService& service, const Manifest& manifest, const TaskId& task) {
  const TestCases tests = TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest))));
  const auto test = std::ranges::find(tests, task, &TestCase::task);
  if (test == tests.end() || test->name.empty()) {
    return Fail(ErrorKind::kNotFound, "task {} of run {} is no test with a name", task.ToString(),
                ToString(manifest.id));
  }
  return test->is_numbered ? test->name.substr(0, test->name.rfind('-')) : test->name;
}

bool IsTooLarge(const RunSummary& run) { return std::max<std::uint64_t>(run.test_count, run.gist.tasks) > kMostTests; }

}  // namespace

Result<Json> HistoryView(RunService& service, RunId run, const std::optional<TaskId>& task) {
  const Manifest manifest = TRY(service.Describe(run));
  const RunSummary own = manifest.Summary();
  if (IsTooLarge(own)) return Fail(ErrorKind::kBadInput, "this job is too large for the page; use `tine history`");
  const std::string test = task ? TRY(NameOfSection(service, manifest, *task)) : "";
  std::vector<RunSummary> runs =
      RunFilter{.drops_copies = true}.Apply(TRY(service.ListSome({.user = own.user, .name = own.name})).runs);
  std::erase_if(runs, [&](const RunSummary& other) { return other.job_key() != own.job_key(); });

  std::vector<RunTally> history;
  const Deadline enough = After(kLongestReading);
  while (!runs.empty() && history.size() < kMostRuns && !IsTooLarge(runs.back()) &&
         (history.empty() || !Passed(enough))) {
    RunTally past = ReadRunTally(service, runs.back(), test);
    if (test.empty() || past.test_count() > 0 || !past.why_unread.empty()) history.push_back(std::move(past));
    runs.pop_back();
  }
  if (history.empty()) return Fail(ErrorKind::kNotFound, "no finished run of this job has that test yet");
  std::ranges::reverse(history);
  if (test.empty()) ReadWhoPassed(service, history);
  Json view = HistoryJson(history, test);
  Json& failing = view["failing"];
  const bool has_all_streaks = failing.size() <= kMostStreaks;
  if (!has_all_streaks) failing.erase(failing.begin() + kMostStreaks, failing.end());
  view["is_whole"] = runs.empty() && has_all_streaks;
  return view;
}

}  // namespace tine
