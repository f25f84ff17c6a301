// `tine debug`.
#include <ranges>

#include "execute/task/coverage_sum.h"
#include "tools/cli/command_line.h"
#include "tools/cli/delivery.h"
#include "tools/cli/open_past.h"
#include "tools/cli/open_service.h"
#include "tools/cli/output_files.h"
#include "tools/cli/when_flags.h"
#include "tools/debug/gdb_session.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::optional<std::string> task;
  std::optional<StepNumber> step;
  WhenFlags when;
  std::filesystem::path out_folder;
};

Result<DebugTarget> FindTarget(SavedRun& saved, const Flags& flags) {
  if (flags.task.has_value() == flags.step.has_value()) {
    return Fail(ErrorKind::kBadInput, "give either --task ID or --step K; `tine steps {}` lists both", flags.run);
  }
  if (flags.task) return DebugTarget{saved.TaskNamed(TRY(FindTask(saved.manifest(), saved, *flags.task)))};
  const TaskId child = TRY(saved.StepAt(*flags.step)).task;
  if (saved.manifest().spec.job.tests && child.Parent().is_root()) {
    return Fail(ErrorKind::kBadInput,
                "step {0} is the end of task {1} of a list, and none of the program's code runs after that; "
                "use `tine debug {2} --task {1}`, with --end to stop where it ends",
                *flags.step, child.ToString(), flags.run);
  }
  return DebugTarget{child.Parent(), child.number()};
}

// A file that the run has saved is read from there, which spares executing its maker.
Result<> WriteFilesOf(const TaskResult& result, PastRun& past, const std::filesystem::path& folder, Console& console) {
  const auto& recorded = past.saved().manifest().record.files;
  std::vector<Output> outputs;
  for (const auto& [name, file] : result.files) {
    if (IsCoverageWork(name)) continue;
    const bool is_saved = recorded.contains(name) && recorded.at(name) == file.contents;
    outputs.push_back({name, file.contents, is_saved ? TaskId() : file.maker});
  }
  return WriteOutputs(folder, outputs, past.blobs(), console);
}

// The record has joins, not forks. So nothing tells a parent that hangs from one that is still on its way to the fork.
void WarnIfPerhapsNeverForked(const SavedRun& saved, const TaskId& task, Console& console) {
  if (saved.manifest().record.status != RunStatus::kAborted || task.is_root()) return;
  if (saved.StepOf(task) || !saved.JoinsOf(task).empty()) return;
  console.Say(fmt::format(
      "tine: the run was aborted with no step of task {}, so task {} is run until it forks that; if it hangs first, "
      "press Ctrl-C and debug task {} itself",
      task.ToString(), task.Parent().ToString(), task.Parent().ToString()));
}

Result<GdbSessionEnd> DebugAfterEvaluation(const TaskMoment& moment, TaskTimeline& timeline, GdbSession session,
                                           Console& console) {
  const std::size_t generation = session.target.task.depth() - moment.task.depth();
  if (generation > 0 && session.run_to_end) {
    return Fail(ErrorKind::kBadInput, "that time is before the task was forked; give a later one, or leave out --out");
  }
  const std::vector<TaskStretch> stretches = TRY(timeline.StretchesUntil(moment.time));
  for (const TaskStretch& stretch : std::views::reverse(stretches)) {
    if (stretch.generation != generation || TRY(timeline.FirstEvaluationOf(stretch)) > moment.evaluation) continue;
    session.start = stretch.start;
    break;
  }
  session.target = {.task = moment.task, .after_evaluation = moment.evaluation};
  console.Say(fmt::format("tine: task {}, after its evaluation at time {}", moment.task.ToString(), moment.time));
  return Debug(timeline.task_of(moment), session);
}

Result<GdbSessionEnd> DebugAt(const WhenFlags& flags, PastRun& past, GdbSession session, Console& console) {
  const std::optional<When> when = flags.when();
  const auto debug = [&](PastTask& task) {
    session.target.at_end = when.has_value();
    if (when) session.start = task.starts().back();
    return Debug(task, session);
  };
  // Only a Verilated model is gone by the time that its task ends.
  const Program& program = *past.context().program;
  const bool has_models =
      SignalProbe::Symbols::Of(program) && !ModelClassesOf(program.elf()).value_or(abi::Range()).empty();
  if (!when || (!when->time && !has_models)) return debug(*TRY(PastTask::Open(past, session.target.task)));

  const auto timeline = TRY(TaskTimeline::Open(past, session.target.task, flags.evaluations));
  const Result<TaskMoment> moment = timeline->Find(*when);
  if (moment && !moment->is_at_end) return DebugAfterEvaluation(*moment, *timeline, session, console);
  const bool has_not_evaluated = !moment && moment.error().kind == ErrorKind::kBadInput;
  if (when->time || !has_not_evaluated) TRY(moment);
  return debug(timeline->task_of({session.target.task}));
}

Result<ExitCode> DebugRun(const Flags& flags, const std::vector<std::string>& gdb_arguments) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const std::unique_ptr<SavedRun> saved = TRY(SavedRun::Open(*service, TRY(ResolveRun(*service, flags.run))));
  Console console;
  const GdbSession session = {
      .target = TRY(FindTarget(*saved, flags)),
      .gdb_arguments = gdb_arguments,
      .run_to_end = !flags.out_folder.empty(),
      .on_text = [&](abi::Stream stream, ByteView text) { console.Print(stream, AsText(text)); },
  };
  TRY(PrepareDestinations({.out_folder = flags.out_folder}));
  WarnIfPerhapsNeverForked(*saved, session.target.task, console);
  const std::unique_ptr<PastRun> past =
      TRY(OpenPast(*saved, flags.cluster, {session.target.task, session.target.after_join}, console));
  const GdbSessionEnd end = TRY(DebugAt(flags.when, *past, session, console));

  if (session.run_to_end) {
    if (!end.result) return Fail(ErrorKind::kCancelled, "the task was stopped before its end, so it has no files");
    TRY(WriteFilesOf(*end.result, *past, flags.out_folder, console));
  }
  return end.gdb_succeeded ? ExitCode::kOk : ExitCode::kFailed;
}

}  // namespace

void AddDebugCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      command_line.Add(command_line.root(), "debug", "Open gdb on one task of a run",
                       [flags, &command_line] { return DebugRun(*flags, command_line.program_arguments()); });
  AddRunArgument(command, flags->run);
  command.add_option("--task", flags->task, "Stop at the first line of this task")->type_name("NAME|ID");
  command.add_option("--step", flags->step, "Stop in the joining task, just after this join")->type_name("K");
  AddWhenOptions(command, flags->when);
  command.get_option("--step")->excludes("--time")->excludes("--end");
  command.add_option("--out", flags->out_folder, "After gdb, run the task to its end and save its files here")
      ->type_name("DIR");
  AddClusterOption(command, flags->cluster);
  command.footer("Arguments after -- go to gdb: tine debug RUN --task 0.17 -- -batch -ex continue -ex backtrace");
}

}  // namespace tine
