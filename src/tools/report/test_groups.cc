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
  if (run.status == RunStatus::kOk || !IsFinished(run.status) || run.test_count == 0) return RunTests{run};
  const Manifest manifest = TRY(service.Describe(run.id));
  TestCases tests = TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest))));
  std::erase_if(tests, [](const TestCase& test) { return test.is_green() || test.task.is_root(); });
  return RunTests{run, std::move(tests)};
}

Result<> MarkNewFailures(RunService& service, std::span<RunTests> runs) {
  using Time = std::chrono::milliseconds;
  std::map<RunTests*, Time> open;  // Each with the time back to which it has been compared.
  for (RunTests& one : runs) open[&one] = one.run.submit_time;
  for (unsigned back = 0; back < kMostRunsBack; ++back) {
    std::erase_if(open, [](const auto& one) { return std::ranges::none_of(one.first->tests, IsUnmarked); });
    if (open.empty()) break;
    RunService::Wanted wanted;
    for (const auto& [one, time] : open) wanted.last_before.emplace_back(one->run.job_key(), time);
    std::map<JobKey, std::map<Time, RunSummary, std::greater<>>> by_job;
    for (const RunSummary& run : TRY(service.ListSome(wanted)).runs) {
      if (IsFinished(run.status)) by_job[run.job_key()][run.submit_time] = run;
    }
    for (const auto& [one, time] : std::exchange(open, {})) {
      const auto& others = by_job[one->run.job_key()];
      const auto last = others.upper_bound(time);
      if (last == others.end()) continue;
      const Result<RunTests> before = ReadUnpassedTests(service, last->second);
      if (!before && before.error().kind == ErrorKind::kUnavailable) return std::unexpected(before.error());
      if (before) Compare(before->tests, one->tests);
      open[one] = last->first;
    }
  }
  return {};
}

std::vector<TestGroup> GroupFailedTests(std::span<const RunTests> runs) {
  std::map<std::pair<TestVerdict, std::string>, std::vector<TestGroup::Member>> alike;
  for (const auto& [run, tests] : runs) {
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
