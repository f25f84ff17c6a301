// `tine export` and `import`.
#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/cli/user_file.h"
#include "tools/replay/export_file.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::filesystem::path file;
  bool no_trail = false;
};

Result<ExitCode> Export(const Flags& flags) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const std::unique_ptr<SavedRun> saved = TRY(SavedRun::Open(*service, TRY(ResolveRun(*service, flags.run))));
  const auto write = [&](ExportedTrail trail) {
    return WriteUserFile(flags.file, std::bind_front(WriteExport, std::ref(*saved), trail));
  };
  // What has gone into a pipe cannot be taken back.
  std::error_code ignored;
  const bool can_start_again = !std::filesystem::is_other(flags.file, ignored);
  const ExportedTrail wanted = can_start_again ? ExportedTrail::kStreamed : ExportedTrail::kCopiedFirst;
  Result<> written = write(flags.no_trail ? ExportedTrail::kNone : wanted);
  if (!written && saved->has_lost_trail() && can_start_again) written = write(ExportedTrail::kNone);
  TRY(written);
  return ExitCode::kOk;
}

// The run keeps its id, unless that is or was another's here.
Result<RunId> AddRun(RunService& service, ExportFile& file) {
  Manifest manifest = file.manifest();
  Result<Manifest> present = service.Describe(manifest.id);
  if (!present && present.error().kind == ErrorKind::kUnavailable) return std::unexpected(present.error());
  if (present) {
    // If it is lost, this import may bring it back. The service compares the two jobs in any case.
    const Result<JobSpec> job = service.JobOf(*present);
    if (!job && job.error().kind == ErrorKind::kUnavailable) return std::unexpected(job.error());
    present->spec.job = job.value_or(manifest.spec.job);
  }
  const auto essence = [](const Manifest& run) { return Encode(run.spec.job, run.record, run.input_log); };
  if (present && essence(*present) != essence(manifest)) manifest.id = service.NewId();
  Result<> added = service.Import(manifest, file);
  // The old id may be in the bin, and the next one be refused until the service has learnt to draw for this era.
  constexpr unsigned kMostDraws = 4;
  for (unsigned draws = 0; draws < kMostDraws && !added && added.error().kind == ErrorKind::kNotFound; ++draws) {
    manifest.id = service.NewId();
    added = service.Import(manifest, file);
  }
  TRY(added);
  return manifest.id;
}

Result<ExitCode> Import(const Flags& flags) {
  ExportFile file = TRY(ExportFile::Open(flags.file));
  const RunId run = TRY(AddRun(*TRY(OpenService(flags.cluster)), file));
  Console console;
  console.Print(abi::Stream::kStdout, ToString(run) + "\n");
  TRY(console.status());
  return ExitCode::kOk;
}

}  // namespace

void AddExportCommands(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& write = command_line.Add(command_line.root(), "export", "Write one file that holds all of a run",
                                     [flags] { return Export(*flags); });
  AddRunArgument(write, flags->run);
  // It gains a smaller file: a run of 21 core-minutes had a trail of 2,839 MB. It is off because with the trail, peek
  // and blame answered in about a second, and without it they run tasks again. Turn it on when size matters more, or
  // for an import into a cluster, which drops the trail. See journal/trail.md.
  write.add_flag("--no-trail", flags->no_trail, "Leave out what only makes peek, blame and debug quicker");
  CLI::App& read = command_line.Add(command_line.root(), "import", "Add an exported run, and print its id",
                                    [flags] { return Import(*flags); });
  for (CLI::App* command : {&write, &read}) {
    command->add_option("FILE", flags->file, "The exported run")->required()->type_name("");
    AddClusterOption(*command, flags->cluster);
  }
}

}  // namespace tine
