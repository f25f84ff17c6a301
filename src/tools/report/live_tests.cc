#include "tools/report/live_tests.h"

#include <set>
#include <unordered_map>

#include "net/deadline.h"
#include "tools/report/time_left.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

void AddStates(std::vector<ChildState> states, bool is_list, TestCases& tests) {
  std::unordered_map<std::uint32_t, TestCase*> by_number;
  for (TestCase& test : tests) by_number[test.task.number()] = &test;
  for (ChildState& state : states) {
    TestCase*& test = by_number[state.number];
    if (test == nullptr)
      test = &tests.emplace_back(TestCase{.task = TaskId::Root().Child(state.number), .is_pending = true});
    if (!test->is_pending) continue;
    test->is_pending = !state.has_ended;
    test->running_for = state.has_ended ? std::nullopt : std::optional(state.time.value_or(0s));
    if (state.is_cancelled) test->error = std::exchange(state.failure, std::nullopt);
    if (state.has_ended && !state.is_cancelled) test->cpu_time = state.time;
    test->SetFailure(std::move(state.failure), std::move(state.findings));
    test->is_reason_partial = test->failure && (!is_list || state.lacks_findings);
    test->timed_out = state.timed_out;
  }
}

// `unsaved` is sorted.
void HoldBack(std::span<const std::uint32_t> unsaved, TestCases& tests) {
  for (TestCase& test : tests) {
    if (test.is_pending || !std::ranges::binary_search(unsaved, test.task.number())) continue;
    test.is_pending = true;
    test.running_for = std::exchange(test.cpu_time, std::nullopt).value_or(0s);
    test.SetFailure(std::nullopt);
    test.error.reset();
  }
}

Result<> CheckKnown(const LiveRun& run) {
  if (run.why_unknown.empty()) return {};
  return Fail(ErrorKind::kUnavailable, "run {} cannot be shown yet: {}", ToString(run.manifest.id), run.why_unknown);
}

}  // namespace

Result<TestCases> ReadLastTests(RunService& service, const RunSummary& run, std::uint64_t most) {
  const LastRuns last_runs = TRY(LastRuns::List(service, {{run.job_key(), run.submit_time}}));
  const RunSummary* last = last_runs.Find(run.job_key(), run.submit_time);
  if (last == nullptr || last->test_count == 0 || last->test_count > most) return TestCases();
  return TRY(ReadCurrentTests(service, TRY(ReadLiveRun(service, last->id)))).tests;
}

Result<LiveRun> ReadLiveRun(RunService& service, RunId id) {
  LiveRun run;
  // Its lead has nothing to say of a run that has just ended, or just changed hands. A second look shows which.
  for (const bool is_last_look : {false, true}) {
    run = {TRY(service.Describe(id))};
    const RunRecord& record = run.manifest.record;
    if (IsFinished(record.status)) break;
    if (record.status == RunStatus::kRunning) run.why_unknown = record.reason;
    Result<Activity> activity = service.Observe(id);
    if (activity) run.activity = std::move(*activity);
    if (!run.why_unknown.empty() || !run.activity.children.empty()) break;
    if (is_last_look && !activity) run.why_unknown = activity.error().message;
  }
  return run;
}

Result<RunTests> ReadCurrentTests(RunService& service, const LiveRun& live) {
  const Manifest& manifest = live.manifest;
  TRY(CheckKnown(live));
  RunTests run{manifest.Summary(), TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest))))};
  std::erase_if(run.tests, [](const TestCase& test) { return test.task.is_root(); });
  if (manifest.record.status != RunStatus::kRunning) return run;
  std::vector<ChildState> states = live.activity.children;
  const bool is_list = manifest.spec.job.tests.has_value();
  // A list's root has other children too, which sum the coverage.
  std::erase_if(states, [&](const ChildState& one) { return is_list && one.number >= run.tests.size(); });
  AddStates(std::move(states), is_list, run.tests);
  HoldBack(live.activity.unsaved, run.tests);
  return run;
}

Result<std::uint64_t> CountFailedTasks(RunService& service, const LiveRun& run) {
  TRY(CheckKnown(run));
  const RunRecord& record = run.manifest.record;
  std::set<std::uint32_t> unjoined;
  for (const ChildState& child : run.activity.children) {
    if (child.failure) unjoined.insert(child.number);
  }
  if (!unjoined.empty() && record.failed_step_count > 0) {
    TRY(VisitSteps(record, *TRY(service.OpenBlobs(run.manifest)), [&](const Step& step) {
      if (step.task.depth() == 1) unjoined.erase(step.task.number());
    }));
  }
  return record.gist().failed_tasks + unjoined.size();
}

void CompareWithLastRun(RunService& service, const LiveRun& live, RunTests& run) {
  if (!MarkNewFailures(service, {&run, 1}) || run.run.status != RunStatus::kRunning || run.run.test_count == 0) return;
  SetTimeLeft(live, ReadLastTests(service, run.run).value_or(TestCases()), run);
}

void SetTimeLeft(const LiveRun& live, const TestCases& before, RunTests& run) {
  const ListPace pace = {.busy_slots = live.activity.progress.running, .age = WallClock() - run.run.submit_time};
  run.time_left = EstimateTimeLeft(run.tests, before, pace);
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
