// `tine rerun`.
#include "net/deadline.h"
#include "runs/run/replay_name.h"
#include "runs/run/text_of_task.h"
#include "tools/cli/earlier_results.h"
#include "tools/cli/environment_flag.h"
#include "tools/cli/job_commands.h"
#include "tools/cli/open_service.h"
#include "tools/client/interruption.h"
#include "tools/client/local_world.h"
#include "tools/report/json.h"
#include "tools/why/rerun_job.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::optional<std::string> task;
  std::optional<std::string> program_of;
  std::optional<std::string> inputs_of;
  std::vector<std::string> environment;
  std::vector<std::string> arguments;
  bool replace_arguments = false;
  bool json = false;
  bool is_trial = false;
  std::optional<std::chrono::milliseconds> timeout;
  NodeResources resources;
  Destinations destinations;
};

Result<std::shared_ptr<const SavedJob>> Read(RunService& service, const std::string& run) {
  return SavedJob::Read(service, TRY(ResolveRun(service, run)));
}

Result<TestCase> ChooseTest(const SavedJob& saved, const Flags& flags) {
  if (saved.list && !flags.task)
    return Fail(ErrorKind::kBadInput, "give --task; `tine tests {}` lists them", ToString(saved.manifest.id));
  TestCase test = TRY(saved.Find(flags.task.value_or("0")));
  if (!test.task.is_root()) TRY(saved.CheckHasList());
  return test;
}

Result<> Change(RerunJob& rerun, RunService& service, const Flags& flags) {
  if (TRY(rerun.NeedsInputLog(service))) TRY(rerun.TakeInputLog(service));
  if (flags.inputs_of) TRY(rerun.TakeInputsOf(TRY(Read(service, *flags.inputs_of))));
  if (flags.program_of) TRY(rerun.TakeProgramOf(TRY(Read(service, *flags.program_of))));
  if (flags.replace_arguments) rerun.DropArguments();
  rerun.AddArguments(flags.arguments);
  rerun.SetVariables(TRY(ParseVariables(flags.environment)));
  return {};
}

// A listed test's text is among its files, but it is what a rerun is for. It begins with that of a shared boot.
Result<> PrintTextOfTest(RunService& service, const Manifest& manifest, Console& console) {
  const TaskId test = TaskId::Root().Child(0);
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  const TaskId task = TRY(HasTextOf(test, manifest.record, *blobs)) ? test : TaskId::Root();
  return ReadTextOfTask(manifest, *blobs, task, [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) {
    console.Print(stream, AsText(text));
    return console.status();
  });
}

Result<Json> RerunJson(RunService& service, const Manifest& manifest) {
  Json json = ResultJson(manifest);
  json["test"] = manifest.spec.job.tests
                     ? TestJson(TRY(ListTestCases(manifest, *TRY(service.OpenBlobs(manifest)))).front())
                     : Json();
  return json;
}

Result<ExitCode> Rerun(const Flags& flags) {
  TRY(DiscardEarlierReports(flags.destinations, {}));
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster, flags.resources));
  const std::shared_ptr<const SavedJob> saved = TRY(Read(*service, flags.run));
  const TestCase test = TRY(ChooseTest(*saved, flags));
  RerunJob rerun = RerunJob::Of(saved, test);
  TRY(Change(rerun, *service, flags));
  TRY(PrepareDestinations(flags.destinations));

  const Interruption interruption;
  const RunSpec spec{.name = std::string(flags.is_trial ? kTrialPrefix : kRerunPrefix) + ToString(saved->manifest.id),
                     .user = UserName(),
                     .priority = kPriorityOfWaitingUser,
                     .submit_time = WallClock(),
                     .timeout = flags.timeout ? flags.timeout : saved->manifest.spec.timeout,
                     .attended = true,
                     .trail_bytes = flags.is_trial ? std::optional<std::uint64_t>(0) : std::nullopt,
                     .choice = ChoiceOf(test)};
  const RunId run = TRY(rerun.Submit(*service, *service, spec));
  Console console;
  console.Say("tine: run " + ToString(run));
  if (flags.json || saved->list) console.WithholdJobText();
  Watcher watcher = WatchOn(console);
  watcher.world = TRY(OpenLocalWorld({}));
  watcher.stop = interruption.token();
  watcher.on_outage = SayOutagesOn(console);
  const Manifest manifest = TRY(StayWith(*service, run, watcher, console));
  if (flags.json) console.Print(abi::Stream::kStdout, Dump(TRY(RerunJson(*service, manifest))));
  if (flags.is_trial) return ExitCode::kOk;
  if (!flags.json && saved->list) TRY(PrintTextOfTest(*service, manifest, console));
  return Deliver(*service, flags.cluster, manifest, flags.destinations, console, flags.resources.memory_bytes);
}

}  // namespace

void AddRerunCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& rerun =
      command_line.Add(command_line.root(), "rerun", "Run a saved test again, with its seed; more arguments follow --",
                       [flags, &command_line] {
                         flags->arguments = command_line.program_arguments();
                         return Rerun(*flags);
                       });
  AddRunArgument(rerun, flags->run);
  rerun.add_option("--task", flags->task, "The test; a run that had no list is rerun whole")->type_name("NAME|ID");
  rerun.add_option("--program-of", flags->program_of, "With that run's program; for a command, its images")
      ->type_name("RUN");
  rerun.add_option("--inputs-of", flags->inputs_of, "With the files, arguments and keys that the test had in that run")
      ->type_name("RUN");
  rerun.add_option("--env", flags->environment, "Add or replace a variable; it may be given again")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  rerun.add_flag("--replace-args", flags->replace_arguments, "Give it only the arguments that follow --");
  rerun.add_flag("--json", flags->json, "Print the result, with the test's verdict, in place of its text");
  AddDestinationOptions(rerun, flags->destinations);
  AddResourceOptions(rerun, flags->resources);
  AddClusterOption(rerun, flags->cluster);
  // These two are how `tine why` starts its trials.
  rerun.add_flag("--trial", flags->is_trial)->group("");
  rerun.add_option("--timeout-ms", flags->timeout)->group("");
}

}  // namespace tine
