#include "tools/why/inquiry.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/quoted.h"
#include "tools/report/diagnosis_text.h"
#include "tools/report/live_tests.h"
#include "tools/report/morning.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_groups.h"
#include "tools/why/changes.h"
#include "tools/why/first_signals.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Kind = Diagnosis::Kind;

constexpr std::size_t kTrialsAtOnce = 4;
constexpr unsigned kMostRounds = 8;  // A year of nights takes six, unless many of them are unclear.
constexpr std::size_t kMostChanges = 100;

// The job's runs, oldest first, up to that one. A run of some of a job's tests has the whole runs too.
Result<std::vector<RunSummary>> ListHistory(RunService& service, const RunSummary& last) {
  std::vector<RunSummary> runs =
      RunFilter{.user = last.user}.Apply(TRY(service.ListSome({.user = last.user, .name = last.name})).runs);
  std::erase_if(runs, [&](const RunSummary& run) {
    return run.name != last.name || (run.choice != last.choice && !run.choice.empty()) ||
           run.submit_time >= last.submit_time;
  });
  runs.push_back(last);
  return runs;
}

// A run that is judged against another job's, as a change is against the night, goes on from that one.
Result<std::vector<RunSummary>> ListHistoryOrBaselines(RunService& service, const RunSummary& last) {
  const Result<Manifest> baseline = last.baseline ? service.Describe(*last.baseline) : NoSuchRun("");
  if (!baseline && baseline.error().kind != ErrorKind::kNotFound) return std::unexpected(baseline.error());
  if (!baseline || baseline->Summary().job_key() == last.job_key()) return ListHistory(service, last);
  std::vector<RunSummary> runs = TRY(ListHistory(service, baseline->Summary()));
  runs.push_back(last);
  return runs;
}

// The failed test, with one of its parts from each of the job's runs in turn.
struct Series {
  Variant At(const RunSummary& run) const {
    Variant variant = base;
    variant.*part = run.id;
    return variant;
  }

  Variant base;
  std::optional<RunId> Variant::* part;
  Bisection search;
};

// The latest earlier run that did not have the error, although it finished the test's section if it had that.
struct GoodRun {
  std::size_t place = 0;
  std::optional<TestCase> passed;  // The test, or another seed of it. Nothing, if the test is new.
};

class Inquiry {
 public:
  Inquiry(RunService& service, std::vector<RunSummary> history, const TestCase& failure, const Trials::Options& options)
      : service_(service),
        history_(std::move(history)),
        trials_(service, history_.back().id, failure, options),
        own_{history_.back().id, failure.task},
        explanation_{failure, {failure.task, failure.label(), FirstErrorOf(failure)}} {}

  Result<Explanation> Make() && {
    NoteReaders(history_.size() - 1);
    const Diagnosis without_cause = explanation_.diagnosis;
    TRY(FindCause());
    TRY(CheckIsSteady(without_cause));
    explanation_.trials.assign(trials_.all().begin(), trials_.all().end());
    return std::move(explanation_);
  }

 private:
  const TestCase& failure() const { return explanation_.test; }
  // For each run that the diagnosis tells anything of.
  void NoteReaders(std::size_t place) {
    std::vector<Diagnosis::Readers>& all = explanation_.diagnosis.readers;
    Diagnosis::Readers readers{history_[place].id, history_[place].user, history_[place].groups};
    if (std::ranges::count(all, readers) == 0) all.push_back(std::move(readers));
  }
  std::string Name(std::size_t place) {
    NoteReaders(place);
    return NameRun(history_[place]);
  }
  Series SeriesOf(std::optional<RunId> Variant::* part, const Variant& base) const {
    return {base, part, Bisection(history_.size())};
  }

  Result<> Conclude(Kind kind, const std::string& summary) {
    explanation_.diagnosis.kind = kind;
    explanation_.diagnosis.summary = summary;
    return {};
  }

  std::optional<GoodRun> FindGoodRun() {
    for (std::size_t place = history_.size() - 1; place-- > 0;) {
      if (!IsFinished(history_[place].status)) continue;
      const auto saved = SavedJob::Read(service_, history_[place].id);
      if (!saved) continue;
      const std::vector<const TestCase*> tests = (*saved)->CounterpartsOf(failure());
      if (tests.empty() && IsAnswer(history_[place].status)) return GoodRun{place};
      const auto passed =
          std::ranges::find_if(tests, [&](const TestCase* test) { return CountsAsPassed(*test, failure()); });
      const auto likeness_of = [&](const TestCase* test) { return CompareErrors(*test, failure()).likeness; };
      if (std::ranges::count(tests, Likeness::kSame, likeness_of) > 0) had_it_.insert(place);
      if (passed != tests.end() && std::ranges::count(tests, Likeness::kNone, likeness_of) == std::ssize(tests))
        return GoodRun{place, **passed};
    }
    return std::nullopt;
  }

  // An old program or old inputs may hang.
  void LimitTrials(const std::optional<GoodRun>& good) {
    std::chrono::nanoseconds longest = failure().cpu_time.value_or(history_.back().gist.wall_time);
    if (good) longest = std::max(longest, history_[good->place].gist.wall_time);
    trials_.set_timeout(std::chrono::ceil<std::chrono::milliseconds>(5min + 10 * longest));
  }

  Result<> Try(Series& series, std::span<const std::size_t> places, std::vector<Variant> beside = {}) {
    for (const std::size_t place : places) beside.push_back(series.At(history_[place]));
    const std::vector<const Trial*> trials = TRY(trials_.Run(beside));
    for (std::size_t i = trials.size() - places.size(); const std::size_t place : places)
      series.search.Note(place, trials[i++]->verdict);
    return {};
  }

  // Whether it has found one that passes.
  Result<bool> Search(Series& series) {
    for (unsigned round = 0; round < kMostRounds; ++round) {
      const std::vector<std::size_t> places = series.search.Next(kTrialsAtOnce);
      if (places.empty()) break;
      TRY(Try(series, places));
    }
    // The bug may have gone and come again.
    for (unsigned round = 0; round < kMostRounds; ++round) {
      std::vector<std::size_t> places = UnknownAfterFirstBad(series);
      if (places.empty()) break;
      places.resize(std::min(places.size(), kTrialsAtOnce));
      const std::optional<std::size_t> good = series.search.last_good();
      TRY(Try(series, places));
      if (series.search.last_good() != good) return Search(series);
    }
    return series.search.last_good().has_value();
  }

  // Those that have not been tried, and did not have the error themselves. The latest come first.
  std::vector<std::size_t> UnknownAfterFirstBad(const Series& series) const {
    std::vector<std::size_t> places = series.search.UntriedAfterFirstBad();
    std::erase_if(places, [&](std::size_t place) { return had_it_.contains(place); });
    return places;
  }

  void NoteUnknownAfterFirstBad(const Series& series) {
    if (const std::size_t count = UnknownAfterFirstBad(series).size(); count > 0) {
      explanation_.diagnosis.notes.push_back(
          fmt::format("{} after that were not tried, so it may have gone and come again", Counted(count, "run")));
    }
  }

  // An error's numbers may come from the clock, as a time stamp's do. But so may the failure itself, and then a trial
  // can pass or fail by luck.
  Result<> CheckIsSteady(const Diagnosis& without_cause) {
    constexpr std::size_t kRepeats = 12;
    if (!explanation_.diagnosis.is_known() || IsRepeatedBy(*TRY(trials_.Run(own_)))) return {};
    if (TRY(trials_.FindUnsteady(kRepeats)) == nullptr) {
      explanation_.diagnosis.notes.emplace_back(
          "its error has other numbers each time, but each trial had the same verdict when it was repeated");
      return {};
    }
    explanation_.diagnosis = without_cause;
    explanation_.passing.reset();
    return Conclude(Kind::kUnknown,
                    "It depends on the clock or the host, so no comparison can show a cause. A trial that was repeated "
                    "had another verdict.");
  }

  // A task's id, which an error may have, is its place in the list.
  bool IsRepeatedBy(const Trial& control) const {
    if (!control.fails()) return false;
    const std::string error = FirstErrorOf(failure());
    return failure().timed_out || control.error == error ||
           control.error == boost::replace_all_copy(error, failure().task.ToString(), control.test->task.ToString());
  }

  Result<> FindCause() {
    if (history_.size() == 1)
      return Conclude(Kind::kUnknown,
                      "No earlier run of this job is saved that you may read, so there is nothing to compare it with.");
    const std::optional<GoodRun> good = FindGoodRun();
    LimitTrials(good);
    Series programs = SeriesOf(&Variant::program_of, own_);
    // Most often the bug came with the run after the last good one, and then one round decides.
    TRY(Try(programs, good ? std::vector{good->place, good->place + 1} : programs.search.Next(kTrialsAtOnce), {own_}));
    const Trial& control = *TRY(trials_.Run(own_));
    if (!control.test) return Fail(ErrorKind::kAbort, "the test could not be run again: {}", control.error);
    if (!control.fails()) {
      return Conclude(Kind::kUnknown,
                      fmt::format("It depends on the clock or the host, so no comparison can show a cause. Run again "
                                  "just as it was, it {}.",
                                  DescribeVerdict(control)));
    }
    if (good && !programs.search.last_good()) return ExplainWhyOldProgramFails(*good, programs);
    if (TRY(Search(programs))) return Conclude(Kind::kProgram, TRY(NameFirstBad(programs)));
    return Conclude(Kind::kUnknown, "In each saved run of this job, the test had this error or did not pass. " +
                                        TRY(NameOldest(programs)));
  }

  Result<> ExplainWhyOldProgramFails(const GoodRun& good, Series& programs) {
    const RunSummary& run = history_[good.place];
    const Trial& old_program = *TRY(trials_.Run(programs.At(run)));
    const std::string fails_too = fmt::format("it {} with the {} of {}, the job's last good run.",
                                              DescribeVerdict(old_program), TRY(NounOf(programs)), Name(good.place));
    std::string news = good.passed ? "" : "A new test";
    if (good.passed) {
      Series inputs = SeriesOf(&Variant::inputs_of, own_);
      Series with_old_inputs = SeriesOf(&Variant::program_of, inputs.At(run));
      const Variant as_it_was = {run.id, good.passed->task};
      const std::vector<const Trial*> trials =
          TRY(trials_.Run(std::vector{inputs.At(run), with_old_inputs.At(run), as_it_was}));
      const Trial &old_inputs = *trials[0], &all_old = *trials[1], &with_old_seed = *trials[2];
      inputs.search.Note(good.place, old_inputs.verdict);
      with_old_inputs.search.Note(good.place, all_old.verdict);
      if (old_inputs.passes()) {
        if (!old_program.fails() || !TRY(Search(programs))) return BlameSeries(Kind::kInputs, inputs);
        news = "New inputs";
      } else if (old_inputs.fails() && all_old.passes()) {
        explanation_.diagnosis.notes.push_back(
            fmt::format("that is with the inputs of run {}; with this run's, {}", ToString(run.id), fails_too));
        return BlameSeries(Kind::kProgram, with_old_inputs);
      } else if (all_old.fails() && with_old_seed.passes()) {
        news = "A new seed";
      } else if (with_old_seed.fails()) {
        return Conclude(Kind::kUnknown, fmt::format("It depends on the clock or the host: the test that passed in {} "
                                                    "fails in the same way when it is run again.",
                                                    Name(good.place)));
      }
    }
    const bool has_passed = TRY(Search(programs));
    if (old_program.fails() && !news.empty()) {
      return Conclude(Kind::kOldBug, fmt::format("{} found an old bug: {} {}", news, fails_too,
                                                 TRY(has_passed ? NameFirstBad(programs) : NameOldest(programs))));
    }
    if (has_passed) return Conclude(Kind::kProgram, TRY(NameFirstBad(programs)));
    return Conclude(Kind::kUnknown, "No cause was shown: " + fails_too);
  }

  Result<> BlameSeries(Kind kind, Series& series) {
    TRY(Search(series));
    return Conclude(kind, TRY(NameFirstBad(series)));
  }

  Result<std::string> NounOf(const Series& series) {
    if (series.part == &Variant::inputs_of) return "inputs";
    return TRY(trials_.JobOf(own_)).is_command() ? "images" : "program";
  }

  // Of a series in which none passes.
  Result<std::string> NameOldest(const Series& series) {
    const std::size_t place = series.search.first_bad();
    NoteUnknownAfterFirstBad(series);
    return fmt::format("It passes with no earlier {} that could be tried, back to {}.", TRY(NounOf(series)),
                       Name(place));
  }

  // Of a series in which one passes. It also compares that with the first that fails.
  Result<std::string> NameFirstBad(const Series& series) {
    const std::size_t good = *series.search.last_good(), bad = series.search.first_bad();
    Diagnosis& diagnosis = explanation_.diagnosis;
    diagnosis.last_good = history_[good].id;
    for (std::size_t place = good + 1; place <= bad; ++place) {
      diagnosis.suspects.push_back(history_[place].id);
      NoteReaders(place);
    }
    if (bad == good + 1) diagnosis.labels = history_[bad].labels;
    explanation_.passing = series.At(history_[good]);
    const Trial& passing = *TRY(trials_.Run(*explanation_.passing));
    const Trial& failing = *TRY(trials_.Run(series.At(history_[bad])));
    if (failing.likeness != Likeness::kSame)
      diagnosis.notes.push_back(fmt::format("for run {} it {}", ToString(history_[bad].id), DescribeVerdict(failing)));
    NoteUnknownAfterFirstBad(series);
    AddChanges(passing, failing);
    if (!TRY(trials_.JobOf(own_)).is_command()) AddFirstSignals(service_, passing, failing, diagnosis);
    const std::string noun = TRY(NounOf(series));
    if (bad == good + 1)
      return fmt::format("It came with the {0} of {1}, and passes with the {0} of {2}.", noun, Name(bad), Name(good));
    return fmt::format(
        "It passes with the {0} of {1}, and fails with the {0} of {2}. It may have come with any run after the first "
        "up to the second, since {3} between them had another error, or could not be tried.",
        noun, Name(good), Name(bad), Counted(bad - good - 1, "run"));
  }

  void AddChanges(const Trial& passing, const Trial& failing) {
    Diagnosis& diagnosis = explanation_.diagnosis;
    Result<std::vector<std::string>> changes = ListChanges(service_, passing, failing);
    if (!changes) return diagnosis.notes.push_back("their files could not be compared: " + changes.error().message);
    diagnosis.change_count = changes->size();
    changes->resize(std::min(changes->size(), kMostChanges));
    diagnosis.changes = *std::move(changes);
  }

  RunService& service_;
  const std::vector<RunSummary> history_;
  Trials trials_;
  const Variant own_;
  Explanation explanation_;
  std::set<std::size_t> had_it_;  // The runs since the last good one in which the test's section had the error.
};

// The record of a list that is running has only the tests that have been joined.
Result<TestCase> AsItIsNow(RunService& service, const SavedJob& saved, TestCase test) {
  if (!test.is_pending || !saved.list) return test;
  const LiveRun live = TRY(ReadLiveRun(service, saved.manifest.id));
  test = TRY(ReadCurrentTests(service, live)).tests.at(test.task.number());
  if (test.waived) test.failure = std::exchange(test.waived, std::nullopt)->failure;
  return test;
}

}  // namespace

Result<Explanation> Explain(RunService& service, RunId run, const std::string& test, const Trials::Options& options) {
  const std::shared_ptr<const SavedJob> saved = TRY(SavedJob::Read(service, run));
  const TestCase failure = TRY(AsItIsNow(service, *saved, TRY(saved->Find(test))));
  if (!failure.failure) {
    return Fail(ErrorKind::kBadInput, "the test {} of run {} has not failed: its verdict is {}",
                Quoted(failure.label()), ToString(run), ToString(failure.verdict()));
  }
  // The question is about the error that the reports show, which may be a new one behind an old one.
  RunTests asked = {saved->manifest.Summary(), {failure}};
  if (failure.findings.size() > 1) TRY(MarkNewFailures(service, {&asked, 1}));
  return Inquiry(service, TRY(ListHistoryOrBaselines(service, asked.run)), asked.tests.front(), options).Make();
}

}  // namespace tine
