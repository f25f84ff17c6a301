#include "tools/report/test_cases.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <unordered_map>

#include "base/quoted.h"
#include "data/store/file_cursor.h"
#include "execute/judge/judge.h"
#include "execute/judge/simulator_error.h"
#include "runs/run/cause.h"
#include "runs/run/run_id.h"
#include "runs/run/salvage_room.h"
#include "runs/run/task_names.h"
#include "runs/run/test_outcomes.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

constexpr std::uint32_t kMostUnfinishedListedApart = 100'000;

bool IsBelowRoot(const TaskId& task) { return !task.empty() && !task.is_root(); }

std::string WhyUnfinished(const std::string& own_reason, const RunRecord& record) {
  if (!own_reason.empty()) return own_reason;
  if (IsAnswer(record.status)) return "unfinished when the job failed: " + record.gist().cause.value_or(Cause()).reason;
  return fmt::format("unfinished when the run was {}: {}", ToString(record.status), record.reason);
}

class Cases {
 public:
  // That of the root's child which is, or contains, `task`.
  TestCase& Of(const TaskId& task) {
    const auto [found, is_new] = by_task_.try_emplace(task.AncestorAt(1).Name());
    if (is_new) found->second = &cases_.emplace_back(found->first);
    return *found->second;
  }

  void Add(const Leftover& leftover, const RunRecord& record) {
    const bool is_series = leftover.count > kMostUnfinishedListedApart;
    for (std::uint32_t i = 0; i < (is_series ? 1 : leftover.count); ++i) {
      TestCase& test = Of(TaskId::Root().Child(leftover.first + i));
      if (is_series) test.count = leftover.count;
      if (leftover.verdict == Leftover::Verdict::kFailed) test.failure = leftover.reason;
      if (leftover.verdict != Leftover::Verdict::kUnfinished) continue;
      test.error = WhyUnfinished(leftover.reason, record);
    }
  }

  void Add(const TaskId& writer, const Stretch& stretch) {
    std::vector<Stretch>& text = Of(writer).text;
    if (text.empty() || text.back().stream != stretch.stream || text.back().end != stretch.begin) {
      text.push_back(stretch);
    }
    text.back().end = stretch.end;
  }

  // Those that are in no step yet are added if the run `is_going`. Once it has ended, they were never wanted.
  void AddNames(const std::map<TaskId, std::string>& names, bool is_going) {
    std::unordered_map<std::string_view, std::size_t> counts;
    for (const auto& [task, name] : names) ++counts[name];
    for (const auto& [task, name] : names) {
      const bool is_known = by_task_.contains(task);
      if (task.depth() != 1 || (!is_known && !is_going)) continue;
      TestCase& test = Of(task);
      test.name = name;
      test.shares_name = counts[name] > 1;
      test.is_pending = !is_known;
    }
  }

  std::deque<TestCase> Take() && { return std::move(cases_); }

 private:
  std::deque<TestCase> cases_;
  std::map<TaskId, TestCase*> by_task_;
};

// The last line that is not empty, of what the test wrote to `stream`. Of a very long one, its end.
Result<std::string> LastLineOf(const TestCase& test, abi::Stream stream, FileCursor& cursor) {
  std::string tail;
  for (const Stretch& stretch : test.text | std::views::reverse) {
    if (stretch.stream != stream) continue;
    const std::uint64_t size = std::min(stretch.end - stretch.begin, Step::kMostFailureBytes - tail.size());
    std::string part;
    while (part.size() < size)
      part += AsText(TRY(cursor.ReadUpTo(stretch.end - size + part.size(), size - part.size())));
    tail.insert(0, part);
  }
  tail.erase(tail.find_last_not_of("\r\n") + 1);
  return tail.substr(tail.rfind('\n') + 1);
}

// Adds what each said of its failure, which a list's tests have in their reasons already.
Result<> ExplainFailures(std::deque<TestCase>& cases, const RunRecord& record, BlobSource& blobs) {
  FileCursor out(blobs, record.stdout_text);
  FileCursor err(blobs, record.stderr_text);
  for (TestCase& test : cases) {
    if (!test.failure) continue;
    SimulatorErrorFinder finder;
    for (auto [stream, offset, end] : test.text) {
      while (offset < end && !finder.is_decided()) {
        const ByteView piece = TRY((stream == abi::Stream::kStdout ? out : err).ReadUpTo(offset, end - offset));
        finder.Add(stream, AsText(piece));
        offset += piece.size();
      }
    }
    if (const std::string error = std::move(finder).Finish(); !error.empty()) {
      test.failure = WithSimulatorError(*std::move(test.failure), error);
    } else if (HasJustSaidWhy(*test.failure)) {
      std::string words = TRY(LastLineOf(test, abi::Stream::kStderr, err));
      if (words.empty() && !test.name.empty()) words = TRY(LastLineOf(test, abi::Stream::kStdout, out));
      test.failure = WithLastWords(*std::move(test.failure), words);
    }
  }
  return {};
}

TestCase CaseOfRoot(const RunRecord& record) {
  if (!IsAnswer(record.status)) {
    return {.task = TaskId::Root(), .error = fmt::format("the run was {}: {}", ToString(record.status), record.reason)};
  }
  return {.task = TaskId::Root(), .failure = record.conflict ? DescribeCause(record) : record.cause.reason};
}

// A waiver is unneeded once all the tests that it covers have ended, and none with its error.
void MarkUnneededWaivers(TestCases& cases) {
  using Key = std::tuple<std::string_view, std::string_view, std::string_view>;
  const auto key_of = [](const Waiver& waiver) { return Key(waiver.test, waiver.error, waiver.reason); };
  std::set<Key> needed;
  // A section's tests are together, so its waivers are looked up once for all of them.
  const auto for_each_test = [&](bool is_green, const auto& visit) {
    const std::vector<Waiver>* of_section = nullptr;
    std::vector<const Waiver*> not_needed;
    for (TestCase& test : cases) {
      if (!test.waivers || (test.is_green() && !test.is_pending) != is_green) continue;
      if (std::exchange(of_section, test.waivers.get()) != test.waivers.get()) {
        not_needed.clear();
        for (const Waiver& waiver : *test.waivers) {
          if (!needed.contains(key_of(waiver))) not_needed.push_back(&waiver);
        }
      }
      visit(test, not_needed);
    }
  };
  for_each_test(/*is_green=*/false, [&](const TestCase& test, std::vector<const Waiver*>& not_needed) {
    std::vector<std::pair<std::uint32_t, std::string>> used;
    for (const Finding& finding : test.findings) {
      if (finding.waiver) used.emplace_back(*finding.waiver, finding.Sentence());
    }
    std::erase_if(not_needed, [&](const Waiver* waiver) {
      const auto has_error = [&](const auto& one) {
        return one.first == waiver - test.waivers->data() || FindWaiver({waiver, 1}, test.name, one.second);
      };
      const bool is_needed =
          test.error || test.is_pending ? waiver->Covers(test.name) : std::ranges::any_of(used, has_error);
      if (is_needed) needed.insert(key_of(*waiver));
      return is_needed;
    });
  });
  for_each_test(/*is_green=*/true, [&](TestCase& test, const std::vector<const Waiver*>& not_needed) {
    const auto covers = [&](const Waiver* waiver) { return waiver->Covers(test.name); };
    const auto last = std::find_if(not_needed.rbegin(), not_needed.rend(), covers);
    if (last != not_needed.rend()) test.unneeded_waiver = (*last)->reason;
  });
}

// Two sections may have one name, if their tests' numbers differ. Only one of them can have seeds that are drawn.
void MarkPeers(const TestList& list, TestCases& cases) {
  using enum TestCase::Peers;
  std::unordered_map<std::string_view, std::set<std::uint32_t>> listed_setups;
  for (std::size_t i = 0; i < cases.size(); ++i) {
    if (!cases[i].is_numbered || !cases[i].name.ends_with(fmt::format("-{}", list.tests[i].seed))) continue;
    cases[i].peers = kListed;
    listed_setups[cases[i].section()].insert(list.tests[i].setup);
  }
  for (TestCase& test : cases) {
    if (test.peers == kListed && listed_setups.at(test.section()).size() > 1) test.peers = kNone;
  }
}

Result<TestCases> CasesOfList(const Manifest& manifest, BlobSource& blobs) {
  using enum TestOutcome::Verdict;
  const RunRecord& record = manifest.record;
  TestList list = TRY(ReadTestList(manifest.spec.job, blobs));
  std::vector<std::shared_ptr<const std::vector<Waiver>>> waivers;
  const auto of_list = list.waivers.empty() ? nullptr : std::make_shared<std::vector<Waiver>>(std::move(list.waivers));
  for (TestSetup& setup : list.setups) {
    waivers.push_back(setup.waivers.empty() ? of_list
                                            : std::make_shared<std::vector<Waiver>>(std::move(setup.waivers)));
  }
  std::set<std::uint32_t> repeated_setups;
  TestCases cases;
  for (TestOutcome& outcome : TRY(ReadTestOutcomes(record, list, blobs))) {
    ListedTest& listed = list.tests[cases.size()];
    TestCase& test = cases.emplace_back(TaskId::Root().Child(cases.size()));
    test.name = std::move(listed.name);
    if (!outcome.is_repeat) test.seed = listed.seed;
    test.is_repeat = outcome.is_repeat && !repeated_setups.insert(listed.setup).second;
    test.waivers = waivers[listed.setup];
    test.is_numbered =
        list.setups[listed.setup].has_several_seeds || test.name.ends_with(fmt::format("-{}", listed.seed));
    test.is_command = list.setups[listed.setup].command.has_value();
    test.timed_out = outcome.verdict == kTimeout;
    test.is_pending = outcome.verdict == kUnfinished && !IsFinished(record.status) && outcome.reason.empty();
    if (outcome.verdict != kUnfinished) test.cpu_time = outcome.cpu_time;
    if (outcome.verdict == kUnfinished && !test.is_pending) test.error = WhyUnfinished(outcome.reason, record);
    if (outcome.verdict == kFailed || test.timed_out)
      test.SetFailure(std::move(outcome.reason), std::move(outcome.findings));
  }
  MarkPeers(list, cases);
  MarkUnneededWaivers(cases);
  return cases;
}

Result<TestCases> CasesOfForks(const RunRecord& record, BlobSource& blobs) {
  Cases found;
  TRY(VisitSteps(record, blobs, [&](const Step& step) {
    if (IsBelowRoot(step.task) && step.task.depth() == 1) found.Of(step.task).failure = step.WhyNotPassed();
  }));
  if (record.conflict && IsBelowRoot(record.conflict->task)) {
    found.Of(record.conflict->task).failure = DescribeCause(record);
  }
  for (const Leftover& leftover : TRY(ReadLeftovers(record, blobs))) found.Add(leftover, record);

  SequenceReader<TextSpan> spans(blobs, record.text_spans, "index of text");
  TextPosition position;
  while (const std::optional<TextSpan> span = TRY(spans.Next())) {
    const Stretch stretch{span->stream, position[span->stream], position[span->stream] += span->size};
    if (IsBelowRoot(span->task)) found.Add(span->task, stretch);
  }

  found.AddNames(TRY(ReadTaskNames(record, blobs)), !IsFinished(record.status));
  std::deque<TestCase> cases = std::move(found).Take();
  for (TestCase& test : cases) {
    if (!test.failure || !test.error || !test.error->starts_with(kChildNotKept)) continue;
    *test.error += "; it had failed: " + *std::exchange(test.failure, std::nullopt);
  }
  TRY(ExplainFailures(cases, record, blobs));
  return cases;
}

}  // namespace

std::string_view ToString(TestVerdict verdict) {
  constexpr std::array kWords = {"passed", "failed", "timeout", "running", "waiting", "unfinished", "waived"};
  return kWords.at(std::to_underlying(verdict));
}

void TestCase::SetFailure(std::optional<std::string> why, Findings found) {
  failure = std::move(why);
  waived.reset();
  findings = std::move(found);
  if (!failure) findings.clear();
  if (!failure || !waivers) return;
  if (findings.empty()) findings = JudgementOf(FindingOfReason(*failure), *waivers, name).findings;
  if (const auto place = findings.front().waiver; AreAllWaived(findings) && place < waivers->size()) {
    waived = {*std::exchange(failure, std::nullopt), (*waivers)[place.value_or(0)].reason};
  }
}

Findings FindingsOf(const TestCase& test) {
  if (!test.findings.empty() || (!test.failure && !test.waived)) return test.findings;
  return {FindingOfReason(test.reason().substr(0, Step::kMostFailureBytes))};
}

std::string TestCase::identity() const {
  return peers == Peers::kNone ? name : fmt::format("{}{}", section(), peers == Peers::kListed ? "/listed" : "");
}

TestVerdict TestCase::verdict() const {
  if (waived) return TestVerdict::kWaived;
  if (failure) return timed_out ? TestVerdict::kTimeout : TestVerdict::kFailed;
  if (is_pending) return running_for ? TestVerdict::kRunning : TestVerdict::kWaiting;
  return error ? TestVerdict::kUnfinished : TestVerdict::kPassed;
}

std::string_view TestCase::section() const {
  return std::string_view(name).substr(0, is_numbered ? name.rfind('-') + 1 : name.size());
}

std::string TestCase::label() const { return name.empty() ? NameChildren(task, count) : name; }

std::string TestCase::task_word() const {
  return IsPlainWord(name) && !shares_name && !TaskId::Parse(name) ? name : task.ToString();
}

bool IsPlainWord(std::string_view text) {
  const auto is_plain = [](char c) {
    return std::isalnum(static_cast<unsigned char>(c)) != 0 || std::string_view("._-+/:@").contains(c);
  };
  return !text.empty() && text[0] != '-' && std::ranges::all_of(text, is_plain);
}

Result<TaskId> FindTask(const Manifest& manifest, BlobSource& blobs, const std::string& word) {
  if (const std::optional<TaskId> task = TaskId::Parse(word)) return *task;
  if (manifest.spec.job.tests) {
    const std::vector<ListedTest> tests = TRY(ReadTestList(manifest.spec.job, blobs)).tests;
    const auto test = std::ranges::find(tests, word, &ListedTest::name);
    if (test != tests.end()) return TaskId::Root().Child(test - tests.begin());
  }
  std::vector<TaskId> found;
  for (const auto& [task, name] : TRY(ReadTaskNames(manifest.record, blobs))) {
    if (name == word) found.push_back(task);
  }
  if (found.size() == 1) return found.front();
  if (found.size() > 1) {
    return Fail(ErrorKind::kBadInput, "{} tasks are named {}; give an id, such as {} or {}", found.size(), Quoted(word),
                found[0].ToString(), found[1].ToString());
  }
  return Fail(ErrorKind::kBadInput, "{} is not a task's name, such as 0.17, nor one that `tine tests {}` lists",
              Quoted(word), ToString(manifest.id));
}

Result<TestCases> ListTestCases(const Manifest& manifest, BlobSource& blobs) {
  const RunRecord& record = manifest.record;
  TestCases cases = TRY(manifest.spec.job.tests ? CasesOfList(manifest, blobs) : CasesOfForks(record, blobs));
  if (!IsFinished(record.status)) return cases;
  if (record.leftovers.size > 0) {
    std::set<TaskId> joined;
    TRY(VisitSteps(record, blobs, [&](const Step& step) {
      if (step.task.depth() == 1) joined.insert(step.task.Name());
    }));
    for (TestCase& test : cases) test.is_left_over = !joined.contains(test.task);
  }
  // An aborted run must show an error even beside failures, since more tests might have come.
  const auto tells = [&](const TestCase& test) { return test.error || (IsAnswer(record.status) && test.failure); };
  if (record.status != RunStatus::kOk && std::ranges::none_of(cases, tells)) cases.push_back(CaseOfRoot(record));
  return cases;
}

std::string NameChildren(const TaskId& first, std::uint32_t count) {
  if (count == 1) return first.ToString();
  return fmt::format("{} to {}", first.ToString(), first.Parent().Child(first.number() + count - 1).ToString());
}

}  // namespace tine
