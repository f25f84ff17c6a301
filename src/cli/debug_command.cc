// `tine debug`.
#include "cli/command_line.h"
#include "cli/delivery.h"
#include "cli/open_past.h"
#include "cli/open_service.h"
#include "debug/gdb_session.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::optional<std::string> task;
  std::optional<StepNumber> step;
  std::filesystem::path out_folder;
};

Result<DebugTarget> FindTarget(const SavedRun& saved, const Flags& flags) {
  if (flags.task.has_value() == flags.step.has_value()) {
    return Fail(ErrorKind::kBadInput, "give either --task ID or --step K; `tine steps {}` lists both", flags.run);
  }
  if (flags.task) return DebugTarget{saved.TaskNamed(TRY(ParseTask(*flags.task)))};
  const TaskId child = TRY(saved.StepAt(*flags.step)).task;
  return DebugTarget{child.Parent(), child.number()};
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
  const std::unique_ptr<PastRun> past =
      TRY(OpenPast(*saved, flags.cluster, {session.target.task, session.target.after_join}, console));
  const GdbSessionEnd end = TRY(Debug(*past, session));

  if (session.run_to_end) {
    if (!end.result) return Fail(ErrorKind::kCancelled, "the task was stopped before its end, so it has no files");
    std::map<std::string, FileRef> files;
    for (const auto& [name, file] : end.result->files) files.emplace(name, file.contents);
    TRY(WriteOutputs(flags.out_folder, files, past->blobs(), console));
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
  command.add_option("--task", flags->task, "Stop at the first line of this task")->type_name("ID");
  command.add_option("--step", flags->step, "Stop in the joining task, just after this join")->type_name("K");
  command.add_option("--out", flags->out_folder, "After gdb, run the task to its end and save its files here")
      ->type_name("DIR");
  AddClusterOption(command, flags->cluster);
  command.footer("Arguments after -- go to gdb: tine debug RUN --task 0.17 -- -batch -ex continue -ex backtrace");
}

}  // namespace tine
