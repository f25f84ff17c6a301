// `tine replay`.
#include <unistd.h>

#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/incomplete_answer.h"
#include "tools/cli/open_service.h"
#include "tools/cli/stepper.h"
#include "tools/client/interruption.h"
#include "tools/client/private_cluster.h"
#include "tools/replay/rerun.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::string task = "0";
  RerunOptions rerun;
  std::optional<unsigned> nodes;
  NodeResources resources;
  bool interactive = isatty(STDIN_FILENO) != 0 && isatty(STDOUT_FILENO) != 0;
};

struct ChosenSteps {
  std::uint64_t count = 0;
  StepNumber first = 1;
  StepNumber last = 0;
};

// The steps that are to be compared: those inside the task, and its own join.
Result<ChosenSteps> ChooseSteps(const SavedRun& saved, const TaskId& task, std::optional<StepNumber> last) {
  if (last) TRY(saved.CheckHasStep(*last));
  const StepNumber end = last.value_or(saved.step_count());
  if (task.is_root()) return ChosenSteps{end, 1, end};
  ChosenSteps chosen;
  for (StepNumber number = 1; number <= end; ++number) {
    if (!task.Contains(saved.steps()[number - 1].task)) continue;
    if (chosen.count++ == 0) chosen.first = number;
    chosen.last = number;
  }
  if (chosen.count > 0) return chosen;
  return Fail(ErrorKind::kBadInput, "run {0} has no step of task {1}{2}; `tine steps {0}` lists those it has",
              ToString(saved.manifest().id), task.ToString(), last ? fmt::format(" up to step {}", *last) : "");
}

Result<RerunOutcome> ReplayAll(SavedRun& saved, RunService& keeper, const Flags& flags, Console& console) {
  std::unique_ptr<PrivateCluster> cluster;
  if (flags.nodes) {
    cluster = TRY(PrivateCluster::Start(TRY(Home::DefaultFolder()), {flags.nodes, flags.resources}));
  }
  const Interruption interruption;
  return Rerun(saved, cluster ? cluster->service() : keeper, flags.rerun,
               {.on_progress = std::bind_front(&Console::ShowProgress, &console), .stop = interruption.token()});
}

Result<ReplayComparison> Compare(SavedRun& saved, const Flags& flags, const auto& verify) {
  const std::unique_ptr<PastRun> past = TRY(PastRun::Open(saved, {}, flags.resources.memory_bytes));
  ReplayComparison comparison = TRY(verify(*past));
  if (past->has_spared_before()) {
    Console().Say("tine: `before` was not run again, since the run has what it left; without --task, it is");
  }
  return comparison;
}

Result<RerunOutcome> ReplayTask(SavedRun& saved, const TaskId& task, StepNumber last, const Flags& flags) {
  auto [mismatch, omissions] = TRY(Compare(saved, flags, [&](PastRun& past) { return past.Verify(task, last); }));
  return RerunOutcome{.mismatch = std::move(mismatch), .omissions = std::move(omissions)};
}

// A report offers this command for a failure.
void SayFailure(const SavedRun& saved, const TaskId& task, const std::string& reason, const Flags& flags,
                Console& console) {
  console.Say(fmt::format("tine: it failed again: {}\n  to read its text: tine logs {} --task {}{}",
                          OneLine(reason.substr(0, reason.find('\n'))), ToString(saved.manifest().id),
                          IsPlainWord(flags.task) ? flags.task : task.ToString(), ClusterFlag(flags.cluster)));
}

Result<ExitCode> ReplayUnjoined(SavedRun& saved, const Leftover& child, const Flags& flags) {
  const auto [mismatch, omissions] =
      TRY(Compare(saved, flags, [&](PastRun& past) { return past.VerifyUnjoined(child); }));
  const char* const matching = omissions.empty() ? "its verdict, text and files match" : "its verdict matches";
  Console console;
  if (!mismatch && child.verdict == Leftover::Verdict::kFailed)
    SayFailure(saved, TaskId::Root().Child(child.first), child.reason, flags, console);
  console.Say(fmt::format("tine: replay of {}: {}", ToString(saved.manifest().id),
                          mismatch.value_or(fmt::format("the task was not joined; {} the record", matching))));
  return Conclude(mismatch ? ExitCode::kFailed : ExitCode::kOk, omissions, console);
}

Result<ExitCode> Replay(const Flags& flags) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster, flags.resources));
  const std::unique_ptr<SavedRun> saved =
      TRY(SavedRun::OpenWithoutSteps(*service, TRY(ResolveRun(*service, flags.run))));
  const TaskId name = TRY(FindTask(saved->manifest(), *saved, flags.task));
  if (!name.is_root()) TRY(saved->LoadSteps(flags.resources.memory_bytes));
  const TaskId task = saved->TaskNamed(name);
  const std::optional<Leftover> unjoined = TRY(FindUnjoined(saved->manifest().record, task, *saved));
  if (unjoined && !saved->StepOf(task) && !flags.rerun.last_step) return ReplayUnjoined(*saved, *unjoined, flags);
  const ChosenSteps steps = TRY(ChooseSteps(*saved, task, flags.rerun.last_step));
  Console console;
  const auto [mismatch, kept, omissions] =
      TRY(task.is_root() ? ReplayAll(*saved, *service, flags, console) : ReplayTask(*saved, task, steps.last, flags));

  const RunRecord& record = saved->manifest().record;
  std::optional<std::string> failure;
  if (task.is_root() && IsAnswer(record.status))
    failure = record.gist().cause.transform([](const Cause& cause) { return cause.reason; });
  if (const std::optional<StepNumber> step = saved->StepOf(task)) failure = TRY(saved->StepAt(*step)).failure;
  if (failure && !mismatch && !flags.rerun.last_step) SayFailure(*saved, task, *failure, flags, console);
  const std::string matching = steps.count == 1 ? "1 step matches" : fmt::format("all {} steps match", steps.count);
  console.Say(fmt::format("tine: replay of {}: {}", ToString(saved->manifest().id),
                          mismatch.value_or(matching + " the record")));
  if (mismatch) return ExitCode::kFailed;
  if (kept) console.Print(abi::Stream::kStdout, ToString(*kept) + "\n");
  const ExitCode code = Conclude(ExitCode::kOk, omissions, console);
  if (flags.interactive && steps.count > 0) {
    TRY(saved->LoadSteps());
    StepThrough(*TRY(PastRun::Open(*saved)), flags.rerun.last_step ? steps.last : steps.first, console);
  }
  return code;
}

}  // namespace

void AddReplayCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& replay =
      command_line.Add(command_line.root(), "replay", "Execute a run again, and compare every step with the record",
                       [flags] { return Replay(*flags); });
  AddRunArgument(replay, flags->run);
  replay.add_option("--task", flags->task, "Only that task and what it joined, on this host")->type_name("NAME|ID");
  replay.add_option("--to-step", flags->rerun.last_step, "Stop after this step")->type_name("K");
  replay.add_flag("--interactive,!--batch", flags->interactive,
                  "Then go through the steps, forward and back; by default, on a terminal");
  AddNodesOption(replay, flags->nodes, "Execute it on a cluster of this many nodes, started on this host for that");
  AddSizeOption(replay, "--trail", flags->rerun.trail_bytes,
                "Keep the replay as a run, with such a trail, and print its id")
      ->excludes("--task", "--nodes");
  AddResourceOptions(replay, flags->resources);
  AddClusterOption(replay, flags->cluster);
}

}  // namespace tine
