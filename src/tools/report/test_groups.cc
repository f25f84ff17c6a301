#include "tools/report/test_groups.h"

#include <unordered_map>
#include <unordered_set>

#include "tools/report/morning.h"

namespace tine {
namespace {

// How far to look past runs that were cancelled or refused.
constexpr unsigned kMostRunsBack = 4;

bool IsUnmarked(const TestCase& test) {
  return test.failure && !test.name.empty() && test.novelty == Novelty::kUnknown;
}

void Compare(const TestCases& unpassed_before, TestCases& tests) {
  std::unordered_map<std::string_view, std::optional<std::string>> signature_by_name;
  std::unordered_set<std::string> signatures;
  for (const TestCase& test : unpassed_before) {
    std::optional<std::string>& signature = signature_by_name[test.name];
    if (test.failure) signatures.insert(signature.emplace(SignatureOf(test)));
  }
  for (TestCase& test : tests) {
    if (!IsUnmarked(test)) continue;
    const auto before = signature_by_name.find(test.name);
    const bool was_unpassed = before != signature_by_name.end();
    if (was_unpassed && !before->second) continue;
    const std::string signature = SignatureOf(test);
    test.novelty = signatures.contains(signature) ? Novelty::kNewTest : Novelty::kNewError;
    if (was_unpassed && before->second == signature) test.novelty = Novelty::kOld;
  }
}

}  // namespace

Result<RunTests> ReadUnpassedTests(RunService& service, const RunSummary& run) {
  if (run.status == RunStatus::kOk || !IsFinished(run.status) || !run.has_named_tests()) return RunTests{run};
  const Manifest manifest = TRY(service.Describe(run.id));
  TestCases tests = TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest))));
  std::erase_if(tests, [](const TestCase& test) { return test.is_green() || test.task.is_root(); });
  return RunTests{run, std::move(tests)};
}

Result<LastRuns> LastRuns::List(RunService& service, std::vector<std::pair<JobKey, Time>> before) {
  LastRuns found;
  for (const RunSummary& run : TRY(service.ListSome({.last_before = std::move(before)})).runs) {
    if (IsFinished(run.status)) found.runs_[{run.job_key(), run.submit_time}] = run;
  }
  return found;
}

const RunSummary* LastRuns::Find(JobKey job, Time before) const {
  const auto last = runs_.upper_bound(std::pair(job, before));
  return last != runs_.end() && last->first.first == job ? &last->second : nullptr;
}

Result<> MarkNewFailures(RunService& service, std::span<RunTests> runs) {
  using Time = std::chrono::milliseconds;
  std::map<RunTests*, Time> open;  // Each with the time back to which it has been compared.
  for (RunTests& one : runs) open[&one] = one.run.submit_time;
  for (unsigned back = 0; back < kMostRunsBack; ++back) {
    std::erase_if(open, [](const auto& one) { return std::ranges::none_of(one.first->tests, IsUnmarked); });
    if (open.empty()) break;
    std::vector<std::pair<JobKey, Time>> wanted;
    wanted.reserve(open.size());
    for (const auto& [one, time] : open) wanted.emplace_back(one->run.job_key(), time);
    const LastRuns last_runs = TRY(LastRuns::List(service, std::move(wanted)));
    for (const auto& [one, time] : std::exchange(open, {})) {
      const RunSummary* last = last_runs.Find(one->run.job_key(), time);
      if (last == nullptr) continue;
      const Result<RunTests> before = ReadUnpassedTests(service, *last);
      if (!before && before.error().kind == ErrorKind::kUnavailable) return std::unexpected(before.error());
      if (before && last->has_named_tests()) Compare(before->tests, one->tests);
      open[one] = last->submit_time;
    }
  }
  return {};
}

std::vector<TestGroup> GroupFailedTests(std::span<const RunTests> runs) {
  std::map<std::pair<TestVerdict, std::string>, std::vector<TestGroup::Member>> alike;
  for (const auto& [run, tests, time_left] : runs) {
    for (const TestCase& test : tests) {
      if (test.failure && !test.task.is_root()) alike[{test.verdict(), SignatureOf(test)}].push_back({&run, &test});
    }
  }
  std::vector<TestGroup> groups;
  for (auto& [key, members] : alike) {
    std::map<Novelty, std::size_t> counts;
    for (const TestGroup::Member& member : members) ++counts[member.test->novelty];
    std::ranges::sort(members, {}, [](const TestGroup::Member& one) {
      return std::tuple(!one.test->is_new(), one.run, one.test->task.number());
    });
    using enum Novelty;
    groups.push_back({key.first, key.second, std::move(members), counts[kNewTest] + counts[kNewError],
                      counts[kNewError] > 0 && counts[kNewTest] + counts[kOld] == 0});
  }
  std::ranges::sort(groups, std::greater(), [](const TestGroup& group) {
    return std::tuple(group.is_new_error, group.members.size(), std::string_view(group.signature));
  });
  return groups;
}

std::string FirstErrorOf(const TestCase& test) {
  const std::string reason = test.reason();
  return reason.substr(0, std::min(reason.find('\n'), Step::kMostFailureBytes));
}

std::string SignatureOf(const TestCase& test) { return SignatureOf(FirstErrorOf(test)); }

}  // namespace tine
