// `tine debug`.
#include "execute/task/coverage_sum.h"
#include "tools/cli/command_line.h"
#include "tools/cli/delivery.h"
#include "tools/cli/open_past.h"
#include "tools/cli/open_service.h"
#include "tools/cli/output_files.h"
#include "tools/debug/gdb_session.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::optional<std::string> task;
  std::optional<StepNumber> step;
  bool at_end = false;
  std::filesystem::path out_folder;
};

Result<DebugTarget> FindTarget(SavedRun& saved, const Flags& flags) {
  if (flags.task.has_value() == flags.step.has_value()) {
    return Fail(ErrorKind::kBadInput, "give either --task ID or --step K; `tine steps {}` lists both", flags.run);
  }
  if (flags.task) return DebugTarget{saved.TaskNamed(TRY(FindTask(saved.manifest(), saved, *flags.task)))};
  const TaskId child = TRY(saved.StepAt(*flags.step)).task;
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

Result<ExitCode> DebugRun(const Flags& flags, const std::vector<std::string>& gdb_arguments) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const std::unique_ptr<SavedRun> saved = TRY(SavedRun::Open(*service, TRY(ResolveRun(*service, flags.run))));
  Console console;
  GdbSession session = {
      .target = TRY(FindTarget(*saved, flags)),
      .gdb_arguments = gdb_arguments,
      .run_to_end = !flags.out_folder.empty(),
      .on_text = [&](abi::Stream stream, ByteView text) { console.Print(stream, AsText(text)); },
  };
  TRY(PrepareDestinations({.out_folder = flags.out_folder}));
  WarnIfPerhapsNeverForked(*saved, session.target.task, console);
  const std::unique_ptr<PastRun> past =
      TRY(OpenPast(*saved, flags.cluster, {session.target.task, session.target.after_join}, console));
  const std::unique_ptr<PastTask> task = TRY(PastTask::Open(*past, session.target.task));
  if (flags.at_end) session.start = task->starts().back();
  session.target.at_end = flags.at_end;
  const GdbSessionEnd end = TRY(Debug(*task, session));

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
  command.add_flag("--end", flags->at_end, "Stop where the task fails or ends")->excludes("--step");
  command.add_option("--out", flags->out_folder, "After gdb, run the task to its end and save its files here")
      ->type_name("DIR");
  AddClusterOption(command, flags->cluster);
  command.footer("Arguments after -- go to gdb: tine debug RUN --task 0.17 -- -batch -ex continue -ex backtrace");
}

}  // namespace tine
