#include "tools/client/orphaned_run.h"

#include <fcntl.h>
#include <sys/file.h>

#include "cluster/catalog/saved_progress.h"
#include "compute/engine/saved_answers.h"
#include "compute/engine/shown_text.h"
#include "runs/run/run_id.h"
#include "tools/client/host_file.h"
#include "tools/client/shown_folder.h"
#include "tools/client/stopped_nodes.h"

namespace tine {
namespace {

constexpr const char* kDied = "the process that was running it died";

// The blobs of saved tasks: in their packs, or else in the vault as they are.
class SavedBlobs final : public BlobSource {
 public:
  explicit SavedBlobs(Vault& vault) : vault_(vault) {}

  void Add(const PackContents& contents) {
    for (const TaskId& task : contents.tasks) pack_of_[task] = contents.pack;
  }

  Result<Blob> Get(const Ref& ref) override {
    const auto found = pack_of_.find(ref.origin);
    if (found == pack_of_.end()) return vault_.Get(ref);
    if (!reader_ || open_ != found->second) {
      reader_ = TRY(PackReader::Open(vault_, found->second));
      open_ = found->second;
    }
    return reader_->Contains(ref.hash) ? reader_->Get(ref) : vault_.Get(ref);
  }

 private:
  Vault& vault_;
  std::map<TaskId, Pack> pack_of_;
  Pack open_;
  std::optional<PackReader> reader_;
};

// Brings the packs from `stored` into the vault. The tasks of one that is lost count as unfinished.
Result<Salvage> GatherSaved(const SavedProgress& progress, BlobSource& stored, Vault& vault) {
  auto blobs = std::make_unique<SavedBlobs>(vault);
  std::vector<schedule::Finished> answers = TRY(progress.ReadQuickAnswers(stored));
  PackedFiles packed;
  const auto add = [&](const PackContents& contents) -> Result<> {
    TRY(vault.CopyFile(contents.pack.file, stored));
    if (contents.answers.size > 0) {
      PackReader reader = TRY(PackReader::Open(vault, contents.pack));
      std::ranges::move(TRY(ReadAnswersIn(reader, contents)), std::back_inserter(answers));
    }
    blobs->Add(contents);
    packed.Add(contents.pack, contents.files);
    if (contents.checkpoints) packed.checkpoints.push_back(*contents.checkpoints);
    return {};
  };
  TRY(progress.VisitPacks(stored, [&](const PackContents& contents, std::span<const Member> /*holders*/) {
    const Result<> added = add(contents);
    return added || added.error().kind == ErrorKind::kNotFound ? Result<>() : added;
  }));
  Salvage salvage = engine::SalvageOfAnswers(answers, std::move(blobs));
  for (const Salvage::Child& child : salvage.ended) {
    for (const auto& [name, file] : child.files) {
      if (!packed.Has(file.contents) && TRY(vault.HasFile(file.contents))) packed.unpacked.insert(file.contents);
    }
  }
  salvage.packed = std::move(packed);
  return salvage;
}

// As a cluster's lead would, that took the run over only to abort it.
Result<> AbortFromProgress(Manifest& manifest, const FileRef& file, BlobSource& stored, Vault& vault,
                           ShownFolder* shown_folder = nullptr) {
  ShownText shown(ShownText::Store::In(vault, vault));
  if (shown_folder != nullptr) TRY(shown_folder->LoadInto(shown));
  const SavedProgress progress = TRY(SavedProgress::Load(stored, file));
  Publication publication(stored, vault);
  TRY(publication.Resume(progress.published, stored, /*visit=*/{}));
  Salvage salvage = TRY(GatherSaved(progress, stored, vault));
  TRY(shown.Load(progress.published.shown, stored));
  publication.Correct(salvage, /*may_drop=*/!manifest.spec.job.tests);
  TRY(shown.AddTo(salvage, /*parting=*/{}, {.sink = vault}));
  // If there is no room it had better fail, and be tried again, than leave a child out.
  RunRecord record = TRY(RecordWithSalvage(publication.builder(), {ErrorKind::kAbort, manifest.record.reason}, salvage,
                                           /*free_bytes=*/UINT64_MAX, vault));
  const RunStats& stats = manifest.record.stats;
  record.SetStats(stats.wall_time, stats.task_cpu_time, stats.attempts, stats.timeline, stats.profile);
  manifest.record = std::move(record);
  return {};
}

Result<> AdoptResults(Manifest& manifest, const FileRef& file, BlobSource& stored, Vault& vault) {
  SavedResults results = TRY(SavedResults::Load(stored, file));
  Manifest ended{.record = std::move(results.record), .input_log = results.input_log};
  for (const FileRef& named : ended.Files()) TRY(vault.CopyAndMendFile(named, stored));
  manifest.record = std::move(ended.record);
  manifest.input_log = manifest.spec.given_log.value_or(ended.input_log);
  return {};
}

Result<> EndFromNodes(Manifest& manifest, const std::filesystem::path& folder, Vault& vault) {
  StoppedNodes nodes = TRY(StoppedNodes::Open(folder));
  const std::optional<RunEntry> entry = TRY(nodes.FindEntry(manifest.id));
  if (!entry) return {};
  if (const Part* results = entry->results()) {
    // They may have been only proposed, and never whole.
    const Result<> adopted = AdoptResults(manifest, results->file, nodes, vault);
    if (adopted || adopted.error().kind != ErrorKind::kNotFound || entry->stage == RunStage::kSettled) return adopted;
  }
  if (entry->log && !manifest.spec.given_log) manifest.input_log = TRY(nodes.SaveLog(manifest.id, vault));
  return entry->progress ? AbortFromProgress(manifest, entry->progress->file, nodes, vault) : Result<>();
}

Result<Fd> LockEnding(const Home& home, RunId run) {
  home.NoteGarbage();
  const std::filesystem::path path = home.scratch_folder() / (ToString(run) + ".ending");
  Fd lock = TRY(Fd::Open(path, O_RDWR | O_CREAT));
  if (flock(lock.get(), LOCK_EX) != 0) return FailWithErrno("cannot lock " + path.native());
  return lock;
}

// With only the text and steps that its record has.
Manifest AsAborted(const Home& home, Manifest manifest) {
  manifest.unfinished.reset();
  if (IsFinished(manifest.record.status)) return manifest;
  manifest.record.status = RunStatus::kAborted;
  manifest.record.reason = kDied;
  if (const auto died = HostFile::LastSignOfLife(home, manifest.id)) {
    auto& wall_time = manifest.record.stats.wall_time;
    if (*died - manifest.spec.submit_time > wall_time) wall_time = *died - manifest.spec.submit_time;
  }
  return manifest;
}

Result<Manifest> EndAndSave(Home& home, RunId run) {
  const Fd lock = TRY(LockEnding(home, run));
  Vault& vault = home.vault();
  const Manifest saved = TRY(vault.LoadManifest(run));
  Manifest ended = AsAborted(home, saved);
  if (!saved.unfinished) return ended;
  const Unfinished& unfinished = *saved.unfinished;
  ShownFolder shown(home, run);
  TRY(unfinished.nodes_folder.empty() ? AbortFromProgress(ended, unfinished.progress, vault, vault, &shown)
                                      : EndFromNodes(ended, home.nodes_folder() / unfinished.nodes_folder, vault));
  TRY(vault.SaveManifest(ended));
  return ended;
}

}  // namespace

Result<Manifest> EndOrphanedRun(Home& home, RunId run) {
  Manifest saved = TRY(home.vault().LoadManifest(run));
  if (!saved.unfinished) return AsAborted(home, std::move(saved));
  Result<Manifest> ended = EndAndSave(home, run);
  if (ended) return ended;
  saved = AsAborted(home, std::move(saved));
  saved.record.reason += "; its tasks that had ended are saved, but cannot be gathered yet: " + ended.error().message;
  return saved;
}

Result<> RemoveUnhostedRun(Home& home, RunId run) {
  // A disk that is too full for the lock must still let a run go.
  const Result<Fd> lock = LockEnding(home, run);
  home.NoteGarbage();
  return home.vault().RemoveManifest(run);
}

Result<> KeepDiagnosis(Home& home, RunId run, const Diagnosis& diagnosis) {
  const Fd lock = TRY(LockEnding(home, run));
  Manifest manifest = TRY(home.vault().LoadManifest(run));
  if (!IsFinished(manifest.record.status)) return Fail(ErrorKind::kBadInput, "the run has not ended");
  TRY(AddDiagnosis(diagnosis, manifest.diagnoses));
  return home.vault().SaveManifest(manifest);
}

}  // namespace tine
