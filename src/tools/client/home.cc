#include "tools/client/home.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <thread>

#include "base/error_code.h"
#include "base/small_file.h"
#include "runs/run/run_id.h"
#include "runs/vault/host_claim.h"
#include "tools/client/shared_home.h"
#include "tools/client/shown_folder.h"

namespace tine {
namespace {

constexpr char kGarbageNote[] = "has-garbage";
// Commands that find the same damage together each let go for a moment, until one of them is alone.
constexpr int kTriesToBeAlone = 40;
constexpr std::chrono::milliseconds kPauseBetweenTries{25};

// Mends a vault that cannot be opened, unless somebody else is using it. Returns whether it was alone.
Result<bool> MendIfAlone(const std::filesystem::path& folder, const Fd& in_use, bool migrates) {
  flock(in_use.get(), LOCK_UN);
  if (flock(in_use.get(), LOCK_EX | LOCK_NB) != 0) return false;
  const std::string report = TRY(Vault::SalvageIfDamaged(folder));
  if (!report.empty()) fmt::print(stderr, "tine: {} was damaged; {}\n", folder.native(), report);
  if (!migrates) return true;
  // A process of 04c87ab locks only this, and would go on as if the format had not changed.
  const Fd whole = TRY(Fd::Open(folder.parent_path(), O_RDONLY | O_DIRECTORY));
  if (flock(whole.get(), LOCK_EX | LOCK_NB) != 0) return false;
  TRY(Vault::Migrate(folder));
  return true;
}

// With a shared lock on `in_use`.
Result<std::unique_ptr<Vault>> OpenVault(const std::filesystem::path& folder, const Fd& in_use) {
  // If this fails, all that is not unread can still be had.
  if (Vault::CanSalvageMore(folder)) std::ignore = MendIfAlone(folder, in_use, /*migrates=*/false);
  bool was_alone = false;
  for (int tries = 0;; ++tries) {
    if (flock(in_use.get(), LOCK_SH) != 0) return FailWithErrno("cannot lock " + folder.parent_path().native());
    Result<std::unique_ptr<Vault>> vault = Vault::Open(folder);
    const bool is_older = !vault && vault.error().code == ErrorCode::kOlderFormat;
    if (vault || was_alone || (!is_older && !Vault::IsDamaged(folder))) return vault;
    if (tries == kTriesToBeAlone) {
      return Fail(ErrorKind::kUnavailable, "{}; it will be {} once no other command or run is using it",
                  vault.error().message, is_older ? "migrated" : "salvaged");
    }
    was_alone = TRY(MendIfAlone(folder, in_use, is_older));
    if (!was_alone) std::this_thread::sleep_for(kPauseBetweenTries);
  }
}

// Whether those nodes' disks have the only copy of one.
Result<bool> HasUnfinishedRun(const std::filesystem::path& nodes_folder, Vault& vault) {
  for (const RunSummary& run : TRY(vault.ListManifests())) {
    if (IsFinished(run.status)) continue;
    const std::optional<Unfinished> unfinished = TRY(vault.LoadManifest(run.id)).unfinished;
    if (unfinished && unfinished->nodes_folder == nodes_folder.filename()) return true;
  }
  return vault.has_unread();
}

bool IsYetToBeGathered(const std::filesystem::path& shown_folder, Vault& vault) {
  const std::optional<RunId> run = ParseRunId(shown_folder.stem().native());
  if (!run) return false;
  const Result<Manifest> manifest = vault.LoadManifest(*run);
  if (!manifest) return manifest.error().kind != ErrorKind::kNotFound || vault.has_unread();
  return manifest->unfinished.has_value();
}

// Its date is then all that tells when the run's host died.
bool DatesRun(const std::filesystem::path& file, Vault& vault) {
  if (file.extension() != ".host") return false;
  return std::ranges::any_of(vault.ListManifests().value_or(std::vector<RunSummary>()), [&](const RunSummary& run) {
    return !IsFinished(run.status) && file.stem() == ToString(run.id);
  });
}

// Removes all that is neither locked nor wanted.
void Sweep(const std::filesystem::path& folder, const std::function<bool(const std::filesystem::path&)>& is_wanted) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    if (is_wanted(entry->path())) continue;
    const Result<Fd> held = Fd::Open(entry->path(), O_RDONLY);
    if (held && flock(held->get(), LOCK_EX | LOCK_NB) == 0) std::filesystem::remove_all(*entry, error);
  }
}

}  // namespace

Result<std::filesystem::path> Home::DefaultFolder() {
  if (const auto usual = UsualFolder()) return HomeOfThisHost(*usual);
  if (const char* chosen = std::getenv("TINE_HOME"); chosen != nullptr && *chosen != '\0') return chosen;
  return Fail(ErrorKind::kBadInput, "there is nowhere to keep runs; set TINE_HOME to a folder");
}

Result<std::unique_ptr<Home>> Home::Open(const std::filesystem::path& folder) {
  if (const Result<> made = MakePrivateFolder(folder / "scratch"); !made) {
    return Fail(ErrorKind::kBadInput, "{}; set TINE_HOME to a folder that you can write", made.error().message);
  }
  TRY(ClaimForThisHost(folder));
  // The folder itself may be the user's for other things too, so it is left open, and any account could lock it.
  Fd in_use = TRY(Fd::Open(folder / "scratch", O_RDONLY | O_DIRECTORY));
  std::unique_ptr<Vault> vault = TRY(OpenVault(folder / "vault", in_use));
  if (vault->has_unread()) {
    fmt::print(stderr,
               "tine: some of {0} cannot be read, so runs may seem to be missing; check its disk and its modes, or "
               "give that part up by deleting {0}/vault/unread\n",
               folder.native());
  }
  std::unique_ptr<Home> home(new Home(std::filesystem::absolute(folder), std::move(in_use), std::move(vault)));
  if (Result<Fd> whole = Fd::Open(folder, O_RDONLY | O_DIRECTORY)) home->whole_in_use_ = *std::move(whole);
  for (int tries = 0; tries < kTriesToBeAlone && flock(home->whole_in_use_.get(), LOCK_SH | LOCK_NB) != 0; ++tries) {
    std::this_thread::sleep_for(kPauseBetweenTries);
  }
  return home;
}

Home::~Home() {
  // Letting go first means that of two processes that leave together, the second finds itself alone.
  flock(whole_in_use_.get(), LOCK_UN);
  flock(in_use_.get(), LOCK_UN);
  const std::filesystem::path note = folder_ / kGarbageNote;
  const bool has_failed = !vault_->state();
  if ((!has_failed && access(note.c_str(), F_OK) != 0) || flock(in_use_.get(), LOCK_EX | LOCK_NB) != 0) return;
  // The command has said what is wrong. The next one finds all that could be salvaged.
  if (has_failed) {
    std::ignore = vault_->Recover({});
    return;
  }
  if (flock(whole_in_use_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return;
  Sweep(scratch_folder(), [&](const auto& file) { return DatesRun(file, *vault_); });
  Sweep(nodes_folder(), [&](const auto& folder) {
    if (folder.extension() == ShownFolder::kExtension) return IsYetToBeGathered(folder, *vault_);
    return folder.extension() != kNodesExtension || HasUnfinishedRun(folder, *vault_).value_or(true);
  });
  if (vault_->Collect(std::chrono::seconds(0))) unlink(note.c_str());
}

void Home::NoteGarbage() const { std::ignore = Fd::Open(folder_ / kGarbageNote, O_WRONLY | O_CREAT); }

}  // namespace tine
