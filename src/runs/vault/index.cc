#include "runs/vault/index.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/error_code.h"
#include "base/format_versions.h"
#include "base/small_file.h"
#include "runs/vault/checked_pages.h"
#include "runs/vault/reserve.h"
#include "runs/vault/schema.h"
#include "runs/vault/write_ahead_log.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostGrowthReserved = 64 << 20;
constexpr std::uint64_t kStepDivisor = 16;
constexpr std::uint64_t kMostRowsPerStep = kStepDivisor * kStepDivisor * kStepDivisor * kStepDivisor;
constexpr std::chrono::seconds kPatienceWithCheckpoint{60};
constexpr std::chrono::milliseconds kFirstPauseForCheckpoint{2};
constexpr std::chrono::milliseconds kLongestTryAtCheckpoint{100};
constexpr std::size_t kScrubBytes = 64 * kIndexPageBytes;
constexpr std::uint64_t kLockPageOffset = 1 << 30;  // SQLite never writes that page.

// Whether it could. Nobody can write while SQLite waits for readers, so that wait is short.
Result<bool> TryCheckpoint(Database& database) {
  const auto wait_for = [&](std::uint64_t ms) {
    return database.RunScript(fmt::format("PRAGMA busy_timeout = {}", ms).c_str());
  };
  TRY(wait_for(kLongestTryAtCheckpoint.count()));
  const auto outcome = database.Rows<std::uint64_t>("PRAGMA wal_checkpoint(TRUNCATE)");
  TRY(wait_for(Database::kBusyTimeoutMs));
  return std::get<0>(TRY(outcome).at(0)) == 0;
}

}  // namespace

Result<std::unique_ptr<VaultIndex>> VaultIndex::Open(const std::filesystem::path& file,
                                                     std::shared_ptr<DiskAlarm> alarm, Formats formats) {
  // Of several processes that find the folder new, one must make the tables.
  const std::filesystem::path folder = file.parent_path();
  const Fd turn = TRY(Fd::Open(folder, O_RDONLY | O_DIRECTORY));
  if (flock(turn.get(), LOCK_EX) != 0) return FailWithErrno(folder.native());

  auto opened = std::make_unique<VaultIndex>();
  VaultIndex& index = *opened;
  index.file_ = file;
  index.alarm_ = alarm;
  const Sharing sharing = alarm->is_watched() ? Sharing::kOneProcess : Sharing::kManyProcesses;
  const MutexLock writing(index.writer_mutex_);
  index.writer_ = TRY(Database::Open(file, alarm, sharing));
  const std::uint64_t format = TRY(FormatOf(index.writer_));
  if (format == 0) {
    TRY(CreateTables(index.writer_));
  } else if (const Result<> usable = CheckFormat(format, folder);
             !usable && (formats == Formats::kPresent || !IsKnownFormat(format))) {
    index.writer_.Abandon();
    return std::unexpected(usable.error());
  }
  TRY(index.writer_.RunScript("PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON"));
  const MutexLock reading(index.reader_mutex_);
  index.reader_ = TRY(Database::Open(file, alarm, sharing));
  if (alarm->is_watched()) TRY(index.StartWatching());
  index.Reserve();
  return opened;
}

Result<> VaultIndex::Migrate(const std::filesystem::path& file) {
  const auto index = TRY(Open(file, std::make_shared<DiskAlarm>(/*is_watched=*/false), Formats::kAllKnown));
  return index->Write(Durability::kSynced, MigrateTables);
}

Result<> VaultIndex::StartWatching() {
  for (const char* suffix : {"", "-wal"}) {
    const std::string path = file_.native() + suffix;
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) return FailWithErrno(path);
    named_files_.push_back({path, status.st_dev, status.st_ino});
  }
  uncached_ = {TRY(UncachedFile::Open(file_)), TRY(UncachedFile::Open(file_.native() + "-wal"))};
  // A bad sector fails the vault, as it would later. The cache may still have that page for the salvage.
  if (const Result<> noted = NoteAllPages(); !noted) {
    const std::unexpected<Error> failure = Noted(noted.error());
    if (alarm_->Check()) return failure;
  }
  writer_.Keep(ledgers_);
  reader_.Keep(ledgers_);
  for (Prover& prover : provers_) {
    const MutexLock lock(prover.mutex);
    prover.database = TRY(Database::Open(file_, alarm_, Sharing::kOneProcess));
    TRY(prover.database.RunScript("PRAGMA cache_size = -512"));  // KiB.
    prover.database.Keep(ledgers_);
    prover.database.ReadFrom(uncached_);
  }
  // On a full disk this has to wait for the first write. Until then the node can still give out what it has.
  std::ignore = TakeOverLog();
  return {};
}

// After a failed sync Linux keeps the pages that it could not write, and calls them clean. It tells those who have the
// file open, but not whoever opens it later. To them the log looks whole, and all that they add lies beyond a hole.
Result<> VaultIndex::TakeOverLog() {
  if (has_taken_over_log_) return {};
  const Result<UncachedFile> on_disk = UncachedFile::Open(file_.native() + "-wal");
  const Result<Fd> cached = Fd::Open(file_.native() + "-wal", O_RDONLY);
  if (!on_disk || !cached) return Noted(on_disk ? cached.error() : on_disk.error());
  // An earlier process may have died before it could, and this one will speak for what it finds there.
  Result<> synced = cached->SyncData();
  if (synced) synced = SyncFolder(file_.parent_path());
  if (!synced) {
    if (errno == EMFILE || errno == ENFILE) return synced;
    return alarm_->Raise(fmt::format("{}: {}", file_.native(), synced.error().message));
  }
  Bytes buffer;
  const LogReader read_disk = [&](std::uint64_t offset, std::size_t size) {
    return on_disk->Read(offset, size, buffer);
  };
  const LogReader read_cache = [&](std::uint64_t offset, std::size_t size) -> Result<MutableByteView> {
    buffer.resize(size);
    const Result<> read = cached->ReadAt(offset, buffer);
    if (!read && read.error().kind != ErrorKind::kBadInput) return std::unexpected(read.error());
    return read ? MutableByteView(buffer) : MutableByteView();
  };
  bool is_on_disk = false;
  Database& database = writer_;
  TRY(database.Transact(Durability::kUnsynced, [&]() -> Result<> {
    is_on_disk = CheckLogIsRecoverable(database.LogIndex(), read_disk).has_value();
    const Result<> usable = is_on_disk ? Result<>() : CheckLogIsCorrectable(database.LogIndex(), read_cache);
    return usable ? usable : Noted(usable.error());
  }));
  if (!is_on_disk) TRY(Checkpoint());
  has_taken_over_log_ = true;
  return {};
}

void VaultIndex::DropCaches() {
  for (Prover& prover : provers_) prover.is_stale = true;
  const MutexLock lock(reader_mutex_);
  reader_.DropCache();
}

Result<> VaultIndex::NoteAllPages() {
  Bytes buffer;
  for (std::uint64_t offset = 0;; offset += kScrubBytes) {
    const ByteView pages = TRY(uncached_.database.Read(offset, kScrubBytes, buffer));
    for (std::size_t start = 0; start + kIndexPageBytes <= pages.size(); start += kIndexPageBytes) {
      ledgers_.database.Note((offset + start) / kIndexPageBytes, StoredChecksum(pages.subspan(start, kIndexPageBytes)));
    }
    if (pages.size() < kScrubBytes) return {};
  }
}

bool VaultIndex::IsCurrent(std::uint64_t offset, MutableByteView page) const {
  return page.size() == kIndexPageBytes && ledgers_.database.Allows(offset / kIndexPageBytes, StoredChecksum(page)) &&
         UnsealPage(page) == Checksum::Finding::kIntact;
}

std::unique_ptr<VaultIndex> VaultIndex::OpenToSalvage(const std::filesystem::path& file, Leniency leniency,
                                                      std::shared_ptr<DiskAlarm> alarm) {
  std::ignore = alarm->Raise(file.native() + " is being salvaged");
  struct stat status{};
  if (stat(file.c_str(), &status) != 0 && errno != ENOENT) alarm->NoteFailedRead();
  if (status.st_size == 0) return nullptr;  // SQLite would delete its log.
  auto opened = std::make_unique<VaultIndex>();
  VaultIndex& index = *opened;
  index.alarm_ = std::move(alarm);
  index.leniency_ = std::move(leniency);
  Result<Database> database = Database::Open(file, index.alarm_);
  if (!database) return nullptr;
  database->Allow(index.leniency_);
  // Or else a file that is shorter than its header says would give nothing at all.
  if (!database->RunScript("PRAGMA writable_schema = ON")) return nullptr;
  const MutexLock lock(index.reader_mutex_);
  index.reader_ = *std::move(database);
  return opened;
}

VaultIndex::~VaultIndex() {
  // Or else the last connection makes a checkpoint as it closes.
  if (!alarm_->Check()) Abandon();
}

Result<> VaultIndex::Write(Durability durability, const std::function<Result<>(Database&)>& body) {
  return CommitAndSecure(durability, durability, body);
}

Result<> VaultIndex::WriteToLog(const std::function<Result<>(Database&)>& body) {
  return CommitAndSecure(Durability::kSynced, Durability::kUnsynced, body);
}

Result<> VaultIndex::CommitAndSecure(Durability commit, Durability secured,
                                     const std::function<Result<>(Database&)>& body) {
  const MutexLock lock(writer_mutex_);
  std::uint64_t growth = 0;
  TRY(Commit(commit, [&](Database& database) -> Result<> {
    TRY(body(database));
    growth = PendingGrowth(database);
    return {};
  }));
  TRY(SecureCommit(secured));
  if (growth > 0) Reserve(std::min(growth, kMostGrowthReserved));
  return {};
}

Result<> VaultIndex::Commit(Durability durability, const std::function<Result<>(Database&)>& body) {
  TRY(alarm_->Check());
  TRY(TakeOverLog());
  Database& database = writer_;
  const Result<> written = database.Transact(durability, [&]() -> Result<> {
    TRY(body(database));
    return alarm_->Check();
  });
  TRY(alarm_->Check());
  if (!written || durability != Durability::kSynced) return written;
  return CheckCommitIsSafe();
}

Result<> VaultIndex::SecureCommit(Durability durability) {
  if (durability != Durability::kSynced || (alarm_->is_watched() && !distrusts_log_)) return {};
  const Result<> moved = Checkpoint();
  if (moved || !alarm_->Check() || moved.error().code == ErrorCode::kIndexInUse || PendingGrowth(writer_) == 0)
    return moved;
  return MakeRoom();
}

std::uint64_t VaultIndex::PendingGrowth(Database& database) const {
  const auto pages = database.Rows<std::uint64_t>("PRAGMA page_count");
  const std::uint64_t bytes = pages ? std::get<0>(pages->at(0)) * kIndexPageBytes : 0;
  std::error_code unknown;
  return bytes - std::min<std::uint64_t>(bytes, std::filesystem::file_size(file_, unknown));
}

Result<> VaultIndex::MakeRoom() {
  TRY(alarm_->Check());
  unlink((file_.parent_path() / kReserveFile).c_str());  // Another process may have, just now.
  if (!HasRoomForCheckpoint()) return DiskIsFull(file_.parent_path());
  return Checkpoint();
}

// One that fails would keep the room that it had taken.
bool VaultIndex::HasRoomForCheckpoint() {
  std::error_code unknown;
  return PendingGrowth(writer_) <= std::filesystem::space(file_, unknown).available;
}

// Through the page cache, since the log may have megabytes. What the disk itself has is for the scrubber.
Result<> VaultIndex::CheckCommitIsSafe() {
  if (!alarm_->is_watched()) return {};
  const Result<Fd> log = Fd::Open(file_.native() + "-wal", O_RDONLY);
  if (!log) return Noted(log.error());
  Bytes buffer;
  const Result<> recoverable =
      CheckLogIsRecoverable(writer_.LogIndex(), [&](std::uint64_t offset, std::size_t size) -> Result<MutableByteView> {
        buffer.resize(size);
        TRY(log->ReadAt(offset, buffer));
        return buffer;
      });
  if (!recoverable) return Noted(recoverable.error());
  const Result<MutableByteView> first_page = uncached_.database.Read(0, kIndexPageBytes, buffer);
  if (!first_page) return Noted(first_page.error());
  if (!IsCurrent(0, *first_page)) return alarm_->Raise(file_.native() + ": its first page is damaged");
  return CheckFiles();
}

Result<> VaultIndex::WriteToFreeSpace(Durability durability, const std::function<Result<>(Database&)>& body) {
  const MutexLock lock(writer_mutex_);
  const bool needs_room = !Commit(durability, body);
  if (needs_room) {
    std::ignore = MakeRoom();
    TRY(Commit(durability, body));
  }
  // At worst, damage to the log brings back what was deleted. Or the next step has less room.
  std::ignore = SecureCommit(durability);
  // At once, or a writer that is waiting for room takes all of it, and what was unpinned can never be deleted.
  if (needs_room) Reserve();
  return alarm_->Check();
}

Result<> VaultIndex::DeleteInSteps(Durability durability, const Step& step, const std::function<void()>& on_committed) {
  std::uint64_t most_rows = kMostRowsPerStep;
  for (bool has_more = true; has_more;) {
    const Result<> done = WriteToFreeSpace(durability, [&](Database& database) -> Result<> {
      has_more = TRY(step(database, most_rows));
      return {};
    });
    if (!done && (most_rows == 1 || !alarm_->Check())) return done;
    if (done) on_committed();
    if (!done) most_rows /= kStepDivisor, has_more = true;
    if (most_rows == kMostRowsPerStep) continue;
    // Now, since a step that fails leaves the log with all the room that there is.
    const MutexLock lock(writer_mutex_);
    std::ignore = MakeRoom();
  }
  return {};
}

Result<> VaultIndex::RecordDamage(const std::function<Result<>(Database&)>& body) {
  const Result<> written = WriteToFreeSpace(Durability::kUnsynced, body);
  if (written || !alarm_->is_watched()) return written;
  return alarm_->Raise("a chunk is damaged, and that cannot be recorded: " + written.error().message);
}

void VaultIndex::Reserve(std::uint64_t more_bytes) const {
  const Result<Fd> file = Fd::Open(file_.parent_path() / kReserveFile, O_WRONLY | O_CREAT);
  struct stat status{};
  if (!file || fstat(file->get(), &status) != 0) return;
  for (const off_t bytes : {kReserveBytes, kReserveBytes + static_cast<off_t>(more_bytes)}) {
    if (status.st_size < bytes) fallocate(file->get(), 0, 0, bytes);
  }
}

void VaultIndex::FitReserve() {
  const MutexLock lock(writer_mutex_);
  const auto largest = writer_.Rows<std::uint64_t>("SELECT ifnull(max(length(manifest)), 0) FROM manifests");
  if (!largest) return;
  const std::uint64_t more_bytes = std::max(std::get<0>(largest->at(0)), PendingGrowth(writer_));
  const std::filesystem::path reserve = file_.parent_path() / kReserveFile;
  std::error_code error;
  if (std::filesystem::file_size(reserve, error) > kReserveBytes + more_bytes && !error) {
    std::filesystem::resize_file(reserve, kReserveBytes + more_bytes, error);
  }
  Reserve(more_bytes);
}

Result<> VaultIndex::EmptyLog() {
  const MutexLock lock(writer_mutex_);
  return Checkpoint();
}

bool VaultIndex::EraseDeleted() {
  const MutexLock lock(writer_mutex_);
  return alarm_->Check() && HasRoomForCheckpoint() && Checkpoint(/*waits=*/false);
}

Result<> VaultIndex::Checkpoint(bool waits) {
  TRY(writer_.RunScript("PRAGMA synchronous = FULL"));
  const auto give_up = std::chrono::steady_clock::now() + kPatienceWithCheckpoint;
  for (auto pause = kFirstPauseForCheckpoint; !TRY(TryCheckpoint(writer_));
       pause = std::min(2 * pause, 2 * kLongestTryAtCheckpoint)) {
    if (!waits || std::chrono::steady_clock::now() > give_up)
      return Fail(ErrorKind::kUnavailable, ErrorCode::kIndexInUse,
                  "{} is in use by a process that does not go on; resume it or kill it", file_.native());
    std::this_thread::sleep_for(pause);
  }
  // Or a power cut could bring the old log back. If it were then cut short, older pages would replace newer ones.
  const Result<Fd> log = Fd::Open(file_.native() + "-wal", O_RDONLY);
  if (!log) return Noted(log.error());
  if (const Result<> synced = log->SyncData(); !synced) {
    return alarm_->Raise(fmt::format("{}: {}", file_.native(), synced.error().message));
  }
  return alarm_->Check();
}

void VaultIndex::Abandon() {
  const MutexLock writing(writer_mutex_);
  const MutexLock reading(reader_mutex_);
  for (Prover& prover : provers_) {
    const MutexLock proving(prover.mutex);
    prover.database.Abandon();
  }
  reader_.Abandon();
  writer_.Abandon();
}

Result<> VaultIndex::CheckFiles() const {
  for (const auto& [path, device, inode] : named_files_) {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) return Noted(FailWithErrno(path.filename().native()).error());
    if (status.st_dev != device || status.st_ino != inode) return alarm_->Raise(path.native() + " has been replaced");
  }
  if (!named_files_.empty()) {
    // A disk that has become read-only, or has been shut down, says so here before anything is written.
    if (const Result<Fd> log = Fd::Open(file_.native() + "-wal", O_WRONLY); !log) return Noted(log.error());
  }
  return alarm_->Check();
}

Result<std::uint64_t> VaultIndex::ScrubLog() {
  const MutexLock lock(writer_mutex_);
  TRY(alarm_->Check());
  const Result<UncachedFile> log = UncachedFile::Open(file_.native() + "-wal");
  if (!log) return Noted(log.error());
  Bytes buffer;
  std::uint64_t bytes = 0;
  const Result<> recoverable = CheckLogIsRecoverable(writer_.LogIndex(), [&](std::uint64_t offset, std::size_t size) {
    bytes += size;
    return log->Read(offset, size, buffer);
  });
  if (!recoverable) return Noted(recoverable.error());
  return bytes;
}

Result<std::uint64_t> VaultIndex::ScrubPages(std::uint64_t offset) {
  Bytes buffer;
  const Result<MutableByteView> pages = uncached_.database.Read(offset, kScrubBytes, buffer);
  if (!pages) return Noted(pages.error());
  for (std::size_t start = 0; start < pages->size(); start += kIndexPageBytes) {
    const MutableByteView page = pages->subspan(start, std::min(kIndexPageBytes, pages->size() - start));
    if (!IsCurrent(offset + start, page) && offset + start != kLockPageOffset) TRY(RecheckPage(offset + start));
  }
  if (pages->empty()) TRY(CheckLastPage());
  return pages->size();
}

// The file may have been cut short, even behind the place that the scrubber had reached.
Result<> VaultIndex::CheckLastPage() {
  const std::uint64_t offset = (std::max<std::uint64_t>(ledgers_.database.size(), 1) - 1) * kIndexPageBytes;
  Bytes buffer;
  const Result<MutableByteView> page = uncached_.database.Read(offset, kIndexPageBytes, buffer);
  if (!page) return Noted(page.error());
  return IsCurrent(offset, *page) ? Result<>() : RecheckPage(offset);
}

// A checkpoint may have been writing the page, or may have left a hole for it. None is left after a complete one.
Result<> VaultIndex::RecheckPage(std::uint64_t offset) {
  const MutexLock lock(writer_mutex_);
  TRY(alarm_->Check());
  // On a full disk it fails, which must not keep the scrubber at this page for ever.
  const auto checkpoint = writer_.Rows<std::uint64_t, std::uint64_t, std::uint64_t>("PRAGMA wal_checkpoint(PASSIVE)");
  bool is_complete = false;
  if (checkpoint) {
    const auto [is_busy, frames, moved] = checkpoint->at(0);
    is_complete = is_busy == 0 && moved == frames;
  }
  Bytes buffer;
  const Result<MutableByteView> page = uncached_.database.Read(offset, kIndexPageBytes, buffer);
  if (!page) return Noted(page.error());
  const bool may_be_a_hole = !is_complete && std::ranges::count(*page, 0) == std::ssize(*page);
  const bool may_be_absent = !ledgers_.database.Knows(offset / kIndexPageBytes) && (may_be_a_hole || page->empty());
  if (may_be_absent || IsCurrent(offset, *page)) return alarm_->Check();
  return alarm_->Raise(fmt::format("{}: the page at byte {} is damaged", file_.native(), offset));
}

std::unexpected<Error> VaultIndex::Noted(const Error& error) const {
  if (error.kind == ErrorKind::kUnavailable && !IsDiskFault(errno)) return std::unexpected(error);
  return alarm_->Raise(fmt::format("{}: {}", file_.parent_path().native(), error.message));
}

std::uint64_t MillisecondsSince1970(std::chrono::seconds ago) {
  return (std::chrono::system_clock::now() - ago).time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace tine
