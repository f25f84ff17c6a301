#include "tools/cli/delivery.h"

#include <ranges>

#include "base/quoted.h"
#include "execute/task/cancelled_test.h"
#include "tools/cli/cause_text.h"
#include "tools/cli/open_service.h"
#include "tools/cli/out_folder.h"
#include "tools/cli/output_files.h"
#include "tools/cli/user_file.h"
#include "tools/report/json.h"
#include "tools/report/junit.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

Result<> WriteUserText(const fs::path& path, const std::string& text) {
  return WriteUserFile(path, [&](std::ostream& file) -> Result<> {
    file << text;
    return {};
  });
}

// `report` has measured the suites.
Result<> WriteJunitFile(const fs::path& path, JunitReport& report, const FillFile& write_suites) {
  return WriteUserFile(path, [&](std::ostream& xml) -> Result<> {
    report.Begin(xml);
    TRY(write_suites(xml));
    JunitReport::End(xml);
    return {};
  });
}

// They are read only if they will be shown.
Result<RunTests> ReadTests(RunService& service, const Manifest& manifest, const Destinations& destinations,
                           BlobSource& blobs, bool is_alone, const LastRuns* listed = nullptr) {
  if (!manifest.spec.job.tests && destinations.junit_file.empty()) return RunTests();
  const RunRecord& record = manifest.record;
  const bool is_only_counted = record.status == RunStatus::kOk && record.failed_step_count == 0 &&
                               record.warnings.empty() && !manifest.spec.has_waivers && destinations.junit_file.empty();
  if (const std::uint32_t count = manifest.spec.test_count; count > 0 && is_only_counted) {
    return RunTests{manifest.Summary(), {TestCase{TaskId::Root().Child(0), count}}};
  }
  RunTests run{manifest.Summary(), TRY(ListTestCases(manifest, blobs))};
  destinations.baseline.Apply(run.run, is_alone);
  // A result must not depend on other runs being at hand.
  std::ignore = MarkNewFailures(service, {&run, 1}, listed, destinations.fail_on == "new");
  return run;
}

void SaySummary(const RunTests& run, const std::string& cluster, Console& console) {
  constexpr std::size_t kMostGroups = 20;
  constexpr std::size_t kMostInGroup = 5;
  const std::string see = fmt::format("see `tine tests {}{}`", ToString(run.run.id), ClusterFlag(cluster));
  const std::vector<TestGroup> groups = GroupFailedTests({&run, 1});
  for (const TestGroup& group : groups | std::views::take(kMostGroups)) {
    console.Say(fmt::format("{} {}", console.Paint(abi::Stream::kStderr, RunStatus::kFailed, CountGroup(group) + ":"),
                            OneLine(FirstErrorOf(*group.members.front().test))));
    for (const TestGroup::Member& member : group.members | std::views::take(kMostInGroup)) {
      console.Say(DescribeMember(member, ClusterFlag(cluster)));
    }
    if (const std::size_t count = group.members.size(); count > kMostInGroup) {
      console.Say(fmt::format("  and {} more; {}", count - kMostInGroup, see));
    }
  }
  if (groups.size() > kMostGroups) {
    console.Say(fmt::format("and {}; {}", Counted(groups.size() - kMostGroups, "other error"), see));
  }
  for (const std::string& line : DescribeWaivers(run.tests)) console.Say(line);
  if (const std::string names = NameUnfinished(run.tests); !names.empty()) console.Say(names);
  console.Say(CountTests(run.tests));
}

// Whether it failed in a way that no summary of its tests tells.
bool NeedsCause(const Manifest& manifest, const RunTests& run) {
  const RunStatus status = manifest.record.status;
  const auto tells = [](const TestCase& test) {
    return (test.failure || test.reason().starts_with(kCancelledBy)) && !test.task.is_root();
  };
  return IsAnswer(status) && status != RunStatus::kOk &&
         !(manifest.spec.job.tests && std::ranges::any_of(run.tests, tells));
}

Result<> SayWhatHappened(const Manifest& manifest, const RunTests& run, const std::string& cluster, BlobSource& blobs,
                         Console& console) {
  if (NeedsCause(manifest, run)) console.Say(DescribeCause(manifest.record));
  if (!manifest.spec.job.tests) return SayWhatIsUnfinished(manifest.record, blobs, console);
  SaySummary(run, cluster, console);
  return {};
}

std::string NameTask(const TaskId& task, const TestCases& tests) {
  const auto test = std::ranges::find(tests, task, &TestCase::task);
  return test == tests.end() || test->name.empty() ? "task " + task.ToString() : "test " + OneLine(test->name);
}

Result<> WriteFiles(RunService& service, const Manifest& manifest, const TestCases& tests, const std::string& cluster,
                    const Destinations& destinations, BlobSource& blobs, Console& console) {
  if (!destinations.junit_file.empty()) {
    const std::string flag = ClusterFlag(cluster);
    const JunitSuite suite = {manifest, manifest.spec.name, tests, flag};
    JunitReport report;
    report.Measure(suite);
    TRY(WriteJunitFile(destinations.junit_file, report,
                       [&](std::ostream& xml) { return report.Write(suite, blobs, xml); }));
  }
  if (!destinations.out_folder.empty()) {
    std::vector<Output> outputs = ChooseOutputs(manifest.record, destinations.only);
    const bool has_none = outputs.empty();
    TRY(FillOutFolder(service, manifest, tests, std::move(outputs), destinations, blobs, console));
    if (has_none && !destinations.only.empty()) {
      return Fail(ErrorKind::kNotFound, "none of the run's {} files matches --only {}", manifest.record.files.size(),
                  Quoted(destinations.only));
    }
  }
  // Last, so that a script which finds a result can rely on the rest, even if the cluster was lost on the way.
  if (!destinations.result_file.empty()) TRY(WriteUserText(destinations.result_file, Dump(ResultJson(manifest), 2)));
  return {};
}

ExitCode ExitCodeFor(RunStatus status) {
  switch (status) {
    case RunStatus::kOk:
      return ExitCode::kOk;
    case RunStatus::kFailed:
      return ExitCode::kFailed;
    case RunStatus::kConflict:
      return ExitCode::kConflict;
    default:
      return ExitCode::kAborted;
  }
}

// The same, but by --fail-on. Only a list's failures can be old, since another root may have failed for itself too.
ExitCode ExitCodeFor(const Manifest& manifest, const RunTests& run, const Destinations& destinations,
                     Console& console) {
  const RunStatus status = manifest.record.status;
  if (status != RunStatus::kFailed || destinations.fail_on != "new") return ExitCodeFor(status);
  const auto is_unjudged = [](const TestCase& test) { return test.failure && test.novelty == Novelty::kUnknown; };
  if (manifest.spec.job.tests && HasNothingNew(run.tests)) {
    console.Say("tine: no failure is new, so with --fail-on new this counts as a success");
    return ExitCode::kOk;
  }
  if (!manifest.spec.job.tests || std::ranges::any_of(run.tests, is_unjudged)) {
    console.Say("tine: some failures have no earlier test to be compared with, so they count as new; see --baseline");
  }
  return ExitCode::kFailed;
}

// One run at a time, since a night's records may not fit in memory together.
struct NightDelivery {
  RunService& service;
  const std::string& cluster;
  const Destinations& destinations;
  Console& console;
  const Result<LastRuns> last_runs;
  Json results = Json::array();
  std::size_t file_count = 0;
  std::size_t ok_count = 0;
  ExitCode code = ExitCode::kOk;
  std::map<std::string, unsigned> suites;  // How often each name has been asked for.
  JunitReport junit;
  // What Add has measured, but for what it must read again.
  struct Suite {
    RunId run;
    std::string name;
    std::vector<Novelty> novelties;
  };
  std::vector<Suite> measured;

  // Some readers keep only one of the cases that have the same class and name.
  std::string NameSuite(const std::string& name) {
    const unsigned count = ++suites[name];
    return count == 1 || name.empty() ? name : NameSuite(fmt::format("{} ({})", name, count));
  }

  Result<> Add(RunId id) {
    const Manifest manifest = TRY(service.Wait(id, {.on_progress = WatchOn(console).on_progress}));
    const RunRecord& record = manifest.record;
    const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
    const RunTests run =
        TRY(ReadTests(service, manifest, destinations, *blobs, /*is_alone=*/false, last_runs ? &*last_runs : nullptr));
    console.Say(fmt::format("{}{}'s {}:", results.empty() ? "" : "\n", OneLine(manifest.spec.user),
                            OneLine(manifest.spec.name)));
    TRY(SayWhatHappened(manifest, run, cluster, *blobs, console));
    console.Say(console.Paint(abi::Stream::kStderr, record.status, DescribeOutcome(manifest)));
    if (!destinations.junit_file.empty()) {
      Suite& suite = measured.emplace_back(id, NameSuite(manifest.spec.name));
      std::ranges::transform(run.tests, std::back_inserter(suite.novelties), &TestCase::novelty);
      junit.Measure({manifest, suite.name, run.tests, ClusterFlag(cluster)});
    }
    if (!destinations.out_folder.empty()) TRY(WriteOutputsOf(manifest, run.tests, *blobs));
    results.push_back(ResultJson(manifest));
    ok_count += record.status == RunStatus::kOk;
    code = std::max(code, ExitCodeFor(manifest, run, destinations, console));
    return {};
  }

  Result<> WriteSuites(std::ostream& xml) {
    for (const auto& [id, name, novelties] : measured) {
      const Manifest manifest = TRY(service.Wait(id, {}));
      const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
      TestCases tests = TRY(ListTestCases(manifest, *blobs));
      for (std::size_t i = 0; i < std::min(tests.size(), novelties.size()); ++i) tests[i].novelty = novelties[i];
      TRY(junit.Write({manifest, name, tests, ClusterFlag(cluster)}, *blobs, xml));
    }
    return {};
  }

  Result<> WriteOutputsOf(const Manifest& manifest, const TestCases& tests, BlobSource& blobs) {
    std::vector<Output> outputs = ChooseOutputs(manifest.record, destinations.only);
    if (outputs.empty()) return {};
    file_count += outputs.size();
    const Destinations own = {.out_folder = destinations.out_folder / ToString(manifest.id), .only = destinations.only};
    if (const Result<> made = MakeUserFolder(own.out_folder); !made) {
      return Fail(ErrorKind::kUnavailable, "{}", made.error().message);
    }
    return FillOutFolder(service, manifest, tests, std::move(outputs), own, blobs, console);
  }
};

}  // namespace

Result<> PrepareDestinations(const Destinations& destinations) {
  for (const fs::path& file : {destinations.result_file, destinations.junit_file}) {
    if (!IsAmong(file, destinations.source_paths)) TRY(DiscardUserFile(file));
  }
  TRY(MakeUserFolder(destinations.out_folder));
  for (const fs::path& file : {destinations.result_file, destinations.junit_file}) {
    TRY(MakeUserFolder(file.parent_path()));
    if (std::error_code ignored; fs::is_directory(file, ignored)) {
      return Fail(ErrorKind::kBadInput, "{} is a folder; name a file", file.native());
    }
  }
  return {};
}

Watcher WatchOn(Console& console) {
  return {.on_progress = std::bind_front(&Console::ShowProgress, &console),
          .on_text = std::bind_front(&Console::PrintJobText, &console),
          .on_wait = [&console](const std::string& what) { console.Say("tine: the run waits for " + OneLine(what)); }};
}

std::function<void(const Error&)> SayOutagesOn(Console& console) {
  return [&console](const Error& error) {
    console.Say("tine: waiting for the cluster, since the job may need this command's stdin or files: " +
                OneLine(error.message));
  };
}

Result<> SayWhatIsUnfinished(const RunRecord& record, BlobSource& blobs, Console& console) {
  if (const std::string text = TRY(DescribeUnfinished(record, blobs)); !text.empty()) console.Say(text);
  return {};
}

Result<ExitCode> Deliver(RunService& service, const std::string& cluster, const Manifest& manifest,
                         const Destinations& destinations, Console& console,
                         std::optional<std::uint64_t> memory_bytes) {
  const RunRecord& record = manifest.record;
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  TRY(console.PrintRestOfJobText(record, *blobs));
  const RunTests run = TRY(ReadTests(service, manifest, destinations, *blobs, /*is_alone=*/true));
  for (const Warning& warning : record.warnings) {
    console.Say(fmt::format("tine: warning: {}: {}", NameTask(warning.task, run.tests), OneLine(warning.text)));
  }
  TRY(SayWhatHappened(manifest, run, cluster, *blobs, console));
  // Before the search for the cause, so that whoever waits for them need not wait longer.
  const Result<> written = WriteFiles(service, manifest, run.tests, cluster, destinations, *blobs, console);
  if (NeedsCause(manifest, run) && !destinations.no_backtrace) {
    console.Say(LocateCause(service, manifest, cluster, memory_bytes));
  }
  const ExitCode code = ExitCodeFor(manifest, run, destinations, console);
  console.Say(console.Paint(abi::Stream::kStderr, record.status, DescribeOutcome(manifest)));
  TRY(written);
  TRY(console.status());
  return code;
}

Result<ExitCode> DeliverNight(RunService& service, const std::string& cluster, std::span<const RunSummary> runs,
                              const Destinations& destinations, Console& console) {
  NightDelivery night{service, cluster, destinations, console, LastRuns::Before(service, runs)};
  for (const RunSummary& run : runs) TRY(night.Add(run.id));
  if (!destinations.junit_file.empty()) {
    TRY(WriteJunitFile(destinations.junit_file, night.junit, std::bind_front(&NightDelivery::WriteSuites, &night)));
  }
  console.Say(fmt::format("\ntine: {} of the night's {} ok", night.ok_count, Counted(runs.size(), "run")));
  if (night.file_count == 0 && !destinations.only.empty()) {
    return Fail(ErrorKind::kNotFound, "none of the night's files matches --only {}", Quoted(destinations.only));
  }
  if (!destinations.result_file.empty()) TRY(WriteUserText(destinations.result_file, Dump(night.results, 2)));
  return night.code;
}

}  // namespace tine
