#include "tools/why/trials.h"

#include <re2/re2.h>

#include "base/process.h"
#include "base/scratch_folder.h"
#include "base/small_file.h"
#include "tools/report/test_groups.h"
#include "tools/why/moved_error.h"

namespace tine {

using namespace std::chrono_literals;

bool CountsAsPassed(const TestCase& test, const TestCase& failure) {
  if (failure.new_error.empty() || (!test.failure && !test.waived)) return test.verdict() == TestVerdict::kPassed;
  std::set<std::string> older;
  for (const Finding& finding : failure.findings) older.insert(SignatureOf(finding.Sentence()));
  older.erase(SignatureOf(failure.new_error));
  return std::ranges::all_of(FindingsOf(test),
                             [&](const Finding& finding) { return older.contains(SignatureOf(finding.Sentence())); });
}

std::string DescribeVerdict(const Trial& trial) {
  if (trial.passes()) return trial.test && trial.test->failure ? "has only its older errors" : "passes";
  if (trial.likeness == Likeness::kAtOtherLine) {
    return fmt::format("fails with the same words at another line{} ({})",
                       trial.fails() ? "" : ", which may be another error", trial.error);
  }
  if (trial.fails()) return "fails in the same way";
  return fmt::format("{} ({})", trial.test ? "has another error" : "cannot be run", trial.error);
}

ErrorPair CompareErrors(const TestCase& one, const TestCase& other) {
  if (!one.failure || !other.failure || one.timed_out != other.timed_out) return {};
  // The error that is asked about may be behind another, or before it.
  const Findings wanted = FindingsOf(other);
  const std::string error = other.new_error.empty() ? wanted.front().Sentence() : other.new_error;
  std::vector<std::pair<std::string, std::string>> pairs;
  for (const Finding& finding : FindingsOf(one)) pairs.emplace_back(finding.Sentence(), error);
  if (one.findings.empty() || other.findings.empty()) pairs.emplace_back(FirstErrorOf(one), FirstErrorOf(other));
  ErrorPair found;
  for (const auto& [ones, others] : pairs) {
    Signatures signatures;
    signatures.Add(ones);
    signatures.Add(others);
    const auto without_lines = [&](const std::string& sentence) {
      static const RE2 kLine(R"((\.\w+[:(])\d+)", RE2::Latin1);
      std::string signature = signatures.Of(sentence);
      RE2::GlobalReplace(&signature, kLine, R"(\1)");
      return signature;
    };
    if (signatures.Of(ones) == signatures.Of(others)) return {Likeness::kSame, {ones, others}};
    if (without_lines(ones) == without_lines(others)) found = {Likeness::kAtOtherLine, {ones, others}};
  }
  return found;
}

Trials::~Trials() {
  for (const Trial& trial : trials_) {
    if (trial.run) std::ignore = service_.Remove(*trial.run);  // One that stays is in `tine ls`, for `tine rm`.
  }
}

Result<std::shared_ptr<const SavedJob>> Trials::Saved(RunId run) {
  if (!saved_.contains(run)) saved_[run] = TRY(SavedJob::Read(service_, run));
  return saved_.at(run);
}

Result<RerunJob> Trials::JobOf(const Variant& variant) {
  const std::shared_ptr<const SavedJob> saved = TRY(Saved(variant.run));
  RerunJob rerun = RerunJob::Of(saved, TRY(saved->Find(variant.task.ToString())));
  if (variant.inputs_of) TRY(rerun.TakeInputsOf(TRY(Saved(*variant.inputs_of))));
  if (variant.program_of) TRY(rerun.TakeProgramOf(TRY(Saved(*variant.program_of))));
  return rerun;
}

Result<std::vector<const Trial*>> Trials::Run(std::span<const Variant> variants) {
  const std::size_t earlier_count = trials_.size();
  std::vector<const Trial*> results;
  std::vector<Trial*> fresh;
  for (const Variant& variant : variants) {
    const Result<RerunJob> rerun = JobOf(variant);
    if (!rerun) {
      results.push_back(&trials_.emplace_back(Trial{.variant = variant, .error = rerun.error().message}));
      continue;
    }
    Trial*& trial = by_digest_[rerun->Digest()];
    if (trial == nullptr) trial = fresh.emplace_back(&trials_.emplace_back(variant));
    results.push_back(trial);
  }
  TRY(RunTogether(fresh));
  for (std::size_t i = earlier_count; i < trials_.size(); ++i) options_.on_trial(trials_[i]);
  return results;
}

Result<const Trial*> Trials::FindUnsteady(std::size_t count) {
  constexpr std::size_t kAtOnce = 4;
  std::vector<const Trial*> decided;
  for (const Trial& trial : trials_) {
    if (trial.passes() || trial.fails()) decided.push_back(&trial);
  }
  for (std::size_t done = 0; !decided.empty() && done < std::max(count, decided.size()); done += kAtOnce) {
    std::vector<Trial*> again;
    again.reserve(kAtOnce);
    for (std::size_t i = done; i < done + kAtOnce; ++i) {
      again.push_back(&trials_.emplace_back(decided[i % decided.size()]->variant));
    }
    TRY(RunTogether(again));
    for (const Trial* trial : again) options_.on_trial(*trial);
    for (std::size_t i = 0; i < kAtOnce; ++i) {
      if (again[i]->verdict != decided[(done + i) % decided.size()]->verdict) return again[i];
    }
  }
  return nullptr;
}

Result<> Trials::RunTogether(std::span<Trial* const> trials) {
  std::error_code no_folder;  // ScratchFolder will then say so.
  const ScratchFolder folder = TRY(ScratchFolder::In(std::filesystem::temp_directory_path(no_folder)));
  const auto log_of = [&](std::size_t i) { return folder.path() / std::to_string(i); };
  std::vector<Result<Process>> processes;
  for (const Trial* trial : trials) {
    processes.push_back(Process::Start({.arguments = CommandFor(trial->variant),
                                        .log = log_of(processes.size()),
                                        .own_session = true,
                                        .die_with_thread = true}));
  }
  {
    const std::stop_callback interrupt(options_.stop, [&] {
      for (const Result<Process>& process : processes) {
        if (process) process->Signal(SIGINT);
      }
    });
    for (const Result<Process>& process : processes) {
      while (process && !process->AwaitEnd(1h)) continue;
    }
  }
  for (std::size_t i = 0; i < trials.size(); ++i) {
    const Result<std::string> said = processes[i] ? ReadSmallFile(log_of(i)) : std::unexpected(processes[i].error());
    const Result<> judged = said ? Judge(*trials[i], *said) : std::unexpected(said.error());
    if (!judged) trials[i]->error = judged.error().message;
  }
  return options_.stop.stop_requested() ? Fail(ErrorKind::kCancelled, "interrupted") : Result<>();
}

std::vector<std::string> Trials::CommandFor(const Variant& variant) {
  std::vector<std::string> words = options_.command;
  words.insert(words.end(), {ToString(variant.run), "--trial", "--json"});
  if (saved_.at(variant.run)->list) words.insert(words.end(), {"--task", variant.task.ToString()});
  if (variant.program_of) words.insert(words.end(), {"--program-of", ToString(*variant.program_of)});
  if (variant.inputs_of) words.insert(words.end(), {"--inputs-of", ToString(*variant.inputs_of)});
  // Old inputs bring their own keys, so this is decided for each trial.
  const Result<RerunJob> rerun = JobOf(variant);
  const bool has_limit = rerun && rerun->list() && (rerun->setup().timeout || rerun->setup().max_ticks);
  if (timeout_ && !has_limit) words.insert(words.end(), {"--timeout-ms", std::to_string(timeout_->count())});
  return words;
}

Result<> Trials::Judge(Trial& trial, const std::string& said) {
  static const RE2 kRun(R"((?m)^tine: run ([0-9a-f]+)$)", RE2::Latin1);
  static const RE2 kLastLine(R"((?:^|\n)(?:tine: )?(.+)\n?$)", RE2::Latin1);
  std::string text = "`tine rerun` was killed";
  if (!RE2::PartialMatch(said, kRun, &text)) {
    RE2::PartialMatch(said, kLastLine, &text);
    return Fail(ErrorKind::kAbort, "{}", text);
  }
  trial.run = ParseRunId(text);
  const std::shared_ptr<const SavedJob> ended = TRY(SavedJob::Read(service_, trial.run.value_or(RunId{})));
  const RunRecord& record = ended->manifest.record;
  if (!IsAnswer(record.status))
    return Fail(ErrorKind::kAbort, "its run was {}: {}", ToString(record.status), record.reason);
  const std::vector<const TestCase*> tests =
      ended->list ? std::vector{&ended->tests.front()} : ended->CounterpartsOf(failure_);
  if (tests.empty()) return Fail(ErrorKind::kAbort, "its run had no such task");
  const TestCase& test = *tests.front();
  if (test.error) return Fail(ErrorKind::kAbort, "{}", *test.error);
  trial.test = test;
  trial.error = FirstErrorOf(test);
  const auto has_failed_boot = [](const SavedJob& job) { return HasFailedBoot(job.manifest.Summary()); };
  // If the question is about a boot, it does not matter how the test then fared.
  if (!test.failure || (has_failed_boot(*saved_.at(trial.variant.run)) && !has_failed_boot(*ended))) {
    trial.verdict = TrialVerdict::kPasses;
    return {};
  }
  const auto [likeness, sentences] = CompareErrors(test, failure_);
  trial.likeness = likeness;
  if (likeness == Likeness::kSame ||
      (likeness == Likeness::kAtOtherLine &&
       HasOnlyMoved(service_, {*trial.run, test, sentences[0]}, {run_, failure_, sentences[1]}))) {
    trial.verdict = TrialVerdict::kFails;
  }
  if (failure_.new_error.empty()) return {};
  const auto is_asked = [&](const Finding& finding) { return finding.Sentence() == failure_.new_error; };
  if (std::ranges::any_of(test.findings, is_asked)) trial.error = failure_.new_error;
  if (trial.likeness == Likeness::kNone && CountsAsPassed(test, failure_)) trial.verdict = TrialVerdict::kPasses;
  return {};
}

}  // namespace tine
