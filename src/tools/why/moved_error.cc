#include "tools/why/moved_error.h"

#include <re2/re2.h>

#include <ranges>

#include "execute/judge/ending.h"
#include "tools/signals/first_error.h"
#include "tools/why/trial_files.h"

namespace tine {
namespace {

const LazyRE2 kPlace = {.pattern_ = R"(([\w.+-]+\.\w+)[:(](\d+))", .options_ = RE2::Latin1};

struct SourceLine {
  std::string words;            // Without its spaces.
  std::size_t like_before = 0;  // Earlier lines with the same.
  std::size_t like = 0;         // In the whole file.
  bool operator==(const SourceLine&) const = default;
};

// kNotFound unless its images have just one file of that name.
Result<SourceLine> SourceOf(RunService& service, const ErrorOfTest& error) {
  constexpr std::uint64_t kMostBytes = 64 << 20;
  const auto none = Fail(ErrorKind::kNotFound, "the run does not have the source");
  std::string name;
  std::size_t number = 0;
  const TrialFiles trial = TRY(TrialFiles::Of(service, error.run, error.test));
  if (!trial.rerun().is_command() || !RE2::PartialMatch(error.sentence, *kPlace, &name, &number)) return none;
  PackedFiles files = TRY(trial.FilesApartFrom(nullptr));
  std::erase_if(files, [&](const auto& file) { return !file.first.ends_with("/" + name); });
  if (files.size() != 1 || files.begin()->second.entry.size > kMostBytes) return none;
  const Bytes text = TRY(trial.Read(files.begin()->second));
  std::vector<std::string> lines;
  for (const auto line : std::views::split(AsText(text), '\n')) {
    std::erase_if(lines.emplace_back(line.begin(), line.end()), [](unsigned char c) { return std::isspace(c) != 0; });
  }
  if (number == 0 || number > lines.size()) return none;
  const std::string& words = lines[number - 1];
  return SourceLine{words, static_cast<std::size_t>(std::ranges::count(std::span(lines).first(number - 1), words)),
                    static_cast<std::size_t>(std::ranges::count(lines, words))};
}

// An error if it has no model.
Result<std::uint64_t> EvaluationOf(RunService& service, const ErrorOfTest& error) {
  const std::unique_ptr<SavedRun> saved = TRY(SavedRun::Open(service, error.run));
  const std::unique_ptr<PastRun> past = TRY(PastRun::Open(*saved));
  if (error.test.is_command || TRY(ReadDesign(past->context().program->elf())).models.empty())
    return Fail(ErrorKind::kNotFound, "the test has no model");
  const TaskId task = saved->TaskNamed(error.test.task);
  const std::unique_ptr<TaskTimeline> timeline = TRY(TaskTimeline::Open(*past, task));
  const When when = TRY(FindFirstError(*saved, task, *timeline)).when;
  return when.evaluation ? *when.evaluation : TRY(timeline->Find(when)).evaluation;
}

// As "overflow" is, and "Assertion failed in TOP.tb" is not.
bool HasOwnMessage(std::string sentence) {
  static const LazyRE2 kCommon = {
      .pattern_ = R"((?i)\S*\.\w\S*|\b(?:assert(?:ion)?|verilog|stop|uvm_\w+|exit|abort was called|for|after)\b)",
      .options_ = RE2::Latin1};
  RE2::GlobalReplace(&sentence, *kCommon, " ");
  return NamesCause("error: " + sentence);
}

}  // namespace

bool HasOnlyMoved(RunService& service, const ErrorOfTest& one, const ErrorOfTest& other) {
  if (const Result<SourceLine> ones = SourceOf(service, one)) {
    if (const Result<SourceLine> others = SourceOf(service, other)) return *ones == *others;
  }
  const Result<std::uint64_t> ones = EvaluationOf(service, one);
  if (!ones) return ones.error().kind == ErrorKind::kNotFound && HasOwnMessage(one.sentence);
  const Result<std::uint64_t> others = EvaluationOf(service, other);
  return others && *ones == *others;
}

}  // namespace tine
