#include "tools/report/test_groups.h"

#include <list>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "runs/run/replay_name.h"
#include "tools/report/judged_again.h"
#include "tools/report/outcome_text.h"
#include "tools/report/run_digest.h"
#include "tools/report/timeouts.h"

namespace tine {
namespace {

// How far to look past runs that were cancelled or refused.
constexpr unsigned kMostRunsBack = 4;
// And past earlier tries.
constexpr unsigned kMostTriesBack = 100;

Result<TestCases> ReadEndedTests(RunService& service, const RunSummary& run) {
  if (!MayHaveUnpassedTests(run)) return TestCases();
  const Manifest manifest = TRY(service.Describe(run.id));
  TestCases tests = TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest))));
  std::erase_if(tests, [](const TestCase& test) { return test.task.is_root(); });
  return tests;
}

std::string FirstLineOf(const TestCase& test) {
  const std::string reason = test.reason();
  return WholeLetters(reason.substr(0, std::min(reason.find('\n'), Step::kMostFailureBytes)));
}

std::string SentenceOf(const Finding& finding) { return WholeLetters(finding.Sentence()); }

// Compares one run's failures with its job's earlier runs, from the last one backwards.
class Comparison {
 public:
  Comparison(RunTests& run, bool is_for_gate)
      : job_(run.run.job_key()),
        back_to_(run.run.submit_time),
        own_(run.run.id),
        baseline_(run.run.baseline),
        night_(run.run.night),
        is_late_gate_(is_for_gate && !run.run.is_gate) {
    // A second rerun would be old beside the first, and so its group's error would be new no more.
    const bool is_rerun = RunNamedBy(run.run.name, kRerunPrefix) || RunNamedBy(run.run.name, kTrialPrefix);
    for (TestCase& test : run.tests) {
      test.novelty = Novelty::kUnknown;
      test.new_error.clear();
      if (!is_rerun && test.failure && !test.name.empty() && !test.is_reason_partial) open_.push_back(&test);
    }
    if (!open_.empty()) AddEvidence(run.tests);
  }

  bool is_done() const { return open_.empty() || runs_back_ >= kMostRunsBack || tries_back_ >= kMostTriesBack; }
  JobKey job() const { return job_; }
  LastRuns::Time back_to() const { return back_to_; }

  // A change that a gate may have refused must not make its own failures old, and nor must an earlier try of a night.
  bool IsEarlierTry(const RunSummary& run) const {
    const bool is_of_own_night = !night_.empty() && run.night == night_;
    return run.status != RunStatus::kOk && (run.is_gate || is_of_own_night || (is_late_gate_ && run.night.empty()));
  }
  void PassOver(const RunSummary& run) {
    back_to_ = run.submit_time;
    ++(IsEarlierTry(run) ? tries_back_ : runs_back_);
  }
  void Stop() { open_.clear(); }

  std::optional<RunId> baseline() const { return is_done() ? std::nullopt : baseline_; }
  // If the run has a baseline, this is all that it needs. One that has been removed or hidden tells nothing.
  Result<> UseBaseline(RunService& service, const std::map<RunId, RunDigest>& digests) {
    if (!baseline_ || is_done()) return {};
    const Result<> added =
        *baseline_ == RunId{} || *baseline_ == own_ ? Result<>() : AddRun(service, digests, *baseline_);
    Stop();
    return added || added.error().kind == ErrorKind::kUnavailable ? added : Result<>();
  }

  Result<> Add(RunService& service, const RunSummary& run, TestCases tests) {
    back_to_ = run.submit_time;
    ++runs_back_;
    AddEvidence(tests);
    TRY(JudgePeersAgain(service, run, tests));
    // By identity and by name, since one of the runs may have had only some of the sections.
    std::unordered_map<std::string, Earlier> earliers;
    for (const TestCase* test : open_) earliers[test->identity()], earliers[test->name];
    for (const TestCase& test : tests) {
      std::vector<std::string_view> errors;
      for (const std::string& sentence : SentencesOf(test))
        errors.emplace_back(*errors_.insert(signatures_.Of(sentence)).first);
      for (const std::string& key : {test.identity(), test.name}) {
        const auto earlier = earliers.find(key);
        if (earlier == earliers.end()) continue;
        earlier->second.was_there = true;
        earlier->second.was_unfinished |= test.verdict() == TestVerdict::kUnfinished;
        earlier->second.errors.insert(errors.begin(), errors.end());
      }
    }
    const bool may_have_forked_more = run.test_count == 0 && run.status != RunStatus::kOk;
    std::erase_if(open_, [&](TestCase* test) {
      const Earlier& of_peers = earliers.at(test->identity());
      const Earlier& earlier = of_peers.was_there ? of_peers : earliers.at(test->name);
      const std::optional<std::string> error = FindNew(*test, earlier.errors);
      if (!error) return test->novelty = Novelty::kOld, true;
      const bool is_in_doubt = !earlier.was_there && may_have_forked_more;
      if (earlier.was_unfinished || (is_in_doubt && !IsAnswer(run.status))) return false;
      test->novelty = errors_.contains(*error) ? Novelty::kNewTest : Novelty::kNewError;
      return !is_in_doubt;
    });
    return {};
  }

 private:
  // Of all the tests that had one section, or one name.
  struct Earlier {
    bool was_there = false;
    bool was_unfinished = false;
    std::set<std::string_view> errors;
  };

  Result<> AddRun(RunService& service, const std::map<RunId, RunDigest>& digests, RunId id) {
    if (const auto digest = digests.find(id); digest != digests.end() && IsFinished(digest->second.tests.run.status)) {
      const RunTests& known = digest->second.tests;
      return known.run.has_named_tests() ? Add(service, known.run, known.tests) : Result<>();
    }
    const RunSummary run = TRY(service.Describe(id)).Summary();
    return run.has_named_tests() ? Add(service, run, TRY(ReadEndedTests(service, run))) : Result<>();
  }

  // Earlier rules kept only a test's first error. Its others are looked for while a peer has any that seems new.
  Result<> JudgePeersAgain(RunService& service, const RunSummary& run, TestCases& tests) {
    if (std::ranges::none_of(tests, HasOnlyReason)) return {};
    std::unordered_map<std::string, std::set<std::string>> sought;  // By identity and by name.
    for (const TestCase* test : open_) {
      if (HasOnlyReason(*test)) continue;
      for (const Finding& finding : test->findings) {
        if (finding.waiver) continue;
        const std::string signature = signatures_.Of(SentenceOf(finding));
        for (const std::string& key : {test->identity(), test->name}) sought[key].insert(signature);
      }
    }
    SecondJudge judge(service, run.id);
    for (TestCase& test : tests) {
      const auto is_sought = [&] {
        for (const std::string& sentence : SentencesOf(test)) {
          for (const std::string& key : {test.identity(), test.name}) sought[key].erase(signatures_.Of(sentence));
        }
        return !sought[test.identity()].empty() || !sought[test.name].empty();
      };
      if (!HasOnlyReason(test) || !is_sought()) continue;
      test.findings = TRY(judge.Judge(test));
      is_sought();
    }
    AddEvidence(tests);
    return {};
  }

  // The reason's first line is among them, since that is all that a test of earlier rules has.
  static std::vector<std::string> SentencesOf(const TestCase& test) {
    if (!test.failure && !test.waived) return {};
    std::vector sentences = {FirstLineOf(test)};
    for (const Finding& finding : test.findings) {
      if (std::string sentence = SentenceOf(finding); sentence != sentences[0])
        sentences.push_back(std::move(sentence));
    }
    return sentences;
  }

  void AddEvidence(const TestCases& tests) {
    for (const TestCase& test : tests) {
      for (const std::string& sentence : SentencesOf(test)) signatures_.Add(sentence);
    }
  }

  // The signature of its first finding that is neither waived nor among `known`. It also sets its `new_error`.
  std::optional<std::string> FindNew(TestCase& test, const std::set<std::string_view>& known) const {
    test.new_error.clear();
    const Findings findings = FindingsOf(test);
    if (findings.size() == 1 && known.contains(signatures_.Of(FirstLineOf(test)))) return std::nullopt;
    for (const Finding& finding : findings) {
      if (finding.waiver) continue;
      std::string signature = signatures_.Of(SentenceOf(finding));
      if (known.contains(signature)) continue;
      if (&finding != &findings.front() && finding.kind != Finding::Kind::kMore) test.new_error = SentenceOf(finding);
      return signature;
    }
    return std::nullopt;
  }

  JobKey job_;
  LastRuns::Time back_to_;
  RunId own_;
  std::optional<RunId> baseline_;
  std::string night_;
  bool is_late_gate_;  // It is put to a gate only now. So may earlier tries have been, and they do not say so.
  unsigned runs_back_ = 0;
  unsigned tries_back_ = 0;
  std::vector<TestCase*> open_;
  Signatures signatures_;
  std::unordered_set<std::string> errors_;  // Of all the runs that have been added.
};

}  // namespace

bool MayHaveUnpassedTests(const RunSummary& run) {
  if (!IsFinished(run.status) || !run.has_named_tests()) return false;
  return run.status != RunStatus::kOk || run.has_waivers || (run.test_count == 0 && run.gist.failed_tasks > 0);
}

Result<RunTests> ReadUnpassedTests(RunService& service, const RunSummary& run) {
  TestCases tests = TRY(ReadEndedTests(service, run));
  std::erase_if(tests, [](const TestCase& test) { return test.is_green() && test.unneeded_waiver.empty(); });
  return RunTests{run, std::move(tests)};
}

Result<LastRuns> LastRuns::List(RunService& service, std::vector<std::pair<JobKey, Time>> before) {
  LastRuns found;
  for (const RunSummary& run : TRY(service.ListSome({.last_before = std::move(before)})).runs) {
    if (IsFinished(run.status)) found.runs_[{run.job_key(), run.submit_time}] = run;
  }
  return found;
}

Result<LastRuns> LastRuns::Before(RunService& service, std::span<const RunSummary> runs) {
  if (runs.empty()) return LastRuns();
  std::vector<std::pair<JobKey, Time>> before;
  before.reserve(runs.size());
  for (const RunSummary& run : runs) before.emplace_back(run.job_key(), run.submit_time);
  return List(service, std::move(before));
}

const RunSummary* LastRuns::Find(JobKey job, Time before) const {
  const auto last = runs_.upper_bound(std::pair(job, before));
  return last != runs_.end() && last->first.first == job ? &last->second : nullptr;
}

Result<> MarkNewFailures(RunService& service, std::span<RunTests> runs, const LastRuns* listed, bool is_for_gate) {
  std::list<Comparison> open;
  for (RunTests& run : runs) open.emplace_back(run, is_for_gate);
  std::vector<RunId> baselines;
  for (const Comparison& one : open) {
    if (const std::optional<RunId> baseline = one.baseline()) baselines.push_back(*baseline);
  }
  const std::map<RunId, RunDigest> of_baselines = FetchDigests(service, baselines);
  for (Comparison& one : open) TRY(one.UseBaseline(service, of_baselines));
  for (unsigned back = 0;; ++back) {
    open.remove_if([](const Comparison& one) { return one.is_done(); });
    if (open.empty()) break;
    std::vector<std::pair<JobKey, LastRuns::Time>> wanted;
    wanted.reserve(open.size());
    for (const Comparison& one : open) wanted.emplace_back(one.job(), one.back_to());
    const bool is_listed = back == 0 && listed != nullptr;
    const LastRuns listed_now = is_listed ? LastRuns() : TRY(LastRuns::List(service, std::move(wanted)));
    const LastRuns& last_runs = is_listed ? *listed : listed_now;
    std::vector<RunSummary> to_read;
    for (const Comparison& one : open) {
      const RunSummary* last = last_runs.Find(one.job(), one.back_to());
      if (last != nullptr && !one.IsEarlierTry(*last)) to_read.push_back(*last);
    }
    const std::map<RunId, RunDigest> digests = FetchDigests(service, to_read);
    for (Comparison& one : open) {
      const RunSummary* last = last_runs.Find(one.job(), one.back_to());
      if (last != nullptr && one.IsEarlierTry(*last)) {
        one.PassOver(*last);
        continue;
      }
      const Result<TestCases> before = last == nullptr              ? TestCases()
                                       : digests.contains(last->id) ? digests.at(last->id).tests.tests
                                                                    : ReadEndedTests(service, *last);
      if (!before && before.error().kind == ErrorKind::kUnavailable) return std::unexpected(before.error());
      // A test may have passed in a run that is damaged, so the one before that cannot show its failure to be old.
      if (last == nullptr || (!before && IsAnswer(last->status))) {
        one.Stop();
      } else if (before && last->has_named_tests()) {
        TRY(one.Add(service, *last, *before));
      } else {
        one.PassOver(*last);
      }
    }
  }
  return {};
}

bool HasNothingNew(const TestCases& tests) {
  return std::ranges::all_of(
      tests, [](const TestCase& test) { return !test.error && (!test.failure || test.novelty == Novelty::kOld); });
}

std::vector<TestGroup> GroupFailedTests(std::span<const RunTests> runs) {
  Signatures signatures;
  for (const RunTests& run : runs) AddFirstErrors(run.tests, signatures);
  std::map<std::tuple<TestVerdict, std::string, JobKey>, std::vector<TestGroup::Member>> alike;
  for (const auto& [run, tests, time_left] : runs) {
    for (const TestCase& test : tests) {
      if (!test.failure || test.task.is_root()) continue;
      alike[{test.verdict(), signatures.Of(FirstErrorOf(test)), OwnerOfGroup(test.verdict(), run)}].push_back(
          {&run, &test});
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
    groups.push_back({std::get<TestVerdict>(key), std::get<std::string>(key), std::move(members),
                      counts[kNewTest] + counts[kNewError],
                      counts[kNewError] > 0 && counts[kNewTest] + counts[kOld] == 0,
                      counts[kNewTest] + counts[kOld] > 0});
  }
  std::ranges::sort(groups, std::greater(), [](const TestGroup& group) {
    return std::tuple(group.is_new_error, group.members.size(), std::string_view(group.signature),
                      group.members.front().run);
  });
  return groups;
}

std::string FirstErrorOf(const TestCase& test) { return test.new_error.empty() ? FirstLineOf(test) : test.new_error; }

void AddFirstErrors(const TestCases& tests, Signatures& signatures) {
  for (const TestCase& test : tests) {
    if (test.failure || test.waived) signatures.Add(FirstErrorOf(test));
  }
}

}  // namespace tine
