#include "tools/why/rerun_job.h"

#include <set>

#include "base/quoted.h"
#include "data/store/memory_blobs.h"
#include "execute/program/program.h"
#include "execute/task/placeholders.h"
#include "execute/task/plusargs.h"
#include "execute/task/variables.h"
#include "runs/run/cancellations.h"
#include "runs/run/given_log.h"
#include "runs/run/log_by_name.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using enum ErrorKind;
using Words = std::vector<std::string>;

// With only that test, and what it needs.
TestList CutToTest(const TestList& whole, std::uint32_t number) {
  TestList list{.boot = whole.boot, .commands = whole.commands, .waivers = whole.waivers};
  if (list.commands) list.commands->file_traits.clear();
  std::map<std::uint32_t, std::uint32_t> places;
  const auto take_setup = [&](std::uint32_t& place) {
    TestSetup& setup = list.setups.emplace_back(whole.setups[std::exchange(place, list.setups.size())]);
    for (std::uint32_t& set : setup.file_sets) {
      const auto [now, is_new] = places.emplace(set, list.file_sets.size());
      if (is_new) list.file_sets.push_back(whole.file_sets[set]);
      if (is_new && list.commands && whole.commands->file_traits.contains(set)) {
        list.commands->file_traits[now->second] = whole.commands->file_traits.at(set);
      }
      set = now->second;
    }
  };
  take_setup(list.tests.emplace_back(whole.tests[number]).setup);
  if (list.boot) take_setup(list.boot->setup);
  return list;
}

// With each plusarg of `winners` repeated before the first that has its name and another value.
Words Outranked(std::span<const std::string> arguments, std::span<const std::string> winners) {
  Words joined = JoinArguments({}, arguments, winners);
  joined.resize(joined.size() - winners.size());
  return joined;
}

// As in a list, {name} has no seed's number.
std::string WithName(std::string text, const TestCase& test) {
  const std::string_view section = test.section();
  return FillIn(std::move(text), kNamePlaceholder, section.substr(0, section.size() - (test.is_numbered ? 1 : 0)));
}

// A test whose seed is replaced on purpose must not fail for not having used its own.
void StopWatchingSeed(TestList& list) {
  if (!list.boot) list.setups.front().has_several_seeds = false;
}

TestCase CaseOfWholeJob(const RunRecord& record) {
  TestCase root{.task = TaskId::Root(), .is_pending = !IsFinished(record.status)};
  if (const std::optional<Cause> cause = record.gist().cause)
    (IsAnswer(record.status) ? root.failure : root.error) = cause->reason;
  return root;
}

}  // namespace

bool HasFailedBoot(const RunSummary& run) {
  return run.test_count > 0 && run.status == RunStatus::kFailed && run.gist.failed_tasks == 0;
}

Result<std::shared_ptr<const SavedJob>> SavedJob::Read(RunService& service, RunId run) {
  SavedJob saved{TRY(service.Describe(run))};
  saved.manifest.spec.job = TRY(service.JobOf(saved.manifest));
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(saved.manifest));
  if (saved.manifest.spec.job.tests) saved.list = TRY(ReadTestList(saved.manifest.spec.job, *blobs));
  saved.tests = TRY(ListTestCases(saved.manifest, *blobs));
  std::erase_if(saved.tests, [](const TestCase& test) { return test.task.is_root(); });
  for (TestCase& test : saved.tests) {
    if (test.waived) test.failure = std::exchange(test.waived, std::nullopt)->failure;
  }
  // Each test begins with the boot, and so can stand for its failure.
  if (saved.list && saved.list->boot && HasFailedBoot(saved.manifest.Summary())) {
    for (TestCase& test : saved.tests) {
      test.failure = saved.manifest.record.cause.reason;
      test.error.reset();
    }
  }
  if (!saved.list) saved.tests.push_back(CaseOfWholeJob(saved.manifest.record));
  return std::make_shared<const SavedJob>(std::move(saved));
}

Result<TestCase> SavedJob::Find(const std::string& word) const {
  const std::optional<TaskId> task = TaskId::Parse(word);
  const auto found =
      std::ranges::find_if(tests, [&](const TestCase& test) { return task ? test.task == *task : test.name == word; });
  const std::string id = ToString(manifest.id);
  if (found == tests.end())
    return Fail(kBadInput, "run {0} has no test {1}; `tine tests {0}` lists them", id, Quoted(word));
  if (task || !found->shares_name) return *found;
  return Fail(kBadInput, "several tasks are named {}; give an id, such as {}", Quoted(word), found->task.ToString());
}

Result<> SavedJob::CheckHasList() const {
  if (list) return {};
  return Fail(kBadInput, "run {} had no --tests, so none of its tasks can run by itself; leave out --task",
              ToString(manifest.id));
}

std::vector<const TestCase*> SavedJob::CounterpartsOf(const TestCase& test) const {
  const bool goes_by_id = test.name.empty() || test.shares_name;
  std::vector<const TestCase*> found;
  for (const TestCase& each : tests) {
    if (goes_by_id ? each.task == test.task : each.name == test.name || each.identity() == test.identity())
      found.insert(each.name == test.name ? found.begin() : found.end(), &each);
  }
  return found;
}

std::string ChoiceOf(const TestCase& test) {
  return test.task.is_root() ? "" : WholeLetters(("--task " + test.name).substr(0, RunSpec::kMaxNameBytes));
}

RerunJob RerunJob::Of(std::shared_ptr<const SavedJob> run, const TestCase& test) {
  RerunJob rerun;
  rerun.test_ = test;
  rerun.job_ = run->manifest.spec.job;
  rerun.job_.tests.reset();
  rerun.job_.test_files.clear();
  if (run->list) rerun.list_ = CutToTest(*run->list, test.task.number());
  rerun.sources_.push_back(std::move(run));
  return rerun;
}

Result<RerunJob> RerunJob::CounterpartIn(std::shared_ptr<const SavedJob> other) const {
  const std::string id = ToString(other->manifest.id);
  if (other->list.has_value() != list_.has_value())
    return Fail(kBadInput, "run {} had {} list of tests", id, list_ ? "no" : "a");
  if (!list_) return Of(std::move(other), test_);
  const std::vector<const TestCase*> tests = other->CounterpartsOf(test_);
  if (tests.empty()) return Fail(kBadInput, "run {} has no test {}", id, Quoted(test_.name));
  RerunJob rerun = Of(std::move(other), *tests.front());
  if (rerun.is_command() == is_command()) return rerun;
  return Fail(kBadInput, "in run {}, the test {} is {} command", id, Quoted(test_.name), is_command() ? "no" : "a");
}

void RerunJob::CopyProgram(const RerunJob& from) {
  if (!is_command()) {
    job_.program = from.job_.program;
    return;
  }
  // The traits of files stay with their bytes.
  list_->commands->kernel = from.list_->commands->kernel;
  list_->commands->folder = from.list_->commands->folder;
  list_->setups.front().command->images = from.setup().command->images;
}

Result<> RerunJob::TakeProgramOf(std::shared_ptr<const SavedJob> other) {
  const auto is_of_other_kind = [&](const ListedTest& test) {
    return other->list->setups[test.setup].command.has_value() != is_command();
  };
  if (other->list ? std::ranges::all_of(other->list->tests, is_of_other_kind) : is_command()) {
    return Fail(kBadInput, "run {} has no {}", ToString(other->manifest.id),
                is_command() ? "test that is a command, and so no images" : "program, since its tests are commands");
  }
  // A test that is new has no counterpart, and takes that of the first of its kind.
  const std::span<const ListedTest> tests = other->list ? other->list->tests : std::span<const ListedTest>();
  const TaskId first = TaskId::Root().Child(std::ranges::find_if_not(tests, is_of_other_kind) - tests.begin());
  CopyProgram(CounterpartIn(other).value_or(Of(other, {first})));
  sources_.push_back(std::move(other));
  return {};
}

Result<> RerunJob::TakeInputsOf(std::shared_ptr<const SavedJob> other) {
  RerunJob taken = TRY(CounterpartIn(other));
  taken.CopyProgram(*this);
  taken.job_.program = job_.program;
  taken.job_.seed = job_.seed;
  if (list_) {
    taken.list_->tests = list_->tests;
    if (list_->boot && taken.list_->boot) taken.list_->boot->seed = list_->boot->seed;
  }
  job_ = std::move(taken.job_);
  list_ = std::move(taken.list_);
  sources_.push_back(std::move(other));
  return {};
}

void RerunJob::DropArguments() {
  job_.arguments.clear();
  if (!list_) return;
  for (TestSetup& each : list_->setups) each.arguments.clear(), each.own_argument_count = 0;
  StopWatchingSeed(*list_);
}

// Rules before 15 put the three groups of arguments end to end, so a winner is repeated within each.
void RerunJob::AddArguments(std::span<const std::string> given) {
  if (given.empty()) return;
  Words arguments;
  for (const std::string& argument : given) arguments.push_back(list_ ? WithName(argument, test_) : argument);
  job_.arguments = list_ ? Outranked(job_.arguments, arguments) : JoinArguments({}, job_.arguments, arguments);
  if (!list_) return;
  for (TestSetup& each : list_->setups) {
    const std::span<const std::string> listed = each.arguments;
    const Words own = JoinArguments({}, listed.last(each.own_argument_count), arguments);
    each.arguments = Outranked(listed.first(listed.size() - each.own_argument_count), arguments);
    each.arguments.insert(each.arguments.end(), own.begin(), own.end());
    each.own_argument_count = own.size();
  }
  StopWatchingSeed(*list_);
}

void RerunJob::SetVariables(const std::map<std::string, std::string>& variables) {
  for (const auto& [name, value] : variables) {
    job_.environment[name] = list_ ? WithName(value, test_) : value;
    if (!list_) continue;
    for (TestSetup& each : list_->setups) each.environment.erase(name);
    StopWatchingSeed(*list_);
  }
}

Result<> RerunJob::TakeInputLog(RunService& service) {
  const SavedJob& run = *sources_.front();
  if (!IsFinished(run.manifest.record.status)) {
    return Fail(kBadInput, "run {0} has not finished its input log; `tine wait {0}` first", ToString(run.manifest.id));
  }
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(run.manifest));
  MemoryBlobs cut;
  const FileRef& whole = run.manifest.input_log;
  const FileRef file = list_ ? TRY(MatchLogByName(whole, *run.list, *list_, *blobs, cut)) : whole;
  log_ = TRY(FileReader(list_ ? cut : *blobs, file).ReadAll());
  return {};
}

Result<bool> RerunJob::NeedsInputLog(RunService& service) const {
  const Manifest& manifest = sources_.front()->manifest;
  if (!manifest.spec.attended && !manifest.spec.given_log) return false;
  if (!IsFinished(manifest.record.status)) return !manifest.spec.live_names.empty();
  const GivenLog log = TRY(GivenLog::Load(*TRY(service.OpenBlobs(manifest)), manifest.input_log));
  for (auto [task, chain] : log.chains()) {
    if (list_ && !task.is_root() && !test_.task.Contains(task)) continue;
    while (const std::optional<LogEntry> entry = chain.Next()) {
      const bool has_text = entry->value.bytes && !entry->value.bytes->empty();
      if (entry->request.kind == LogRequest::Kind::kReadLive || (entry->request.is_of_stdin() && has_text)) return true;
    }
  }
  return false;
}

// A program of earlier rules would ignore variables, waivers and steps.
Result<> RerunJob::CheckRulesOfProgram(BlobSource& source) const {
  const bool has_variables = !job_.environment.empty() || (list_ && !setup().environment.empty());
  const bool pardons = list_ && (setup().excuse || !list_->WaiversOf(setup()).empty());
  const bool has_steps = list_ && (setup().before || setup().after);
  if (is_command() || (!has_variables && !pardons && !has_steps)) return {};
  const Result<abi::Descriptor> descriptor = Program::Check(TRY(FileReader(source, job_.program).ReadAll()));
  if (!descriptor) return {};  // Its run will be refused.
  if (has_steps && descriptor->rules_version < kRulesOfCommands) {
    return Fail(kBadInput, "the program was built before a test could have `before` or `after`; build it again");
  }
  if (has_variables) TRY(CheckRulesHaveVariables(descriptor->rules_version));
  return pardons ? CheckRulesHaveWaivers(descriptor->rules_version) : Result<>();
}

Result<RunId> RerunJob::Submit(RunService& keeper, RunService& service, RunSpec spec) const {
  MemoryBlobs made;
  spec.job = job_;
  if (list_) TRY(AddTestList(*list_, made, spec.job));
  if (log_) spec.given_log = TRY(WriteFile(made, *log_));
  const auto left = log_ ? TRY(AddFilesOfCancelled(made, *spec.given_log, spec.job)) : std::vector<FileRef>();
  spec.test_count = list_ ? 1 : 0;
  spec.has_waivers = list_ && !list_->WaiversOf(setup()).empty();
  spec.groups = sources_.front()->manifest.spec.groups.value_or(Words());
  const std::vector<FileRef> files = spec.Files();
  std::set<FileRef> lacking(files.begin(), files.end());
  std::vector<std::shared_ptr<BlobSource>> open;  // Until the run exists.
  for (const std::shared_ptr<const SavedJob>& source : sources_) {
    const RunSpec& saved = source->manifest.spec;
    const Words groups = saved.groups.value_or(Words());
    std::erase_if(*spec.groups, [&](const std::string& group) { return std::ranges::count(groups, group) == 0; });
    std::vector<FileRef> its = saved.Files();
    for (const auto& [name, file] : source->manifest.record.files) {
      if (std::ranges::count(left, file) > 0) its.push_back(file);
    }
    std::erase_if(its, [&](const FileRef& file) { return lacking.erase(file) == 0; });
    BlobSource& blobs = *open.emplace_back(TRY(keeper.OpenBlobs(source->manifest)));
    if (std::ranges::count(its, job_.program) > 0) TRY(CheckRulesOfProgram(blobs));
    const Result<> stored = service.StoreAll(spec, its, blobs);
    if (!stored) {
      return Fail(stored.error().kind, "cannot take the files of run {}: {}", ToString(source->manifest.id),
                  stored.error().message);
    }
  }
  TRY(service.StoreAll(spec, std::vector(lacking.begin(), lacking.end()), made));
  return service.Submit(service.NewId(), spec);
}

Hash RerunJob::Digest() const {
  JobSpec job = job_;
  job.submitters_variables.clear();
  job.submitters_files.clear();
  std::optional<TestList> list = list_;
  for (TestSetup& each : list ? list->setups : std::span<TestSetup>()) {
    each.cost_seconds.reset();
    each.memory_bytes.reset();
  }
  if (list && list->commands) list->commands->listed_paths.reset();
  return HashBytes(Encode(job, list));
}

FileSet RerunJob::Files() const {
  FileSet files = job_.inputs;
  for (const std::uint32_t set : list_ ? setup().file_sets : std::span<const std::uint32_t>()) {
    for (const auto& [name, file] : list_->file_sets[set]) files[name] = file;
  }
  return files;
}

}  // namespace tine
