// `tine debug`.
#include <ranges>

#include "execute/task/coverage_sum.h"
#include "execute/task/step_record.h"
#include "execute/task/test_list.h"
#include "tools/cli/command_line.h"
#include "tools/cli/command_target.h"
#include "tools/cli/delivery.h"
#include "tools/cli/going_run.h"
#include "tools/cli/open_past.h"
#include "tools/cli/open_service.h"
#include "tools/cli/output_files.h"
#include "tools/cli/when_flags.h"
#include "tools/debug/gdb_session.h"
#include "tools/replay/task_end.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::optional<std::string> task;
  std::optional<StepNumber> step;
  WhenFlags when;
  CommandFlags command;
  std::filesystem::path out_folder;
};

Result<DebugTarget> FindTarget(SavedRun& saved, const Flags& flags, Console& console) {
  if (flags.task.has_value() == flags.step.has_value()) {
    return Fail(ErrorKind::kBadInput, "give either --task ID or --step K; `tine steps {}` lists both", flags.run);
  }
  if (flags.task) return DebugTarget{saved.TaskNamed(TRY(FindTask(saved.manifest(), saved, *flags.task)))};
  const TaskId child = TRY(saved.StepAt(*flags.step)).task;
  if (saved.manifest().spec.job.tests && child.Parent().is_root()) {
    console.Say(
        fmt::format("tine: the root of a list stands still while its tests run; for the test of step {}, use "
                    "`tine debug {} --task {}`, with --end to stop where it ends",
                    *flags.step, flags.run, child.ToString()));
  }
  return DebugTarget{child.Parent(), child.number()};
}

// A file that the run has saved is read from there, which spares executing its maker.
Result<> WriteFilesOf(const TaskResult& result, PastRun& past, const std::filesystem::path& folder, Console& console) {
  const auto& recorded = past.saved().manifest().record.files;
  std::vector<Output> outputs;
  for (const auto& [name, file] : result.files) {
    if (IsCoverageWork(name) || IsKeptForReplay(name)) continue;
    const bool is_saved = recorded.contains(name) && recorded.at(name) == file.contents;
    outputs.push_back({name, file.contents, is_saved ? TaskId() : file.maker});
  }
  TakeNotes(outputs);
  return WriteOutputs(folder, outputs, past.blobs(), console);
}

// The record has the forks only of tasks that were under way. Nothing tells whether another hangs before its fork.
Result<> CheckWasForked(const SavedRun& saved, const TaskId& task, Console& console) {
  const RunRecord& record = saved.manifest().record;
  if (record.status != RunStatus::kAborted || task.is_root()) return {};
  if (saved.StepOf(task) || !saved.JoinsOf(task).empty()) return {};
  if (record.children_forked && TaskId::FirstTryOf(task.AncestorAt(1).number()) >= *record.children_forked) {
    return Fail(ErrorKind::kBadInput,
                "there is no task {}: when the run was aborted, the root had forked {} of its children; debug task 0 "
                "to see why",
                task.ToString(), *record.children_forked);
  }
  for (TaskId child = task; child.depth() > 1; child = child.Parent()) {
    const auto forked = record.forked_by_others.find(child.Parent());
    if (forked == record.forked_by_others.end() || TaskId::FirstTryOf(child.number()) < forked->second) continue;
    return Fail(ErrorKind::kBadInput,
                "there is no task {0}: when the run was aborted, task {1} had forked {2} of its children; debug task "
                "{1} to see why",
                task.ToString(), child.Parent().ToString(), forked->second);
  }
  if (task.depth() == 1 ? record.children_forked.has_value() : record.forked_by_others.contains(task.Parent()))
    return {};
  console.Say(fmt::format(
      "tine: the run was aborted with no step of task {}, so task {} is run until it forks that; if it hangs first, "
      "press Ctrl-C and debug task {} itself",
      task.ToString(), task.Parent().ToString(), task.Parent().ToString()));
  return {};
}

// Such a root never stops in `main`, and would go on to run the tests that may have hung.
Result<> CheckCanStop(SavedRun& saved, const DebugTarget& target) {
  const Manifest& manifest = saved.manifest();
  if (!target.task.is_root() || target.after_join || IsAnswer(manifest.record.status) || !manifest.spec.job.tests ||
      TRY(ReadTestList(manifest.spec.job, saved)).boot) {
    return {};
  }
  return Fail(
      ErrorKind::kBadInput,
      "the root of a list with no shared boot runs none of the program; debug a test that `tine tests {}` lists",
      ToString(manifest.id));
}

// A command that did not end may never, and nor may the `before` of a bench.
Result<> AllowForNoEnd(PastRun& past, const TaskId& task, std::optional<CommandSession>& command, Console& console) {
  const RunContext& context = past.context();
  if (!context.job.tests || task.is_root() || TRY(HasEndedInRun(past, task))) return {};
  if (!command) {
    const TestList& list = *TRY(context.test_list->Read(context.job, past.blobs()));
    const std::uint32_t test = task.AncestorAt(1).number();
    if (test < list.tests.size() && list.setups[list.tests[test].setup].before) {
      console.Say("tine: the test's `before` runs first; if that is what hangs, press Ctrl-C and give --part before");
    }
    return {};
  }
  if (command->choice.at_end) {
    return Fail(ErrorKind::kBadInput,
                "task {} did not end in the run, and may never; leave out --end, and then `continue` and press Ctrl-C",
                task.ToString());
  }
  command->choice.has_end = false;
  if (command->choice.process.empty()) {
    console.Say("tine: the test did not end, so this is its first process; --process NAME opens another");
  }
  return {};
}

Result<GdbSessionEnd> DebugAfterEvaluation(const TaskMoment& moment, TaskTimeline& timeline, GdbSession session,
                                           Console& console) {
  if (moment.task != session.target.task && session.run_to_end) {
    return Fail(ErrorKind::kBadInput, "that time is before the task was forked; give a later one, or leave out --out");
  }
  const DebugMoment destination = TRY(DebugMoment::Of(timeline, session.target.task, Match::At(moment)));
  session.start = destination.start;
  session.target = destination.target;
  console.Say("tine: " + destination.description);
  return Debug(*destination.task, session);
}

Result<GdbSessionEnd> DebugAt(const WhenFlags& flags, PastRun& past, GdbSession session, Console& console) {
  std::optional<When> when = flags.when();
  const TaskId id = session.target.task;
  const auto debug = [&](PastTask& task) {
    session.target.at_end = when.has_value();
    if (when) session.start = task.starts().back();
    return Debug(task, session);
  };
  const auto opened = TaskTimeline::Open(past, id, flags.evaluations);
  if (!opened) {
    if (flags.time) return std::unexpected(opened.error());
    session.signals = std::unexpected(opened.error());
    return debug(*TRY(PastTask::Open(past, id)));
  }
  TaskTimeline& timeline = **opened;
  SignalCommands signals(timeline, id, flags.evaluations);
  session.signals = &signals;
  Omissions doubts;
  if (flags.end) when = TRY(WhereItFailed(past.saved(), id, timeline, doubts, console));
  for (const std::string& doubt : doubts) console.Say("tine: " + doubt);

  // Only a Verilated model is gone by the time that its task ends.
  const bool has_models = !ModelClassesOf(timeline.program().elf()).value_or(abi::Range()).empty();
  if (when && (when->time || has_models)) {
    const Result<TaskMoment> moment = timeline.Find(*when);
    if (moment && !moment->is_at_end) return DebugAfterEvaluation(*moment, timeline, session, console);
    const bool has_not_evaluated = !moment && moment.error().kind == ErrorKind::kBadInput;
    if (when->time || !has_not_evaluated) TRY(moment);
  }
  return debug(timeline.task_of({id}));
}

Result<ExitCode> DebugRun(const Flags& flags, const std::vector<std::string>& gdb_arguments) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const std::unique_ptr<SavedRun> saved =
      TRY(OpenRunOfTask(*service, TRY(ResolveRun(*service, flags.run)), flags.task));
  Console console;
  const GdbSession session = {
      .target = TRY(FindTarget(*saved, flags, console)),
      .gdb_arguments = gdb_arguments,
      .run_to_end = !flags.out_folder.empty(),
      .on_text = [&](abi::Stream stream, ByteView text) { console.Print(stream, AsText(text)); },
  };
  TRY(PrepareDestinations({.out_folder = flags.out_folder}));
  TRY(CheckCanStop(*saved, session.target));
  TRY(CheckWasForked(*saved, session.target.task, console));
  const std::unique_ptr<PastRun> past =
      TRY(OpenPast(*saved, flags.cluster, {session.target.task, session.target.after_join}, console));
  std::optional<CommandSession> command = TRY(FindCommandToDebug(*past, session, flags.command, flags.when));
  TRY(AllowForNoEnd(*past, session.target.task, command, console));
  const GdbSessionEnd end = TRY(command ? DebugCommand(*past, *command) : DebugAt(flags.when, *past, session, console));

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
  command.add_option("--process", flags->command.process, "Of a command: this one, rather than the one that failed")
      ->type_name("NAME|PID");
  command.add_option("--part", flags->command.part, "Of a bench with steps: this command, rather than the bench")
      ->check(CLI::IsMember({"before", "after"}));
  command.add_option("--out", flags->out_folder, "After gdb, run the task to its end and save its files here")
      ->type_name("DIR");
  AddClusterOption(command, flags->cluster);
  command.footer("Arguments after -- go to gdb: tine debug RUN --task 0.17 -- -batch -ex continue -ex backtrace");
}

}  // namespace tine
