#include "tools/cli/job.h"

#include <fmt/ranges.h>
#include <pwd.h>
#include <unistd.h>

#include <random>

#include "base/process.h"
#include "base/quoted.h"
#include "base/relative_name.h"
#include "cluster/catalog/job_parts.h"
#include "data/store/memory_blobs.h"
#include "execute/program/program.h"
#include "execute/task/plusargs.h"
#include "net/deadline.h"
#include "runs/run/cancellations.h"
#include "runs/run/log_by_name.h"
#include "runs/run/replay_name.h"
#include "runs/run/run_id.h"
#include "tools/cli/baseline.h"
#include "tools/cli/environment_flag.h"
#include "tools/cli/job_place.h"
#include "tools/cli/labels.h"
#include "tools/cli/left_behind.h"
#include "tools/cli/list_kinds.h"
#include "tools/cli/list_waivers.h"
#include "tools/cli/named_paths.h"
#include "tools/cli/open_service.h"
#include "tools/cli/provenance.h"
#include "tools/client/local_world.h"
#include "tools/image/host_tree.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// A program that was built for other rules passes: refusing it is up to whoever would run it.
Result<> CheckProgram(const fs::path& path, const Result<abi::Descriptor>& descriptor, const JobFlags& flags,
                      const std::optional<ListFile>& list) {
  Result<> verdict = descriptor ? Result<>() : std::unexpected(descriptor.error());
  const bool has_variables = !flags.environment.empty() || (list && list->HasVariables());
  if (verdict && list) verdict = CheckRulesHaveLists(descriptor->rules_version);
  if (verdict && has_variables) verdict = CheckRulesHaveVariables(descriptor->rules_version);
  if (verdict && list && PardonsAny(*list)) verdict = CheckRulesHaveWaivers(descriptor->rules_version);
  if (verdict && list && list->HasCommands() && descriptor->rules_version < kRulesOfCommands) {
    verdict = Fail(ErrorKind::kBadInput, "the program was built before a list could have commands; build it again");
  }
  if (verdict || verdict.error().kind == ErrorKind::kAbort) return {};
  return Fail(ErrorKind::kBadInput, "{}: {}", path.native(), verdict.error().message);
}

Result<> CheckCouldBeProgram(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (!error && size <= kMostBytesReadAtOnce) return {};
  return Fail(ErrorKind::kBadInput, "{}: {}; name a program that was built with `tine c++`", path.native(),
              error ? error.message() : "too large");
}

// The program's, or else the list's with its folder's.
std::string DefaultNameOf(const JobFlags& flags) {
  if (!flags.program.empty() || !flags.tests) return flags.program.filename();
  std::error_code ignored;
  const fs::path list = fs::absolute(*flags.tests, ignored).lexically_normal();
  return list.parent_path().filename() / list.stem();
}

// It splits no letter of UTF-8.
std::string StartOf(const std::string& text, std::size_t most_bytes) {
  while (most_bytes > 0 && most_bytes < text.size() && (text[most_bytes] & 0xc0) == 0x80) --most_bytes;
  return text.substr(0, most_bytes);
}

// Small enough that a reader of JSON, for which every number is a double, gets it right.
std::uint64_t FreshSeed() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(0, (1ULL << 53) - 1)(entropy);
}

// As `tine rerun` adds them. Whoever gives them all again needs none twice.
std::vector<std::string> WithEarlier(const std::vector<std::string>& earlier, std::vector<std::string> given) {
  const auto is_given = [&](const std::string& argument) { return std::ranges::count(given, argument) > 0; };
  return std::ranges::all_of(earlier, is_given) ? std::move(given) : JoinArguments({}, earlier, given);
}

void TakeDefaults(const KeptTests& kept, const JobFlags& flags, JobSpec& job) {
  if (!flags.seed) job.seed = kept.run_seed;
  job.arguments = WithEarlier(kept.arguments, std::move(job.arguments));
  job.environment.insert(kept.environment.begin(), kept.environment.end());
}

}  // namespace

std::string UserName() {
  const passwd* user = getpwuid(geteuid());
  return user != nullptr ? user->pw_name : std::to_string(geteuid());
}

Result<Job> Job::Prepare(const JobFlags& flags, RunService& saved_runs) {
  const auto inputs = TRY(ListInputs(flags.inputs));
  const auto live_files = TRY(ParseLiveFiles(flags.live));
  std::optional<ListFile> list;
  if (flags.tests) list = TRY(ListFile::Read(*flags.tests));
  if (list && list->HasCommands()) TRY(saved_runs.CheckHasLevel(kLevelOfCommands, "a list with commands or steps"));
  if (flags.most_failures > 0) TRY(saved_runs.CheckHasLevel(kLevelOfCommands, "--max-failures"));
  Job job;
  std::error_code ignored;
  job.bases_ = {fs::canonical(list ? list->folder() : ".", ignored)};
  if (!list) job.bases_.push_back(fs::canonical(flags.program, ignored));
  for (const auto& [name, path] : live_files) job.source_paths_.push_back(path);
  if (list) std::ranges::transform(list->sources, std::back_inserter(job.source_paths_), &ListFile::Source::path);
  RunSpec& spec = job.spec_;
  spec.name = flags.name.empty() ? DefaultNameOf(flags) : flags.name;
  spec.night = flags.night;
  spec.labels = TRY(ParseLabels(flags.labels));
  TRY(spec.CheckName());
  const Baseline baseline = TRY(Baseline::Find(saved_runs, flags.baseline));
  spec.user = UserName();
  spec.priority = flags.priority;
  spec.trail_bytes = flags.trail_bytes;
  spec.verify = flags.verify;
  spec.most_failures = flags.most_failures;
  spec.job.arguments = flags.arguments;
  spec.job.environment = TRY(ParseVariables(flags.environment));
  spec.job.seed = flags.seed ? *flags.seed : FreshSeed();
  if (list && list->kept) TakeDefaults(*list->kept, flags, spec.job);
  if (flags.timeout_seconds) {
    spec.timeout = std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(*flags.timeout_seconds));
  }

  TRY(job.AddProgram(flags, list, saved_runs));
  if (flags.input_log) {
    // Its live files are in the log, and may be long gone.
    TRY(job.TakeLogFrom(saved_runs, *flags.input_log));
    job.world_ = TRY(OpenLocalWorld({}));
  } else {
    for (const auto& [name, path] : live_files) spec.live_names.push_back(name);
    spec.job.user_folder = flags.user_folder;
    if (!flags.user_folder.empty()) spec.live_names = {kAnyLiveName};
    job.world_ = TRY(OpenLocalWorld(live_files));
  }
  if (flags.stack_bytes && (*flags.stack_bytes < abi::kMiB || *flags.stack_bytes > abi::kMostStackBytes)) {
    return Fail(ErrorKind::kBadInput, "--stack must be from 1M to {}M", abi::kMostStackBytes / abi::kMiB);
  }
  for (const auto& [name, path] : inputs) spec.job.inputs[name] = TRY(job.AddFile(path));
  if (list) TRY(job.AddTests(*std::move(list), flags, saved_runs));
  spec.job.submitters_variables = DigestOwnEnvironment();
  if (flags.stack_bytes) spec.job.stack_bytes = (*flags.stack_bytes + abi::kMiB - 1) / abi::kMiB * abi::kMiB;
  std::vector<fs::path> given = job.source_paths_;
  if (job.images_) std::ranges::copy(job.images_->named(), std::back_inserter(given));
  if (fs::is_regular_file("/dev/stdin", ignored)) given.emplace_back("/dev/stdin");
  spec.provenance = ProvenanceOf(flags, given, job.piped_files_);
  for (const auto& [name, path] : flags.input_log ? NamedPaths() : live_files) job.CheckPrivacy(path, Use::kLive);
  for (const fs::path& path : job.source_paths_)
    job.CheckPrivacy(path, path == flags.program ? Use::kProgram : Use::kCopied);
  if (job.images_ && !job.private_file_) job.private_file_ = job.images_->private_file();
  spec.is_gate = flags.is_gate;
  if (flags.name.empty()) spec.place = PlaceOfJob(flags.program, flags.tests.value_or(""));
  spec.baseline = TRY(baseline.ChooseFor(saved_runs, spec));
  return job;
}

JobFlags RefusalOf(const JobFlags& flags, const Error& error) {
  constexpr std::string_view kMark = " (refused)";
  constexpr std::size_t kMostMessageBytes = 2000;
  const std::string name = flags.name.empty() ? DefaultNameOf(flags) : flags.name;
  return {.program = EmptyBenchPath(),
          .arguments = {StartOf(error.message, kMostMessageBytes)},
          .name = StartOf(name, RunSpec::kMaxNameBytes - kMark.size()).append(kMark),
          .night = flags.night};
}

Result<> Job::Store(RunService& service, bool attended) {
  if (!attended && !spec_.live_names.empty()) {
    return Fail(ErrorKind::kBadInput, "a --live file needs a client that stays to serve it; use `tine run`");
  }
  spec_.attended = attended;
  if (attended && !spec_.given_log) CheckPrivacy("/dev/stdin", Use::kCopied);
  if (private_file_) spec_.groups.emplace();
  if ((IsReplay(spec_) || IsTrial(spec_)) && spec_.trail_bytes == 0) {
    return Fail(ErrorKind::kBadInput, "{} is the name of `tine {}`'s own run, which is not kept; give another --name",
                Quoted(spec_.name), IsTrial(spec_) ? "why" : "replay");
  }
  TRY(service.StoreAll(spec_, user_files_.refs(), user_files_));
  for (const auto& [file, source] : other_files_) TRY(service.Store(spec_, file, *source));
  return {};
}

Result<RunId> Job::Submit(RunService& service) {
  spec_.submit_time = WallClock();
  const RunId run = TRY(service.Submit(service.NewId(), spec_));
  is_submitted_ = true;
  user_files_ = {};
  images_.reset();
  other_files_.clear();
  return run;
}

Result<FileRef> Job::AddFile(const std::filesystem::path& path) {
  source_paths_.push_back(path);
  const FileRef file = TRY(user_files_.Add(path));
  if (std::error_code ignored; !fs::is_regular_file(path, ignored)) piped_files_.push_back(file);
  return file;
}

void Job::CheckPrivacy(const fs::path& path, Use use) {
  if (private_file_ || path.native().starts_with(SupportFile("").native())) return;
  struct stat status{};
  const bool is_there = stat(path.c_str(), &status) == 0;
  // A packed folder has no name. A live file may be made or filled later.
  if (use != Use::kLive && (!is_there || !S_ISREG(status.st_mode) || status.st_nlink == 0 || status.st_size == 0))
    return;
  std::error_code ignored;
  const fs::path real = fs::weakly_canonical(fs::absolute(path, ignored), ignored);
  // A program is meant to be shared.
  if ((is_there && IsOwnersOnly(status)) || (use != Use::kProgram && IsInClosedFolder(real, bases_))) {
    private_file_ = path == "/dev/stdin" ? real : path;
  }
}

Result<> Job::AddProgram(const JobFlags& flags, const std::optional<ListFile>& list, RunService& service) {
  const bool is_named = !flags.program.empty();
  if (!is_named && !list) return Fail(ErrorKind::kBadInput, "name a PROGRAM, or give --tests a list of commands");
  if (list) TRY(CheckFitsCommandLine(*list, is_named, !spec_.job.arguments.empty()));
  const Result<> has_level =
      list && list->HasCommands() ? service.CheckHasLevel(kLevelOfFindings, "a bench of this release's") : Result<>();
  if (!has_level && has_level.error().kind != ErrorKind::kBadInput) return has_level;
  // The kernel does only what its node asks for, so it serves the rules of the level before too.
  const fs::path path = is_named ? flags.program : has_level ? EmptyBenchPath() : SupportFile("empty-bench-15");
  TRY(CheckCouldBeProgram(path));
  spec_.job.program = TRY(AddFile(path));
  const Result<abi::Descriptor> descriptor = Program::Check(TRY(FileReader(user_files_, spec_.job.program).ReadAll()));
  if (descriptor) rules_version_ = descriptor->rules_version;
  if (rules_version_ >= kRulesOfFindings) TRY(has_level);
  return CheckProgram(path, descriptor, flags, list);
}

Result<> Job::AddTests(ListFile file, const JobFlags& flags, RunService& saved_runs) {
  if (flags.seed_multiplier && !(*flags.seed_multiplier > 0)) {
    return Fail(ErrorKind::kBadInput, "--seed-multiplier must be more than 0, such as 0.1 or 5");
  }
  TestChoice choice{.globs = flags.only, .tags = flags.tags};
  std::vector<std::string> words;
  if (flags.failed_in) {
    choice.failed = TRY(TakeFailuresFrom(saved_runs, flags));
    words.push_back("--failed-in " + *flags.failed_in);
  }
  choice.seeds = std::move(repeated_seeds_);
  choice.seed_multiplier =
      flags.seed_multiplier.value_or(repeated_multiplier_.value_or(file.kept ? file.kept->seed_multiplier : 1));
  if (file.kept) words.push_back("--tests " + flags.tests->filename().native());
  for (const std::string& glob : flags.only) words.push_back("--only " + glob);
  for (const std::string& tag : flags.tags) words.push_back("--tag " + tag);
  if (choice.seed_multiplier < 1) words.push_back(fmt::format("--seed-multiplier {}", choice.seed_multiplier));
  spec_.choice = fmt::to_string(fmt::join(words, " ")).substr(0, RunSpec::kMaxNameBytes);

  spec_.job.submitters_files = DigestFilesInReach(file, spec_.job);
  warnings_ = DescribeWithheldVariables(file, spec_.job.environment);

  // --env covers the top's, and a test's own covers both.
  for (ListFile::Section& top : file.tops) {
    for (const auto& [name, value] : spec_.job.environment) top.setup.environment.erase(name);
  }
  TestList list = TRY(CompileList(file, choice, spec_.job.seed, spec_.job.inputs, std::bind_front(&Job::AddFile, this),
                                  images_.emplace(flags.destinations, bases_.front())));
  if (const auto& link = images_->link_to_folder();
      link && rules_version_ != 0 && rules_version_ < kRulesOfWholeTrees) {
    return Fail(ErrorKind::kBadInput,
                "{} was built before logs were followed through links, such as {}; build it again",
                flags.program.native(), link->native());
  }
  for (const auto& [name, path] : list.commands ? TRY(ListInputs(flags.inputs)) : NamedPaths()) {
    if (const std::optional<FileTraits> traits = TraitsOf(path)) list.commands->input_traits[name] = *traits;
  }
  spec_.test_count = list.tests.size();
  AddWaivers(file, rules_version_, list);
  spec_.has_waivers = !file.waivers.empty();
  const auto blobs = std::make_shared<MemoryBlobs>();
  TRY(AddTestList(list, *blobs, spec_.job));
  other_files_.emplace_back(*spec_.job.tests, blobs);
  if (!given_logs_list_) return {};
  const auto [log, source] = other_files_.front();
  spec_.given_log = TRY(MatchLogByName(log, *given_logs_list_, list, *source, *blobs));
  other_files_.front() = {*spec_.given_log, blobs};
  for (const FileRef& left : TRY(AddFilesOfCancelled(*blobs, *spec_.given_log, spec_.job))) {
    other_files_.emplace_back(left, source);
  }
  return {};
}

Result<> Job::Repeat(RunService& saved_runs, const Manifest& other) {
  JobSpec given = std::exchange(spec_.job, TRY(saved_runs.JobOf(other)));
  spec_.job.program = given.program;
  spec_.job.arguments = std::move(given.arguments);
  spec_.job.environment = std::move(given.environment);
  spec_.job.inputs = std::move(given.inputs);
  spec_.job.tests.reset();
  spec_.job.test_files.clear();
  spec_.job.submitters_files.clear();
  if (!other.spec.job.tests) return {};
  const TestList list = TRY(ReadTestList(other.spec.job, *TRY(saved_runs.OpenBlobs(other))));
  for (const ListedTest& test : list.tests) repeated_seeds_[test.name] = test.seed;
  repeated_multiplier_ = list.seed_multiplier;
  return {};
}

Result<std::set<std::string>> Job::TakeFailuresFrom(RunService& saved_runs, const JobFlags& flags) {
  const Manifest other = TRY(saved_runs.Describe(TRY(ResolveRun(saved_runs, *flags.failed_in))));
  const std::string id = ToString(other.id);
  if (!other.spec.job.tests)
    return Fail(ErrorKind::kBadInput, "run {} had no --tests; give --failed-in one that had", id);
  if (!IsFinished(other.record.status)) {
    return Fail(ErrorKind::kBadInput, "run {0} is still going; `tine wait {0}` or `tine cancel {0}` first", id);
  }
  const std::uint64_t seed = other.spec.job.seed;
  if (spec_.job.seed != seed && (flags.seed || flags.input_log)) {
    return Fail(ErrorKind::kBadInput, "--failed-in takes the seed of run {}, which is {}; leave out {}", id, seed,
                flags.input_log ? "--input-log" : "--seed");
  }
  const JobSpec earlier = TRY(saved_runs.JobOf(other));
  spec_.job.arguments = WithEarlier(earlier.arguments, std::move(spec_.job.arguments));
  spec_.job.environment.insert(earlier.environment.begin(), earlier.environment.end());
  // A folder that is given again may have lost files in the fix.
  const std::vector<std::string> given = TRY(NamesOfInputs(flags.inputs));
  for (const auto& [name, contents] : earlier.inputs) {
    const auto holds_it = [&](const std::string& folder) { return name.starts_with(folder + "/"); };
    if (RivalIn(spec_.job.inputs, name) != nullptr || std::ranges::any_of(given, holds_it)) continue;
    return Fail(ErrorKind::kBadInput, "run {} had inputs, such as {}; give them again, with --input", id, Quoted(name));
  }
  TRY(Repeat(saved_runs, other));
  std::set<std::string> names;
  for (TestCase& test : TRY(ListTestCases(other, *TRY(saved_runs.OpenBlobs(other))))) {
    if (!test.is_green() && !test.task.is_root()) names.insert(std::move(test.name));
  }
  return names;
}

Result<> Job::TakeLogFrom(RunService& saved_runs, const std::string& run) {
  const Manifest other = TRY(saved_runs.Describe(TRY(ResolveRun(saved_runs, run))));
  if (!IsFinished(other.record.status)) {
    return Fail(ErrorKind::kBadInput, "run {0} has not finished its input log; `tine wait {0}` first",
                ToString(other.id));
  }
  TRY(Repeat(saved_runs, other));
  spec_.given_log = other.input_log;
  other_files_.emplace_back(other.input_log, TRY(saved_runs.OpenBlobs(other)));
  if (other.spec.job.tests) given_logs_list_ = TRY(ReadTestList(other.spec.job, *other_files_.back().second));
  return {};
}

}  // namespace tine
