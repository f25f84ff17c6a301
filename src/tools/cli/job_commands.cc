// `tine run`, `submit` and `wait`.
#include "tools/cli/job_commands.h"

#include <thread>

#include "base/quoted.h"
#include "data/store/mirrors.h"
#include "net/deadline.h"
#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/delivery.h"
#include "tools/cli/earlier_results.h"
#include "tools/cli/job.h"
#include "tools/cli/open_service.h"
#include "tools/cli/output_files.h"
#include "tools/cli/refusals.h"
#include "tools/cli/tool_warning.h"
#include "tools/client/interruption.h"
#include "tools/client/private_cluster.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

constexpr std::int32_t kMaxPriority = 999;

constexpr double kMaxTimeoutSeconds = 1e9;

struct Flags {
  std::string cluster;
  JobFlags job;
  std::optional<unsigned> nodes;
  NodeResources resources;
  std::string run;
  std::string night;
  Destinations destinations;
};

// The record that it waits for may lack the files that none of the destinations needs.
Watcher WatchFor(const Destinations& destinations, Console& console) {
  constexpr std::string_view kPrefixOfNoFile = "/";
  const std::string_view glob = destinations.out_folder.empty() ? kPrefixOfNoFile : destinations.only;
  Watcher watcher = WatchOn(console);
  watcher.mirrors = destinations.mirrors;
  if (destinations.junit_file.empty()) watcher.file_prefix = glob.substr(0, glob.find_first_of("*?[\\"));
  return watcher;
}

// A cluster that is away for a while would otherwise go on with the run.
Result<> CancelPatiently(RunService& service, RunId run, Console& console) {
  constexpr std::chrono::seconds kPatience{90};
  const Deadline give_up = After(kPatience);
  const std::string warning = fmt::format("run {0} may go on until `tine cancel {0}` succeeds", ToString(run));
  for (bool is_first = true;; is_first = false) {
    const Result<> cancelled = service.Cancel(run);
    if (cancelled || cancelled.error().kind != ErrorKind::kUnavailable) return cancelled;
    if (Passed(give_up)) return Fail(ErrorKind::kUnavailable, "{}: {}", warning, cancelled.error().message);
    if (is_first) console.Say("tine: still trying; if you leave, " + warning);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

// Once the run exists.
void WarnIfPrivate(const Job& job, const std::string& cluster) {
  if (cluster.empty() || !job.private_file()) return;
  Console().Say(
      fmt::format("tine: warning: only you may read {}, so your groups cannot read this run; to share runs, "
                  "move that file away or let your group read it",
                  Quoted(job.private_file()->native())));
}

// Submits the job and stays with it. If we are interrupted, so is the run. The caller keeps `interruption`, so that
// whatever the run has to show is delivered whole.
Result<Manifest> Attend(Job& job, RunService& service, const std::string& cluster,
                        std::optional<Interruption>& interruption, Console& console, const Destinations* destinations,
                        PrivateCluster* own_nodes = nullptr) {
  TRY(job.Store(service, /*attended=*/true));
  interruption.emplace();  // The run exists before we hear that it does.
  const RunId run = TRY(job.Submit(service));
  if (own_nodes != nullptr) TRY(own_nodes->Announce(run, job.spec()));
  console.Say("tine: run " + ToString(run));
  WarnIfPrivate(job, cluster);
  Watcher watcher = destinations != nullptr ? WatchFor(*destinations, console) : WatchOn(console);
  watcher.world = job.world();
  watcher.stop = interruption->token();
  if (own_nodes == nullptr) watcher.on_outage = SayOutagesOn(console);  // Nobody would start our own again.
  return StayWith(service, run, watcher, console);
}

// Leaves the run in TINE_HOME, and no node behind.
Result<Manifest> AttendOnPrivateCluster(Job& job, RunService& home, const Flags& flags,
                                        std::optional<Interruption>& interruption, Console& console) {
  const std::unique_ptr<PrivateCluster> cluster =
      TRY(PrivateCluster::Start(TRY(Home::DefaultFolder()), {flags.nodes, flags.resources}));
  TRY(job.Store(home, /*attended=*/true));
  Manifest manifest = TRY(
      Attend(job, cluster->service(), /*cluster=*/"", interruption, console, /*destinations=*/nullptr, cluster.get()));
  manifest.spec.user = job.spec().user;  // That cluster knew only its administrator.
  return cluster->Keep(std::move(manifest));
}

// Whatever keeps the job from becoming a run is recorded in its night, unless the cluster cannot be reached.
Result<ExitCode> WithJob(const Flags& flags, Result<ExitCode> (*start)(const Flags&, RunService&, Job&)) {
  bool is_submitted = false;
  const Result<ExitCode> code = [&]() -> Result<ExitCode> {
    TRY(DiscardEarlierReports(flags.destinations, flags.job));
    const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster, flags.resources));
    Job job = TRY(Job::Prepare(flags.job, *service));
    WarnIfToolsCannotStart(flags.job.program, flags.cluster);
    for (const std::string& warning : job.warnings()) Console().Say("tine: warning: " + OneLine(warning));
    const Result<ExitCode> ended = start(flags, *service, job);
    is_submitted = job.is_submitted();
    return ended;
  }();
  if (code || is_submitted || code.error().kind == ErrorKind::kUnavailable) return code;
  return std::unexpected(RecordRefusal(flags.job, code.error(), flags.cluster));
}

Result<ExitCode> Run(const Flags& flags, RunService& service, Job& job) {
  Destinations destinations = flags.destinations;
  destinations.source_paths = job.source_paths();
  TRY(PrepareDestinations(destinations));
  Console console;
  std::optional<Interruption> interruption;
  if (flags.cluster.empty() && flags.nodes) {
    return Deliver(service, flags.cluster, TRY(AttendOnPrivateCluster(job, service, flags, interruption, console)),
                   destinations, console, flags.resources.memory_bytes);
  }
  if (!flags.cluster.empty() && (flags.nodes || flags.resources.any())) {
    console.Say("tine: --nodes, --slots and --memory have no effect on a cluster that is already up");
  }
  if (!destinations.out_folder.empty()) destinations.mirrors = std::make_shared<Mirrors>(destinations.out_folder);
  return Deliver(service, flags.cluster, TRY(Attend(job, service, flags.cluster, interruption, console, &destinations)),
                 destinations, console, flags.resources.memory_bytes);
}

Result<ExitCode> Submit(const Flags& flags, RunService& service, Job& job) {
  TRY(job.Store(service, /*attended=*/false));
  const RunId run = TRY(job.Submit(service));
  WarnIfPrivate(job, flags.cluster);
  Console console;
  console.Print(abi::Stream::kStdout, ToString(run) + "\n");
  TRY(console.status());
  return ExitCode::kOk;
}

// Runs that join the night meanwhile are waited for too.
Result<ExitCode> WaitForNight(RunService& service, const Flags& flags) {
  std::vector<RunSummary> runs = TRY(ResolveNight(service, flags.night));
  TRY(PrepareDestinations(flags.destinations));
  const auto is_going = [](const RunSummary& run) { return !IsFinished(run.status); };
  while (const std::size_t going = std::ranges::count_if(runs, is_going)) {
    Console().Say(fmt::format("tine: waiting for {} of the night's runs", going));
    for (const RunSummary& run : runs) {
      if (!is_going(run)) continue;
      Console console;
      const Result<Manifest> ended = service.Wait(run.id, {.on_progress = WatchOn(console).on_progress});
      if (!ended && ended.error().kind != ErrorKind::kNotFound) return std::unexpected(ended.error());
    }
    runs = TRY(ResolveNight(service, flags.night));
  }
  Console console;
  return DeliverNight(service, flags.cluster, runs, flags.destinations, console);
}

Result<Manifest> AwaitWhatIsWanted(RunService& service, RunId run, const Destinations& destinations, Console& console) {
  const std::string& glob = destinations.only;
  Manifest manifest = TRY(service.Wait(run, WatchFor(destinations, console)));
  if (glob.empty() || !ChooseOutputs(manifest.record, glob).empty()) return manifest;
  return service.Wait(run, WatchOn(console));  // The refusal counts them all.
}

Result<ExitCode> Wait(Flags flags) {
  TRY(DiscardEarlierReports(flags.destinations, flags.job));
  TRY(CheckRunOrNight(flags.run, flags.night));
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  flags.destinations.baseline = TRY(Baseline::Find(*service, flags.job.baseline));
  if (!flags.night.empty() && flags.job.baseline == flags.night) {
    return Fail(ErrorKind::kBadInput, "--baseline {} is the night itself; give an earlier one", flags.night);
  }
  if (!flags.night.empty()) return WaitForNight(*service, flags);
  const RunId run = TRY(ResolveRun(*service, flags.run));
  TRY(PrepareDestinations(flags.destinations));
  Console console;
  return Deliver(*service, flags.cluster, TRY(AwaitWhatIsWanted(*service, run, flags.destinations, console)),
                 flags.destinations, console);
}

// The parser alone would take "-1", and numbers too large to hold.
std::string CheckSeed(const std::string& text) {
  errno = 0;
  char* end = nullptr;
  std::strtoull(text.c_str(), &end, 0);
  const bool is_number = !text.empty() && std::isdigit(text[0]) != 0 && *end == '\0' && errno == 0;
  return is_number ? "" : fmt::format("'{}' is not a number from 0 to 2^64 - 1", text);
}

std::string CheckTimeout(const std::string& text) {
  const double seconds = std::strtod(text.c_str(), nullptr);
  return seconds > 0 && seconds <= kMaxTimeoutSeconds ? "" : fmt::format("'{}' is not a positive number", text);
}

void AddJobOptions(CLI::App& command, Flags& flags) {
  JobFlags& job = flags.job;
  command
      .add_option("PROGRAM", job.program,
                  "Built with `tine c++`, unless all tests are commands; its arguments follow --")
      ->type_name("");
  command.add_option("--tests", job.tests, "Run the program once for each test of this list, which is TOML")
      ->type_name("FILE");
  command.add_option("--only", job.only, "Only the tests whose names match this; it may be given again")
      ->type_name("GLOB")
      ->allow_extra_args(false)
      ->needs("--tests");
  command.add_option("--tag", job.tags, "Only the tests that have this tag; it may be given again, for either")
      ->type_name("TAG")
      ->allow_extra_args(false)
      ->needs("--tests");
  command.add_option("--seed-multiplier", job.seed_multiplier, "Multiply each count of seeds in the list by this")
      ->type_name("X")
      ->needs("--tests");
  command.add_option("--failed-in", job.failed_in, "Only the tests that did not pass in that run, and with its seed")
      ->type_name("RUN")
      ->needs("--tests");
  command.add_option("--input", job.inputs, "A file or folder that the program finds as NAME, and at /in/NAME")
      ->type_name("[NAME=]PATH")
      ->allow_extra_args(false);
  command.add_option("--live", job.live, "A file that `tine run` serves to tine::io::read, as it is at each read")
      ->type_name("NAME=PATH")
      ->allow_extra_args(false);
  command.add_option("--env", job.environment, "A variable of the program's environment; it may be given again")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  command.add_option("--seed", job.seed, "Decides all randomness; by default it is fresh")
      ->type_name("N")
      ->check(CheckSeed);
  command.add_option("--input-log", job.input_log, "Take every logged value from that run, the seed included")
      ->type_name("RUN");
  command.add_option("--name", job.name,
                     "Shown by `tine ls`, and matches a job from night to night; by default the program's");
  AddNightOption(command, job.night, "Group it with other runs, for ls, wait, cancel and export");
  command.add_option("--label", job.labels, "Kept with the run, such as commit=7f3a9c; it may be given again")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  AddBaselineOption(command, job.baseline);
  command.add_option("--priority", job.priority, "Among your own runs on a cluster, higher goes first; by default 0")
      ->type_name("N")
      ->check(CLI::Range(-kMaxPriority, kMaxPriority));
  // It ends a hang that max_ticks cannot, as in a prebuilt library; there is no gain to measure. It is off because an
  // abort by the clock is not repeatable, and no one limit fits all jobs. Set it for jobs that nobody watches. See
  // journal/bugs/H10-hangs-past-max-ticks.md.
  command.add_option("--timeout", job.timeout_seconds, "Abort the run if it takes longer")
      ->type_name("SECONDS")
      ->check(CheckTimeout);
  // It spares the cluster a night of tests that all fail alike; there is no gain to measure. It is off because a night
  // is for finding every failure. Give it in a gate before a merge. See journal/live-tests.md.
  command.add_option("--max-failures", job.most_failures, "Abort the run once this many of its tests have failed")
      ->type_name("N")
      ->check(CLI::Range(1U, 1'000'000'000U).description(""))
      ->needs("--tests");
  AddSizeOption(command, "--stack", job.stack_bytes, "Each task's stack, such as 64M; by default 8M");
  // It catches a bit that flips in a running task, which nothing else can. It is off because it doubles the processor
  // time, and each pass has half of the nodes. Give it for sign-off runs, and on hosts without ECC memory. See
  // journal/verifying.md.
  command.add_flag("--verify", job.verify, "Give an answer only if a replay on other nodes matches it");
  AddSizeOption(command, "--trail", job.trail_bytes,
                "Keep up to this much for peek and debug; by default 4M a core-second");
  AddResourceOptions(command, flags.resources);
  AddClusterOption(command, flags.cluster);
}

}  // namespace

Result<Manifest> StayWith(RunService& service, RunId run, const Watcher& watcher, Console& console) {
  Result<Manifest> manifest = service.Wait(run, watcher);
  if (manifest || !watcher.stop.stop_requested()) return manifest;
  TRY(CancelPatiently(service, run, console));
  return service.Wait(run, WatchOn(console));
}

void AddDestinationOptions(CLI::App& command, Destinations& destinations) {
  command.add_option("--out", destinations.out_folder, "Write the run's /out files here")->type_name("DIR");
  command.add_option("--result", destinations.result_file, "Write the status, hashes and statistics, as JSON")
      ->type_name("FILE");
  command
      .add_option("--junit", destinations.junit_file, "Write one JUnit test case for each test, or child of the root")
      ->type_name("FILE");
  // It lets CI pass a change while older failures are open; there is no gain to measure. It is off because a failure
  // should fail the command. Give it in a gate before a merge, with --baseline. See journal/waivers.md.
  command.add_option("--fail-on", destinations.fail_on, "With new, exit with 0 if the baseline had every failure too")
      ->type_name("any|new")
      ->check(CLI::IsMember({"any", "new"}).description(""));
  // It gains up to 5 s after a failure or a conflict; the usual gain was not measured. It is off because the source
  // lines are what one wants next. Turn it on in a script that reads only the result. See journal/debugger.md.
  command.add_flag("--no-backtrace", destinations.no_backtrace,
                   "After a failure or a conflict, do not run tasks again to find source lines");
}

void AddJobCommands(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  const auto add = [&](const std::string& name, const std::string& description, auto action) -> CLI::App& {
    return command_line.Add(command_line.root(), name, description, [flags, action, &command_line] {
      flags->job.arguments = command_line.program_arguments();
      const Destinations& to = flags->destinations;
      flags->job.destinations = {to.out_folder, to.result_file, to.junit_file};
      flags->job.is_gate = to.fail_on == "new";
      return action(*flags);
    });
  };

  CLI::App& run = add("run", "Submit a job, wait for it, and print its text",
                      [](const Flags& given) { return WithJob(given, Run); });
  AddJobOptions(run, *flags);
  AddNodesOption(run, flags->nodes, "Run on a cluster of this many nodes, started on this host for this run");
  AddDestinationOptions(run, flags->destinations);

  const auto submit = [](const Flags& given) { return WithJob(given, Submit); };
  AddJobOptions(add("submit", "Submit a job, print the run's id, and return", submit), *flags);

  CLI::App& wait = add("wait", "Wait for a run, or fetch a finished one, and print its text", Wait);
  AddRunOrNight(wait, flags->run, flags->night);
  AddDestinationOptions(wait, flags->destinations);
  AddBaselineOption(wait, flags->job.baseline);
  wait.add_option("--only", flags->destinations.only, "Write only the files whose test, folder or name matches this")
      ->type_name("GLOB")
      ->needs("--out");
  AddClusterOption(wait, flags->cluster);
}

}  // namespace tine
