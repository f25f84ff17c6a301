// `tine export` and `import`.
#include <unistd.h>

#include <set>

#include "base/mutex.h"
#include "base/scratch_folder.h"
#include "base/worker_pool.h"
#include "runs/run/run_id.h"
#include "tools/cli/backup.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/cli/user_file.h"
#include "tools/client/interruption.h"
#include "tools/client/removed_nodes.h"
#include "tools/client/standalone_service.h"
#include "tools/replay/export_file.h"
#include "tools/replay/remaker.h"
#include "tools/report/outcome_text.h"
#include "tools/why/rerun_job.h"
#include "tools/why/test_extract.h"

namespace tine {
namespace {

constexpr std::size_t kImportsAtOnce = 8;
constexpr std::size_t kLeastImportsOfAThread = 16;

struct Flags {
  std::string cluster;
  std::string run;
  std::string night;
  std::optional<std::string> task;
  std::filesystem::path file;
  bool all = false;
  bool no_trail = false;
};

bool CanReadBack(const std::filesystem::path& file) {
  std::error_code unknown;  // The reader will then say what is wrong.
  return !std::filesystem::is_other(file, unknown) && (access(file.c_str(), R_OK) == 0 || errno != EACCES);
}

Result<> ExportRun(RunService& service, RunId run, const std::filesystem::path& file, const Flags& flags) {
  const std::unique_ptr<SavedRun> saved = TRY(SavedRun::Open(service, run));
  const auto write = [&](ExportedTrail trail) {
    return WriteUserFile(file, std::bind_front(WriteExport, std::ref(*saved), ExportKind::kWhole, trail));
  };
  // What has gone into a pipe cannot be taken back.
  std::error_code ignored;
  const bool can_start_again = !std::filesystem::is_other(file, ignored);
  const ExportedTrail wanted = can_start_again ? ExportedTrail::kStreamed : ExportedTrail::kCopiedFirst;
  Result<> written = write(flags.no_trail ? ExportedTrail::kNone : wanted);
  if (!written && saved->has_lost_trail() && can_start_again) written = write(ExportedTrail::kNone);
  TRY(written);
  if (CanReadBack(file)) TRY(ExportFile::ReadBack(file, *saved));
  return {};
}

Result<> ExportTest(RunService& service, RunId run, const std::string& test, const Flags& flags) {
  std::error_code no_folder;  // ScratchFolder will then say so.
  const Interruption interruption;
  const ScratchFolder scratch = TRY(ScratchFolder::In(std::filesystem::temp_directory_path(no_folder)));
  const std::unique_ptr<RunService> home = TRY(OpenStandalone(scratch.path() / "home", {}));
  const RunId made = TRY(MakeRunOfOneTest(service, run, test, *home, interruption.token()));
  const std::optional<CommandPlace> commands = TRY(SavedJob::Read(*home, made))->list->commands;
  if (commands && !commands->listed_paths && !TRY(service.Summarise(run)).choice.empty())
    Console().Say("tine: warning: the export has the list's folder, with the files of any tests that the run left out");
  return ExportRun(*home, made, flags.file, flags);
}

Result<> ExportNight(RunService& service, const Flags& flags) {
  const std::vector<RunSummary> runs = TRY(ResolveNight(service, flags.night));
  if (const auto going = std::ranges::find_if_not(runs, IsFinished, &RunSummary::status); going != runs.end()) {
    return Fail(ErrorKind::kBadInput, "run {} is still going; wait for the night, or cancel it, first",
                ToString(going->id));
  }
  TRY(MakeUserFolder(flags.file));
  for (const RunSummary& run : runs) {
    TRY(ExportRun(service, run.id, ExportPath(flags.file, run.id), flags));
  }
  return SyncUserFiles({}, flags.file);
}

Result<ExitCode> Export(Flags flags) {
  if ((flags.all || !flags.night.empty()) && flags.file.empty()) flags.file = std::exchange(flags.run, {});
  if (flags.file.empty()) return Fail(ErrorKind::kBadInput, "FILE is required; see `tine export --help`");
  if (flags.all) {
    if (!flags.run.empty()) return Fail(ErrorKind::kBadInput, "--all takes a folder, and no RUN");
    TRY(BackUp(flags.cluster, flags.file));
    return ExitCode::kOk;
  }
  TRY(CheckRunOrNight(flags.run, flags.night));
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  if (flags.night.empty()) {
    const RunId run = TRY(ResolveRun(*service, flags.run));
    TRY(flags.task ? ExportTest(*service, run, *flags.task, flags) : ExportRun(*service, run, flags.file, flags));
  } else {
    TRY(ExportNight(*service, flags));
  }
  return ExitCode::kOk;
}

enum class Added : std::uint8_t { kWhole, kWithoutExpiredFiles, kIdIsTaken, kRefused };

// A diagnosis is shown to those who may read the runs that it tells of, so it is kept once all of them are in.
class ImportedDiagnoses {
 public:
  // From any thread.
  void Add(RunId run, const std::vector<Diagnosis>& exported) {
    const MutexLock lock(mutex_);
    if (!exported.empty()) by_run_[run] = exported;
  }

  // Any that a run has here stay. An error keeps back no other run's.
  Result<> Keep(const std::string& cluster) {
    const MutexLock lock(mutex_);
    if (by_run_.empty()) return {};
    const std::unique_ptr<RunService> service = TRY(OpenService(cluster));
    Result<> all;
    for (const auto& [run, exported] : by_run_) {
      if (const Result<> kept = KeepNew(*service, run, exported); !kept) all = kept;
      if (!all && all.error().kind == ErrorKind::kUnavailable) break;
    }
    return all;
  }

 private:
  static Result<> KeepNew(RunService& service, RunId run, const std::vector<Diagnosis>& exported) {
    const std::vector<Diagnosis> present = TRY(service.Describe(run)).diagnoses;
    for (const Diagnosis& diagnosis : exported) {
      if (std::ranges::count(present, diagnosis.task, &Diagnosis::task) == 0) TRY(service.Keep(run, diagnosis));
    }
    return {};
  }

  Mutex mutex_;
  std::map<RunId, std::vector<Diagnosis>> by_run_ GUARDED_BY(mutex_);
};

// With the diagnoses that the run has here, in place of the export's.
Result<> ImportWithDiagnoses(RunService& service, Manifest manifest, BlobSource& source, RunId original,
                             std::vector<Diagnosis> present) {
  manifest.diagnoses = std::move(present);
  return service.Import(manifest, source, original);
}

// Under the manifest's id.
Result<Added> TryToAdd(RunService& service, const Manifest& manifest, BlobSource& source, RunId original) {
  Result<Manifest> present = service.Describe(manifest.id);
  if (!present && present.error().kind == ErrorKind::kUnavailable) return std::unexpected(present.error());
  if (present) {
    // If it is lost, this import may bring it back. The service compares the two jobs in any case.
    const Result<JobSpec> job = service.JobOf(*present);
    if (!job && job.error().kind == ErrorKind::kUnavailable) return std::unexpected(job.error());
    present->spec.job = job.value_or(manifest.spec.job);
  }
  const auto essence = [](const Manifest& run) { return Encode(run.spec.job, run.record, run.input_log); };
  if (present && essence(*present) != essence(manifest)) return Added::kIdIsTaken;
  const Result<> added =
      ImportWithDiagnoses(service, manifest, source, original, present ? present->diagnoses : std::vector<Diagnosis>());
  if (!added && added.error().kind == ErrorKind::kNotFound) return Added::kRefused;  // For a run in the bin, say.
  TRY(added);
  return present && present->files_expired ? Added::kWithoutExpiredFiles : Added::kWhole;
}

// The ids that an earlier import had to pass over may have been freed since, by a purge.
// Returns how many ids come before the copy's, or 0 if there is none.
unsigned CountIdsBeforeCopy(RunService& service, const Manifest& manifest) {
  constexpr unsigned kIdsLookedAt = 3;
  RunId id = manifest.id;
  for (unsigned looked = 0; looked <= kIdsLookedAt; ++looked, id = service.IdAfter(id)) {
    const Result<Manifest> present = service.Describe(id);
    // A run that was lost here leaves no trace under its own id.
    const bool is_lost = !present && looked == 0 && present.error().kind == ErrorKind::kAbort;
    if (!present && !is_lost && present.error().kind != ErrorKind::kNotFound) break;
    if (present && !present->files_expired && Encode(present->record) == Encode(manifest.record)) return looked;
  }
  return 0;
}

enum class FirstId : bool { kOwn, kNew };

// The run keeps its id, unless that is or was another's here, or its files have expired under it.
// Then each import tries the same ids in turn, so one that is repeated finds the copy that it made.
Result<RunId> AddRun(RunService& service, ExportFile& file, FirstId first = FirstId::kOwn) {
  constexpr unsigned kMostRefusals = 64;  // Then it draws at random, since anyone could have taken those ids.
  Manifest manifest = file.manifest();
  const RunId original = manifest.id;
  const auto pass_id = [&] { manifest.id = service.IdAfter(manifest.id); };
  if (first == FirstId::kNew) pass_id();
  for (unsigned left = CountIdsBeforeCopy(service, manifest); left > 0; --left) pass_id();
  Added added = TRY(TryToAdd(service, manifest, file, original));
  for (unsigned refusals = 0; added != Added::kWhole && refusals < kMostRefusals;
       refusals += added == Added::kRefused) {
    pass_id();
    added = TRY(TryToAdd(service, manifest, file, original));
  }
  if (added == Added::kWhole) return manifest.id;
  // A new id may be refused until the service has learnt to draw for this era.
  constexpr unsigned kMostDraws = 5;
  for (unsigned draws = 1;; ++draws) {
    manifest.id = service.NewId();
    const Result<> imported = ImportWithDiagnoses(service, manifest, file, original, {});
    if (imported) return manifest.id;
    if (imported.error().kind != ErrorKind::kNotFound || draws == kMostDraws) return std::unexpected(imported.error());
  }
}

// A folder stands for the exports in it. If it has none, opening the path will say what is wrong.
std::set<std::filesystem::path> ExportsAt(const std::filesystem::path& path) {
  std::set<std::filesystem::path> files;
  for (const auto& [run, file] : ListExports(path).value_or(ExportsByRun())) files.insert(file);
  return files.empty() ? std::set{path} : files;
}

// Sets `is_held_up` if the cluster knows the run, and cannot tell whether it can read it.
Result<RunId> ImportFile(const std::filesystem::path& path, CheckedFiles& apart, const Flags& flags,
                         ImportedDiagnoses& diagnoses, bool& is_held_up) {
  ExportFile file = TRY(ExportFile::Open(path, apart));
  const Result<RunId> run = AddRun(*TRY(OpenService(flags.cluster)), file);
  if (run) {
    diagnoses.Add(*run, file.manifest().diagnoses);
    return run;
  }
  is_held_up =
      run.error().kind == ErrorKind::kUnavailable && TRY(OpenService(flags.cluster))->Summarise(file.manifest().id);
  if (!is_held_up && run.error().kind != ErrorKind::kBadInput) return run;
  return Fail(run.error().kind, "cannot import {}: {}", path.native(), run.error().message);
}

// By way of an export, which checks every byte and makes expired files again.
Result<RunId> ImportFromDisks(const RemovedNodes& nodes, const RemovedNodes::Wanted& wanted, const Flags& flags,
                              ImportedDiagnoses& diagnoses) {
  const auto open_remaker = [&](RunId run) { return OpenRemakerOnThisHost(nodes.OpenService({}), run); };
  std::error_code no_folder;  // ScratchFolder will then say so.
  const ScratchFolder scratch = TRY(ScratchFolder::In(std::filesystem::temp_directory_path(no_folder)));
  const std::filesystem::path path = ExportPath(scratch.path(), wanted.run);
  TRY(ExportRun(*nodes.OpenService(open_remaker), wanted.run, path, {.no_trail = true}));
  CheckedFiles apart;
  ExportFile file = TRY(ExportFile::Open(path, apart));
  const RunId run = TRY(AddRun(*TRY(OpenService(flags.cluster)), file, wanted.mends ? FirstId::kOwn : FirstId::kNew));
  diagnoses.Add(run, file.manifest().diagnoses);
  return run;
}

// A run of which some part is missing must not keep back the others.
Result<ExitCode> ImportDataFolders(const RemovedNodes& disks, const Flags& flags) {
  const std::vector<Fd> locks = TRY(disks.Lock());
  std::error_code no_folder;  // ScratchFolder will then say so.
  const ScratchFolder scratch = TRY(ScratchFolder::In(std::filesystem::temp_directory_path(no_folder)));
  const RemovedNodes nodes = TRY(disks.WithIndexesIn(scratch.path()));
  const auto [runs, removed_count] = TRY(nodes.ListWanted(*TRY(OpenService(flags.cluster))));
  Console console;
  if (removed_count > 0) {
    console.Say(
        fmt::format("tine: left out as removed: {}; to mend one that is in the bin, restore it and import again",
                    Counted(removed_count, "run")));
  }
  if (runs.empty()) console.Say(fmt::format("tine: {} has no finished run that is missing", flags.file.native()));
  std::size_t failed = 0;
  ImportedDiagnoses diagnoses;
  for (const RemovedNodes::Wanted& wanted : runs) {
    const Result<RunId> run = ImportFromDisks(nodes, wanted, flags, diagnoses);
    failed += !run;
    console.Say(run ? fmt::format("tine: run {} is now {}", ToString(wanted.run), ToString(*run))
                    : fmt::format("tine: cannot import run {}: {}", ToString(wanted.run), run.error().message));
    if (run) console.Print(abi::Stream::kStdout, ToString(*run) + "\n");
  }
  TRY(diagnoses.Keep(flags.cluster));
  TRY(console.status());
  if (failed == 0) return ExitCode::kOk;
  return Fail(ErrorKind::kAbort,
              "{} of {} runs were not imported; if other removed nodes have parts of them, put all their data folders "
              "in one folder, and import that",
              failed, runs.size());
}

// One damaged file, or one run whose holders are away, must not keep back the rest of a backup. Any other error would
// only come again.
Result<ExitCode> Import(const Flags& flags) {
  const RemovedNodes nodes = RemovedNodes::At(flags.file, flags.cluster);
  if (!nodes.data_folders.empty() && ListExports(flags.file).value_or(ExportsByRun()).empty())
    return ImportDataFolders(nodes, flags);
  std::set<std::filesystem::path> paths = ExportsAt(flags.file);
  const std::size_t threads =
      flags.cluster.empty() ? 1 : std::clamp<std::size_t>(paths.size() / kLeastImportsOfAThread, 1, kImportsAtOnce);
  Mutex mutex;
  Console console;
  Result<> last_error;
  ImportedDiagnoses diagnoses;
  const auto take_path = [&] {
    const MutexLock lock(mutex);
    return paths.empty() ? std::nullopt : std::optional(paths.extract(paths.begin()).value());
  };
  ForEachInParallel(threads, threads, [&](std::size_t /*thread*/) {
    CheckedFiles apart;
    while (const std::optional<std::filesystem::path> path = take_path()) {
      bool is_held_up = false;
      const Result<RunId> run = ImportFile(*path, apart, flags, diagnoses, is_held_up);
      const MutexLock lock(mutex);
      if (run) {
        console.Print(abi::Stream::kStdout, ToString(*run) + "\n");
        continue;
      }
      if (!last_error) console.Say("tine: " + last_error.error().message);
      last_error = std::unexpected(run.error());
      if (run.error().kind != ErrorKind::kBadInput && !is_held_up) paths.clear();
    }
  });
  const Result<> kept = diagnoses.Keep(flags.cluster);
  TRY(last_error);
  TRY(kept);
  TRY(console.status());
  return ExitCode::kOk;
}

}  // namespace

void AddExportCommands(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& write = command_line.Add(command_line.root(), "export", "Write one file that holds all of a run",
                                     [flags] { return Export(*flags); });
  AddRunOrNight(write, flags->run, flags->night);
  write.add_flag("--all", flags->all, "Add every finished run to a backup, which is a folder")->excludes("--night");
  write.add_option("--task", flags->task, "Only that test of a list, which this host runs again to take it out")
      ->type_name("NAME|ID")
      ->excludes("--night", "--all");
  // It gains a smaller file: a run of 21 core-minutes had a trail of 2,839 MB. It is off because with the trail, peek
  // and blame answered in about a second, and without it they run tasks again. Turn it on when size matters more, or
  // for an import into a cluster, which drops the trail. See journal/trail.md.
  write.add_flag("--no-trail", flags->no_trail, "Leave out what only makes peek, blame and debug quicker");
  CLI::App& read = command_line.Add(command_line.root(), "import", "Add an exported run, and print its id",
                                    [flags] { return Import(*flags); });
  for (CLI::App* command : {&write, &read}) {
    const std::string or_disk = command == &read ? ". Or the data folder of a node that was removed" : "";
    command->add_option("FILE", flags->file, "The exported run; for a night or a backup, a folder" + or_disk)
        ->required(command == &read)
        ->type_name("");
    AddClusterOption(*command, flags->cluster);
  }
}

}  // namespace tine
