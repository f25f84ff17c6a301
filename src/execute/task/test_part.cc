#include "execute/task/test_part.h"

#include <re2/re2.h>

#include <filesystem>

#include "base/glob.h"
#include "base/relative_name.h"
#include "execute/judge/compiled_pattern.h"
#include "execute/judge/line_search.h"
#include "execute/task/coverage_report.h"
#include "execute/task/plusargs.h"
#include "execute/task/task_fault.h"
#include "execute/task/variables.h"
#include "execute/task/verdict.h"

namespace tine {
namespace {

constexpr std::string_view kSeed = "{seed}";
// From these rules on, a test's own plusargs win, and its seed must reach it.
constexpr std::uint64_t kRulesOfOwnInputs = 15;

std::string WithSeed(std::string argument, std::uint32_t seed) {
  for (std::size_t at = argument.find(kSeed); at != std::string::npos; at = argument.find(kSeed, at)) {
    argument.replace(at, kSeed.size(), std::to_string(seed));
  }
  return argument;
}

// Nothing of a test is merged, so a conflict among its own tasks need go no further.
std::string DescribeConflict(const Conflict& conflict) {
  const std::string what = conflict.file.empty() ? "wrote " + conflict.symbol : "made " + conflict.file;
  const std::string reason =
      fmt::format("conflict: tasks {} and {} both {}", conflict.other.ToString(), conflict.task.ToString(), what);
  return conflict.explanation.empty() ? reason : reason + "\n" + conflict.explanation;
}

std::string DescribeKeptLog(const std::string& log) {
  return fmt::format("a test was given {} and did not empty it, so only the lines that it added can meet pass", log);
}

}  // namespace

Result<> TestPart::Find(BlobSource& source) {
  if (!context_.job.tests) return {};
  list_ = TRY(context_.test_list->Read(context_.job, source));
  const auto take = [&](const auto& listed) {
    setup_ = &list_->setups[listed.setup];
    seed_ = listed.seed;
  };
  if (task_.is_root()) {
    if (list_->boot) take(*list_->boot);
  } else if (const std::uint32_t number = task_.AncestorAt(1).number(); number < list_->tests.size()) {
    test_ = &list_->tests[number];
    take(*test_);
  }
  return {};
}

void TestPart::Become(const CommandStep& step) {
  setup_ = &step.setup;
  step_ = step.name;
  lines_before_ = step.lines_before;
}

Result<> TestPart::Start() {
  if (!is_test()) return {};
  TRY(files_.CopyInherited());
  for (const abi::Stream stream : {abi::Stream::kStdout, abi::Stream::kStderr}) {
    TRY(files_.AddText(TestText::ScratchFileOf(stream), {}));
    transcriber_.SetRoute(stream, RouteTo(stream));
  }
  return {};
}

abi::Test TestPart::Describe() const {
  using enum abi::Test::Role;
  if (setup_ == nullptr) return {.role = list_ == nullptr ? kNone : kList};
  const std::optional<SharedBoot> boot = test_ == nullptr ? list_->boot : std::nullopt;
  const bool is_seed_watched = list_->boot || rules_version() >= kRulesOfOwnInputs;
  return {.role = boot ? kBoot : kTest,
          .seed = seed_,
          .max_ticks = setup_->max_ticks.value_or(abi::kNoLimit),
          .max_time = setup_->max_time.value_or(abi::kNoLimit),
          .branch_time = boot ? boot->until_time.value_or(abi::kNoLimit) : abi::kNoLimit,
          .has_timeout = setup_->timeout ? 1U : 0U,
          .has_other_seeds = is_seed_watched && setup_->has_several_seeds ? 1U : 0U};
}

const TestSetup& TestPart::setup() const {
  static const TestSetup* const kNone = new TestSetup();  // Never destroyed: tasks may be running at exit.
  return setup_ != nullptr ? *setup_ : *kNone;
}

std::vector<const FileSet*> TestPart::FileSets() const {
  std::vector<const FileSet*> sets;
  for (const std::uint32_t place : setup().file_sets) sets.push_back(&list_->file_sets[place]);
  return sets;
}

std::vector<std::string> TestPart::WrittenArguments() const {
  if (!step_.empty()) return {};  // They are the bench's.
  std::vector<std::string> arguments = context_.job.arguments;
  const std::span listed(setup().arguments);
  if (setup_ != nullptr && rules_version() >= kRulesOfOwnInputs) {
    const std::size_t of_top = listed.size() - setup_->own_argument_count;
    return JoinArguments(arguments, listed.first(of_top), listed.subspan(of_top));
  }
  arguments.insert(arguments.end(), listed.begin(), listed.end());
  return arguments;
}

std::vector<std::string> TestPart::WrittenEnvironment() const {
  Variables variables = setup().environment;
  variables.insert(context_.job.environment.begin(), context_.job.environment.end());
  std::vector<std::string> texts;
  for (const auto& [name, value] : variables) texts.push_back(fmt::format("{}={}", name, value));
  return texts;
}

std::vector<std::string> TestPart::FillInSeed(std::vector<std::string> texts) const {
  if (setup_ == nullptr) return texts;
  for (std::string& text : texts) text = WithSeed(std::move(text), seed_);
  return texts;
}

std::vector<std::string> TestPart::SeededTexts() const {
  std::vector<std::string> texts = WrittenArguments();
  std::ranges::move(WrittenEnvironment(), std::back_inserter(texts));
  std::erase_if(texts, [](const std::string& text) { return !text.contains(kSeed); });
  texts = FillInSeed(std::move(texts));
  texts.insert(texts.end(), setup().seeded_files.begin(), setup().seeded_files.end());
  return texts;
}

bool TestPart::HasOwnEvidence() const {
  const TestSetup& whole = list_->setups[test_->setup];
  return whole.pass || !whole.expect.empty();
}

bool TestPart::Excuses(const std::string& line) const {
  return setup().excuse && RE2::PartialMatch(line, *CompiledPattern(*setup().excuse));
}

bool TestPart::AddWarning(abi::Warn::Kind kind, std::string text) {
  if (kind == abi::Warn::Kind::kSeeds && !setup().excuse) return false;
  if (kind == abi::Warn::Kind::kUnread) {
    const std::string name = (std::filesystem::path(text) / "").lexically_normal().parent_path();
    std::optional<std::string> words = DescribeForgottenFile(name, context_.job.submitters_files);
    // If it was given the file, it has removed that itself.
    const auto gives = [&](const FileSet* files) { return RivalIn(*files, name) != nullptr; };
    if (!words || Excuses(*words) || gives(&context_.job.inputs) || std::ranges::any_of(FileSets(), gives))
      return false;
    if (task_.is_root()) throw TaskFault{.reason = *std::move(words)};  // No test would hear of the boot's.
    text = *std::move(words);
  }
  if (kind == abi::Warn::Kind::kKept) {
    const auto names = [&](const std::string& log) { return log == text || MatchesGlob(log, text); };
    if (FindGiven(text) == nullptr || std::ranges::none_of(FillInSeed(setup().logs), names)) return false;
    if (task_.is_root()) {  // No test would hear of the boot's.
      throw TaskFault{.reason = fmt::format("the boot was given the log {} and did not empty it; leave it out", text)};
    }
    text = DescribeKeptLog(text);
  }
  if (kind != abi::Warn::Kind::kVariable) return transcriber_.AddWarning({task_, kind, std::move(text)});
  std::optional<std::string> words = DescribeWithheldVariable(text, context_.job.submitters_variables);
  return words && transcriber_.AddWarning({task_, kind, *std::move(words)});
}

const FileRef* TestPart::FindGiven(const std::string& name) const {
  const FileRef* found = context_.job.inputs.contains(name) ? &context_.job.inputs.at(name) : nullptr;
  for (const FileSet* files : FileSets()) {
    if (const auto file = files->find(name); file != files->end()) found = &file->second;
  }
  return found;
}

TestLogs TestPart::Logs() const {
  TestLogs logs = {.named = FillInSeed(setup().logs),
                   .lines_before = lines_before_,
                   .of_before = of_before_,
                   .given_bytes = given_bytes_};
  logs.find_kept = [this](const std::string& log) {
    return std::ranges::count(transcriber_.warnings(), DescribeKeptLog(log), &Warning::text) > 0 ? FindGiven(log)
                                                                                                 : nullptr;
  };
  return logs;
}

Hash TestPart::RandomSource(std::uint64_t calls) const {
  const TaskId name = task_.Name();
  if (test_ == nullptr) return HashValues("random", context_.job.seed, name, calls);
  if (!step_.empty()) return HashValues("random in a step", context_.job.seed, test_->name, std::string(step_));
  std::vector<std::uint32_t> path;
  for (std::size_t depth = 2; depth <= name.depth(); ++depth) path.push_back(name.AncestorAt(depth).number());
  return HashValues("random in a test", context_.job.seed, test_->name, path, calls);
}

Result<> TestPart::AddOwnText(abi::Stream stream, ByteView text) {
  if (!is_test()) {
    // A boot's text is the job's, and the start of each test's.
    if (task_.is_root() && setup_ != nullptr) TRY(text_.Add(stream, text));
    return transcriber_.AddOwnText(stream, text);
  }
  if (TRY(text_.IsTooLong())) return {};  // It must be able to flush its files.
  if (JobStreamOf(stream) == abi::Stream::kStderr) {
    const auto [stdout_size, stderr_size] = TRY(text_.Sizes());
    transcriber_.order_of_test().NoteStderr(text.size(), stderr_size, stdout_size);
  }
  TRY(text_.Add(stream, text));
  if (TRY(text_.IsTooLong())) throw TaskFault{.reason = TestText::DescribeLimit()};
  return {};
}

Result<> TestPart::NoteOrder(std::span<const OutboxContents::Text> texts) {
  auto [stdout_size, stderr_size] = TRY(text_.Sizes());
  for (const auto& [stream, bytes] : texts) {
    const bool is_stderr = JobStreamOf(stream) == abi::Stream::kStderr;
    if (is_stderr) transcriber_.order_of_test().NoteStderr(bytes.size(), stderr_size, stdout_size);
    (is_stderr ? stderr_size : stdout_size) += bytes.size();
  }
  return {};
}

Transcriber::Route TestPart::RouteTo(abi::Stream stream) const {
  return is_test() ? Transcriber::Route(TestText::ScratchFileOf(stream)) : stream;
}

std::string TestPart::DescribeTimeout(std::string_view unit, std::uint64_t count) const {
  const std::chrono::duration<double> limit = setup().timeout.value_or(std::chrono::milliseconds());
  return fmt::format(
      "timeout: {} s of processor time, at {} {}\nthat is outside input: only {} the same verdict on every host",
      limit.count(), unit, count, setup().command ? "max_ticks gives" : "max_time and max_ticks give");
}

Result<JudgedPart> TestPart::PartThatEnded(const TaskResult& result) {
  using enum Finding::Part;
  std::optional<std::string> failure;
  if (TRY(text_.IsTooLong())) failure = TestText::DescribeLimit();
  if (const auto& conflict = result.conflict ? result.conflict : files_.remade()) failure = DescribeConflict(*conflict);
  if (result.outcome == Outcome::kFailed) failure = result.reason;
  std::vector<JudgedPart::Objection> objections = objections_;
  for (const Warning& warning : transcriber_.warnings()) {
    if (warning.kind == abi::Warn::Kind::kUnread) objections.push_back({warning.text, warning.text});
  }
  return JudgedPart{.test = test_->name,
                    .part = step_.empty()              ? kMain
                            : step_ == NameOf(kBefore) ? kBefore
                                                       : kAfter,
                    .failure = std::move(failure),
                    .timed_out = result.test && result.test->timed_out,
                    .waivers = waivers(),
                    .order = transcriber_.order_of_test(),
                    .has_strict_endings = list_->has_strict_endings,
                    .objections = std::move(objections),
                    .has_own_evidence = HasOwnEvidence()};
}

void TestPart::WatchWhileJudged(TestWindow* window, TestWindow::Viewer viewer, std::stop_token stop) {
  window_ = window;
  viewer_ = std::move(viewer);
  stop_ = std::move(stop);
}

Result<> TestPart::WhileJudged(std::span<const std::pair<std::string, std::string>> moved) {
  if (stop_.stop_requested()) return Fail(ErrorKind::kCancelled, "the attempt has been stopped");
  if (window_ == nullptr || !window_->is_asked()) return {};
  text_.TakeBackOutputs(moved);
  window_->Answer(viewer_);
  TRY(text_.MakeOutputs());
  return {};
}

Result<Judgement> TestPart::FindErrors(const TaskResult& result, TaskBlobs& blobs) {
  const JudgedPart part = TRY(PartThatEnded(result));
  TestLogs logs = Logs();
  TRY(logs.Find(files_));
  logs.unwritten.clear();
  const auto moved = TRY(text_.MakeOutputs());
  for (const auto& [log, kept_as] : moved) logs.FollowMove(log, kept_as);
  const auto meanwhile = [&] { return WhileJudged(moved); };
  Judgement judged = TRY(JudgeTest(part, WithoutEvidence(setup()), logs, rules_version(), files_, blobs, meanwhile));
  text_.TakeBackOutputs(moved);
  return judged;
}

Result<> TestPart::Conclude(TaskResult& result, TaskBlobs& blobs, Judgement judged) {
  const bool has_run_away = TRY(text_.IsTooLong());
  JudgedPart part = TRY(PartThatEnded(result));
  part.are_lines_judged = judged.reason.has_value();

  TestLogs logs = Logs();
  const bool needs_evidence = rules_version() >= kRulesOfEvidence;
  // Before the text is among the files, where *.log would match it.
  if (needs_evidence) TRY(logs.Find(files_));
  if (!step_.empty()) logs.unwritten.clear();  // Another part may write them.
  std::vector<std::string> notes;
  const auto moved = TRY(text_.MakeOutputs());
  for (const auto& [log, kept_as] : moved) {
    notes.push_back(fmt::format("a test's text is its {0}, so the {0} that it made is kept as {1}", log, kept_as));
    logs.FollowMove(log, kept_as);
  }
  if (!needs_evidence) TRY(logs.Find(files_));
  if (judged.may_go_on) {
    const auto meanwhile = [&] { return WhileJudged(moved); };
    judged.Add(TRY(JudgeTest(std::move(part), setup(), logs, rules_version(), files_, blobs, meanwhile)));
  }
  if (const Warning* seeds = transcriber_.FindWarning(abi::Warn::Kind::kSeeds); seeds != nullptr && !judged.reason) {
    judged = JudgementOf({.kind = Finding::Kind::kNoEvidence, .text = seeds->text}, waivers(), test_->name);
  }
  const std::optional<std::string>& failure = judged.reason;
  if (result.test) {
    result.test->is_waived = AreAllWaived(judged.findings);
    result.test->may_go_on = judged.may_go_on;
    if (rules_version() >= kRulesOfFindings) result.test->findings = std::move(judged.findings);
    result.test->is_repeat = transcriber_.FindWarning(abi::Warn::Kind::kRepeat) != nullptr;
  }
  for (const std::string& log : setup().logs) {
    if (failure || std::ranges::count(logs.unwritten, WithSeed(log, seed_)) == 0) continue;
    notes.push_back(fmt::format("a test passed without writing {}, which logs names; check that name", log));
  }
  for (std::string& note : notes) {
    transcriber_.AddWarning({.task = task_, .kind = abi::Warn::Kind::kFile, .text = std::move(note)});
  }
  if (has_run_away) TRY(text_.CutMiddles());

  TaskResult made;
  TRY(std::move(files_).Finish(made));
  result = {.outcome = failure ? Outcome::kFailed : Outcome::kOk,
            .exit_code = !failure                ? 0
                         : result.exit_code == 0 ? 1
                                                 : result.exit_code,
            .reason = failure.value_or(""),
            .test = result.test};
  for (auto& [name, file] : made.files) result.files.emplace(test_->name + "/" + name, std::move(file));
  return step_.empty() ? TellRootOfCoverage(result, blobs) : Result<>();
}

}  // namespace tine
