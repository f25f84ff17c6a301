#include "tools/report/live_tests.h"

#include <unordered_map>

namespace tine {
namespace {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

void AddStates(std::vector<ChildState> states, TestCases& tests) {
  std::unordered_map<std::uint32_t, TestCase*> by_number;
  for (TestCase& test : tests) by_number[test.task.number()] = &test;
  for (ChildState& state : states) {
    TestCase*& test = by_number[state.number];
    if (test == nullptr)
      test = &tests.emplace_back(TestCase{.task = TaskId::Root().Child(state.number), .is_pending = true});
    if (!test->is_pending) continue;
    test->is_pending = !state.has_ended;
    test->running_for = state.has_ended ? std::nullopt : std::optional(state.time.value_or(0s));
    if (state.has_ended) test->cpu_time = state.time;
    test->failure = std::move(state.failure);
    test->timed_out = state.timed_out;
  }
}

// `unsaved` is sorted.
void HoldBack(std::span<const std::uint32_t> unsaved, TestCases& tests) {
  for (TestCase& test : tests) {
    if (test.is_pending || !std::ranges::binary_search(unsaved, test.task.number())) continue;
    test.is_pending = true;
    test.running_for = std::exchange(test.cpu_time, std::nullopt).value_or(0s);
    test.failure.reset();
  }
}

Result<TestCases> ReadLastTests(RunService& service, const RunSummary& run) {
  const LastRuns last_runs = TRY(LastRuns::List(service, {{run.job_key(), run.submit_time}}));
  const RunSummary* last = last_runs.Find(run.job_key(), run.submit_time);
  if (last == nullptr || last->test_count == 0) return TestCases();
  return TRY(ReadCurrentTests(service, TRY(service.Describe(last->id)))).tests;
}

}  // namespace

Result<RunTests> ReadCurrentTests(RunService& service, const Manifest& manifest) {
  const RunRecord& record = manifest.record;
  const bool is_running = record.status == RunStatus::kRunning;
  if (is_running && !record.reason.empty()) {
    return Fail(ErrorKind::kUnavailable, "run {} cannot be shown yet: {}", ToString(manifest.id), record.reason);
  }
  RunTests run{manifest.Summary(), TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest))))};
  std::erase_if(run.tests, [](const TestCase& test) { return test.task.is_root(); });
  if (!is_running) return run;
  const Activity activity = TRY(service.Observe(manifest.id));
  std::vector<ChildState> states = activity.children;
  // A list's root has other children too, which sum the coverage.
  std::erase_if(states,
                [&](const ChildState& one) { return manifest.spec.job.tests && one.number >= run.tests.size(); });
  AddStates(std::move(states), run.tests);
  HoldBack(activity.unsaved, run.tests);
  return run;
}

void CompareWithLastRun(RunService& service, RunTests& run) {
  if (!MarkNewFailures(service, {&run, 1}) || run.run.status != RunStatus::kRunning || run.run.test_count == 0) return;
  run.time_left = EstimateTimeLeft(run.tests, ReadLastTests(service, run.run).value_or(TestCases()));
}

std::optional<Duration> EstimateTimeLeft(const TestCases& tests, const TestCases& before) {
  using Seconds = std::chrono::duration<double>;
  std::unordered_map<std::string_view, Seconds> known;
  for (const TestCases* some : {&before, &tests}) {
    for (const TestCase& test : *some) {
      if (test.cpu_time) known[test.name] = *test.cpu_time;
    }
  }
  Seconds mean{};
  for (const auto& [name, time] : known) mean += time / known.size();
  Seconds sum{};
  Seconds longest{};
  std::size_t running = 0;
  for (const TestCase& test : tests) {
    if (!test.is_pending) continue;
    const auto own = known.find(test.name);
    const Seconds left =
        std::max<Seconds>((own == known.end() ? mean : own->second) - test.running_for.value_or(0s), 0s);
    sum += left;
    longest = std::max(longest, left);
    running += test.running_for ? 1 : 0;
  }
  if (running == 0 || longest == 0s) return std::nullopt;
  return std::chrono::round<Duration>(std::min<Seconds>(std::max(longest, sum / running), std::chrono::years(100)));
}

std::vector<const TestCase*> LongestRunning(const TestCases& tests, std::size_t most) {
  std::vector<const TestCase*> running;
  for (const TestCase& test : tests) {
    if (test.running_for) running.push_back(&test);
  }
  std::ranges::sort(running, std::greater(), &TestCase::running_for);
  running.resize(std::min(running.size(), most));
  return running;
}

}  // namespace tine
