#include "tools/report/job_history.h"

#include <ranges>
#include <set>

#include "base/glob.h"
#include "tools/report/test_groups.h"

namespace tine {
namespace {

using enum TestVerdict;

int BadnessOf(TestVerdict verdict) {
  constexpr std::array kWorstLast = {kUnfinished, kWaived, kTimeout, kFailed};
  return static_cast<int>(std::ranges::find(kWorstLast, verdict) - kWorstLast.begin());
}

bool IsAskedFor(const TestCase& test, const std::string& word) {
  const bool names_section = test.is_numbered && test.section() == word + "-";
  return word.empty() || test.label() == word || names_section || MatchesGlob(word, test.name);
}

void Add(const TestCase& test, const std::string& word, RunTally& past) {
  past.counts[test.verdict()] += test.count;
  if (!word.empty()) {
    past.cpu_time += test.cpu_time.value_or(std::chrono::seconds());
    past.seed = past.test_count() == 1 ? test.seed : std::nullopt;
  }
  const bool is_one_of_seeds = test.is_numbered && test.name != word;
  const std::string name = is_one_of_seeds ? fmt::format("{}*", test.section()) : test.label();
  std::vector<std::size_t>& names = past.names ? *past.names : past.names.emplace();
  if (const std::size_t hash = std::hash<std::string>()(name); names.empty() || names.back() != hash)
    names.push_back(hash);
  if (test.is_green()) return;
  const auto [known, is_new] = past.unpassed.try_emplace(name);
  RunTally::Unpassed& unpassed = known->second;
  const Findings findings = FindingsOf(test);
  if (is_new || BadnessOf(test.verdict()) > BadnessOf(unpassed.verdict)) {
    unpassed.verdict = test.verdict();
    unpassed.error = FirstErrorOf(test);
    unpassed.cause = findings.empty() ? "" : SignatureOf(findings.front().Sentence());
    unpassed.findings.insert(SignatureOf(unpassed.error));  // All that a test of earlier rules has.
  }
  for (const Finding& finding : findings) unpassed.findings.insert(SignatureOf(finding.Sentence()));
}

Result<> AddTests(RunService& service, const std::string& word, RunTally& past) {
  const Manifest manifest = TRY(service.Describe(past.run.id));
  for (const TestCase& test : TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest))))) {
    if (!test.task.is_root() && IsAskedFor(test, word)) Add(test, word, past);
  }
  if (past.names) std::ranges::sort(*past.names);
  return {};
}

// Whether a test that is not among its `unpassed` can be said not to have failed there.
bool TellsOfAll(const RunTally& past) { return past.why_unread.empty() && past.test_count() > 0; }

bool Lacks(const RunTally& past, const std::string& test) {
  return past.names && !std::ranges::binary_search(*past.names, std::hash<std::string>()(test));
}

std::optional<Streak> FindStreak(const std::string& test, std::span<const RunTally> runs) {
  Streak streak{test};
  bool has_error = true;
  for (const RunTally& past : runs | std::views::reverse) {
    const auto found = past.unpassed.find(test);
    if (found == past.unpassed.end() && TellsOfAll(past)) {
      if (streak.before == nullptr || !Lacks(past, test)) streak.before = &past;
      if (!Lacks(past, test)) break;
    }
    if (found == past.unpassed.end() || found->second.verdict == kUnfinished) continue;
    if (streak.run_count++ == 0) streak.latest = &found->second;
    streak.since = &past;
    streak.before = nullptr;
    const std::set<std::string>& then = found->second.findings;
    has_error = has_error && (then.contains(streak.latest->cause) || then.contains(SignatureOf(streak.latest->error)));
    if (has_error) streak.error_since = &past;
  }
  return streak.run_count == 0 ? std::nullopt : std::optional(streak);
}

}  // namespace

std::size_t RunTally::test_count() const {
  std::size_t total = 0;
  for (const auto& [verdict, some] : counts) total += some;
  return total;
}

const RunTally::Unpassed* RunTally::worst() const {
  const auto found =
      std::ranges::max_element(unpassed, {}, [](const auto& one) { return BadnessOf(one.second.verdict); });
  return found == unpassed.end() ? nullptr : &found->second;
}

RunTally ReadRunTally(RunService& service, const RunSummary& run, const std::string& test) {
  RunTally past{run};
  if (!IsFinished(run.status) || !run.has_named_tests()) return past;
  if (test.empty() && run.test_count > 0 && !MayHaveUnpassedTests(run)) {
    past.counts[kPassed] = run.test_count;
  } else if (const Result<> added = AddTests(service, test, past); !added) {
    return {.run = run, .why_unread = added.error().message};
  }
  return past;
}

void ReadWhoPassed(RunService& service, std::span<RunTally> runs) {
  std::vector<std::string> open;
  for (const Streak& streak : FindStreaks(runs)) open.push_back(streak.test);
  for (RunTally& past : runs | std::views::reverse) {
    if (open.empty()) return;
    if (!TellsOfAll(past)) continue;
    if (RunTally again{past.run}; !past.names && AddTests(service, "", again)) past.names = std::move(again.names);
    std::erase_if(open, [&](const std::string& test) { return !past.unpassed.contains(test) && !Lacks(past, test); });
  }
}

std::vector<Streak> FindStreaks(std::span<const RunTally> runs) {
  const auto last = std::ranges::find_if(runs | std::views::reverse, TellsOfAll);
  std::vector<Streak> streaks;
  if (last == (runs | std::views::reverse).end()) return streaks;
  for (const auto& [test, unpassed] : last->unpassed) {
    if (std::optional<Streak> streak = FindStreak(test, runs)) streaks.push_back(*std::move(streak));
  }
  std::ranges::sort(streaks, [](const Streak& one, const Streak& other) {
    return std::tie(other.since, one.test) < std::tie(one.since, other.test);
  });
  return streaks;
}

std::vector<std::vector<RunSummary>> SplitIntoJobs(std::span<const RunSummary> runs) {
  std::map<JobKey, std::vector<RunSummary>> by_key;
  for (const RunSummary& run : runs) by_key[run.job_key()].push_back(run);
  std::vector<std::vector<RunSummary>> jobs;
  for (auto& [key, its_runs] : by_key) jobs.push_back(std::move(its_runs));
  const auto is_one_off = [](const std::vector<RunSummary>& job) { return job.size() == 1 && !job[0].choice.empty(); };
  if (!std::ranges::all_of(jobs, is_one_off)) std::erase_if(jobs, is_one_off);
  std::ranges::sort(jobs, std::greater(), [](const std::vector<RunSummary>& job) {
    return std::tuple(job.size(), job.back().submit_time, job.back().id);
  });
  return jobs;
}

}  // namespace tine
