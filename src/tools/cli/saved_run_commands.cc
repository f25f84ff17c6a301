// `tine logs`, `steps`, `profile`, `cancel` and `rm`.
#include "base/quoted.h"
#include "base/worker_pool.h"
#include "cluster/catalog/census.h"
#include "execute/task/test_list.h"
#include "runs/run/run_id.h"
#include "runs/run/text_of_task.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/delivery.h"
#include "tools/cli/going_run.h"
#include "tools/cli/open_service.h"
#include "tools/cli/test_follower.h"
#include "tools/replay/checkpoint_cache.h"
#include "tools/replay/saved_run.h"
#include "tools/report/json.h"
#include "tools/report/outcome_text.h"
#include "tools/report/profile.h"

namespace tine {
namespace {

using enum abi::Stream;

struct Flags {
  std::string cluster;
  std::string run;
  std::string night;
  std::string task = "0";
  std::optional<std::string> test;  // To cancel.
  std::optional<std::string> file;
  bool follow = false;
  bool json = false;
};

// What a run in flight shows goes with its lead. Then `read` is called again, if the next lead has come as far.
Result<> ReadRecord(RunService& service, const Flags& flags,
                    const std::function<Result<>(const Manifest&, BlobSource&)>& read) {
  for (Manifest manifest = TRY(service.Describe(TRY(ResolveRun(service, flags.run))));;) {
    const RunRecord& record = manifest.record;
    if (record.status == RunStatus::kRunning && !record.reason.empty()) {
      return Fail(ErrorKind::kUnavailable, "run {} cannot be shown yet: {}", ToString(manifest.id), record.reason);
    }
    const Result<> done = read(manifest, *TRY(service.OpenBlobs(manifest)));
    if (done || done.error().kind != ErrorKind::kUnavailable || IsFinished(record.status)) return done;
    Manifest later = TRY(service.Describe(manifest.id));
    const RunRecord& next = later.record;
    if ((later.epoch == manifest.epoch && !IsFinished(next.status)) || next.step_count < record.step_count ||
        next.stdout_text.size < record.stdout_text.size || next.stderr_text.size < record.stderr_text.size) {
      return done;
    }
    manifest = std::move(later);
  }
}

// A cluster reads only that test's part of the record. False, having printed nothing, unless the run is a long list
// whose tests have all been joined, and the word is one of them.
Result<bool> PrintTestOfLongList(RunService& service, RunId run, const std::string& word, Console& console) {
  constexpr std::uint32_t kFewestTests = 1000;
  const RunSummary summary = TRY(service.Summarise(run));
  if (!IsAnswer(summary.status) || summary.test_count < kFewestTests) return false;
  const Manifest outline = TRY(service.Wait(run, {.file_prefix = "/"}));  // No file's name starts so.
  if (outline.record.leftovers.size > 0 || outline.record.step_count < summary.test_count) return false;
  const std::optional<TestInList> test = TRY(FindTestInList(outline.spec.job, *TRY(service.OpenBlobs(outline)), word));
  if (!test) return false;
  const Manifest manifest = TRY(service.Wait(run, {.file_prefix = test->name + "/"}));
  const auto print = [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) {
    console.Print(stream, AsText(text));
    return console.status();
  };
  TRY(ReadTextOfTest(manifest.record, *TRY(service.OpenBlobs(manifest)), *test, print));
  return true;
}

Result<> PrintTest(RunService& service, const Manifest& manifest, const Flags& flags, Console& console) {
  const TestInList test = TRY(FindListedTest(service, manifest, flags.task));
  return TestFollower(service, test, {flags.file, flags.follow, flags.json}, console).Print(manifest);
}

Result<> Logs(RunService& service, const Flags& flags, Console& console) {
  if (flags.file || flags.follow || flags.json) {
    return PrintTest(service, TRY(service.Describe(TRY(ResolveRun(service, flags.run)))), flags, console);
  }
  if (!flags.cluster.empty() && flags.task != "0" &&
      TRY(PrintTestOfLongList(service, TRY(ResolveRun(service, flags.run)), flags.task, console))) {
    return {};
  }
  TextPosition printed;  // Of the wanted text.
  std::optional<Manifest> of_test;
  const auto read = [&](const Manifest& manifest, BlobSource& blobs) -> Result<> {
    const TaskId wanted = TRY(FindTask(manifest, blobs, flags.task));
    const bool is_finished = IsFinished(manifest.record.status);
    const bool is_missing = is_finished && !TRY(HasTextOf(wanted, manifest.record, blobs));
    if (manifest.spec.job.tests && wanted.depth() == 1 && (!is_finished || is_missing)) {
      of_test = manifest;
      return {};
    }
    if (is_missing) {
      return Fail(ErrorKind::kNotFound, "run {0} joined no task {1}; `tine steps {0}` lists those it did",
                  ToString(manifest.id), flags.task);
    }
    TextPosition to_skip = printed;
    const auto print = [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) {
      const std::size_t skipped = std::min(to_skip[stream], text.size());
      to_skip[stream] -= skipped;
      printed[stream] += text.size() - skipped;
      if (skipped < text.size()) console.Print(stream, AsText(text.subspan(skipped)));
      return console.status();
    };
    TRY(ReadTextOfTask(manifest, blobs, wanted, print));
    if (printed[kStdout] + printed[kStderr] == 0 && !TRY(HasTextOf(wanted, manifest.record, blobs))) {
      return Fail(ErrorKind::kBadInput,
                  "run {} has not joined task {} yet; its text can be read once it has, or once the run has ended or "
                  "been cancelled",
                  ToString(manifest.id), flags.task);
    }
    return wanted.is_root() ? SayWhatIsUnfinished(manifest.record, blobs, console) : Result<>();
  };
  TRY(ReadRecord(service, flags, read));
  return of_test ? PrintTest(service, *of_test, flags, console) : Result<>();
}

Result<> Steps(RunService& service, const Flags& flags, Console& console) {
  std::vector<Step> steps;
  TRY(ReadRecord(service, flags, [&](const Manifest& manifest, BlobSource& blobs) -> Result<> {
    steps = TRY(ReadSteps(manifest.record, blobs));
    return {};
  }));
  std::string text;
  for (std::uint64_t number = 1; const Step& step : steps) {
    text += flags.json ? Dump(StepJson(number, step))
                       : fmt::format("{:>7}  {:12}  {:.16}{}\n", number, step.task.ToString(), step.digest.Hex(),
                                     step.failure ? "  failed: " + OneLine(*step.failure) : "");
    ++number;
  }
  console.Print(kStdout, text);
  return {};
}

Result<> ShowProfile(RunService& service, const Flags& flags, Console& console) {
  const Manifest manifest = TRY(service.Describe(TRY(ResolveRun(service, flags.run))));
  const RunRecord& record = manifest.record;
  if (!IsFinished(record.status)) {
    return Fail(ErrorKind::kBadInput, "run {0} is still {1}; `tine wait {0}` first", ToString(manifest.id),
                ToString(record.status));
  }
  const ProfileReport report = MakeProfileReport(record.stats, manifest.epoch);
  console.Print(kStdout, flags.json ? Dump(ProfileJson(report), 2) : ProfileText(report));
  return {};
}

Result<> CancelOneTest(RunService& service, const Flags& flags, Console& console) {
  const Manifest manifest = TRY(service.Describe(TRY(ResolveRun(service, flags.run))));
  const TestInList test = TRY(FindListedTest(service, manifest, *flags.test));
  const bool is_cancelled = TRY(CancelTest(service, manifest.id, test));
  if (flags.json) {
    console.Print(kStdout, Dump({{"run", ToString(manifest.id)}, {"name", test.name}, {"cancelled", is_cancelled}}));
  } else if (!is_cancelled) {
    console.Say(fmt::format("tine: test {} had ended, and keeps its verdict", Quoted(test.name)));
  }
  return {};
}

Result<> Cancel(RunService& service, const Flags& flags, Console& console) {
  TRY(CheckRunOrNight(flags.run, flags.night));
  if (flags.test) return CancelOneTest(service, flags, console);
  if (flags.night.empty()) return service.Cancel(TRY(ResolveRun(service, flags.run)));
  std::vector<RunSummary> runs = TRY(ResolveNight(service, flags.night));
  std::erase_if(runs, [](const RunSummary& run) { return IsFinished(run.status); });
  std::ranges::sort(runs, {}, &RunSummary::status);  // Or those that are queued would start.
  std::vector<Result<>> outcomes(runs.size());
  // Each waits while its run saves what had finished.
  ForEachWithService(service, flags.cluster, runs.size(), 1,
                     [&](RunService& own, std::size_t i) { outcomes[i] = own.Cancel(runs[i].id); });
  Result<> all;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (outcomes[i]) continue;
    console.Say(fmt::format("tine: run {}: {}", ToString(runs[i].id), outcomes[i].error().message));
    all = Fail(outcomes[i].error().kind, "the night's runs are cancelled, but for those above");
  }
  return all;
}

Result<> Remove(RunService& service, const Flags& flags, Console& console) {
  const RunId run = TRY(ResolveRun(service, flags.run));
  const std::vector<NodeId> unaware = TRY(service.Remove(run));
  CheckpointCache().Remove(run);
  if (unaware.empty()) return {};
  console.Say(
      fmt::format("tine: run {} is removed, but {} may not have heard of that yet, and may give it out while cut off "
                  "from etcd; start any of those that is down",
                  ToString(run), NameNodes(unaware)));
  return {};
}

}  // namespace

void AddSavedRunCommands(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  const auto add = [&](const std::string& name, const std::string& description, auto action) -> CLI::App& {
    CLI::App& command = command_line.Add(command_line.root(), name, description, [flags, action]() -> Result<ExitCode> {
      const std::unique_ptr<RunService> service = TRY(OpenService(flags->cluster));
      Console console;
      TRY(action(*service, *flags, console));
      TRY(console.status());
      return ExitCode::kOk;
    });
    AddClusterOption(command, flags->cluster);
    return command;
  };

  CLI::App& logs = add("logs", "Print the text that a run has so far", Logs);
  AddRunArgument(logs, flags->run);
  logs.add_option("--task", flags->task, "Only that task's, with what it joined")->type_name("NAME|ID");
  logs.add_flag("-f,--follow", flags->follow, "For a test of a list: go on printing until it has ended")
      ->needs("--task");
  logs.add_option("--file", flags->file, "For a test of a list: this file of its own, in place of its text")
      ->type_name("NAME")
      ->needs("--task");
  logs.add_flag("--json", flags->json, "For a test of a list: one JSON object a line, for each piece of text")
      ->needs("--task");

  CLI::App& steps = add("steps", "List a run's joins, in program order", Steps);
  AddRunArgument(steps, flags->run);
  steps.add_flag("--json", flags->json, "One JSON object a line");

  CLI::App& profile = add("profile", "Show where a run's time went, and what to change", ShowProfile);
  AddRunArgument(profile, flags->run);
  profile.add_flag("--json", flags->json, "As one JSON object");

  CLI::App& cancel = add("cancel", "Abort a run, or stop one of its tests, unless that has finished", Cancel);
  AddRunOrNight(cancel, flags->run, flags->night);
  cancel.add_option("--task", flags->test, "Only this test of its list; the others go on")
      ->type_name("NAME|ID")
      ->excludes("--night");
  cancel.add_flag("--json", flags->json, "Say whether the test was cancelled, as one JSON object")->needs("--task");
  AddRunArgument(add("rm", "Cancel a run, and put it in the cluster's bin; with no cluster, delete it", Remove),
                 flags->run);
}

}  // namespace tine
