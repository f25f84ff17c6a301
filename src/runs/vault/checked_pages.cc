#include "runs/vault/checked_pages.h"

#include <sqlite3.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <system_error>

#include "base/check.h"
#include "base/disk_call.h"
#include "runs/vault/own_locks.h"
#include "runs/vault/write_ahead_log.h"

namespace tine {
namespace {

using enum Checksum::Finding;
using Page = std::array<std::uint8_t, kIndexPageBytes>;

// The end of a page. SQLite sums each frame of its log before this is filled in. Its sum is linear, so `balance` can be
// chosen to make the trailer add as much as zeros do, and then any SQLite can recover the log.
struct Trailer {
  explicit Trailer(const Checksum& of_page) : checksum(of_page) {
    const auto words = std::bit_cast<std::array<std::uint32_t, 4>>(checksum);
    std::uint32_t first = 0;
    std::uint32_t second = 0;
    for (std::size_t i = 0; i < words.size(); i += 2) {
      first += words[i] + second;
      second += words[i + 1] + first;
    }
    balance = {-(first + second), -second};
  }

  Checksum checksum;
  std::array<std::uint32_t, 2> balance{};
};

constexpr std::size_t kBodyBytes = kIndexPageBytes - sizeof(Trailer);

// The system's own file follows it in memory.
struct File : sqlite3_file {
  const char* path;
  File* database;  // This one, or that of which it is the log.
  DiskAlarm* alarm;
  IndexLedgers* ledgers;
  const UncachedIndex* uncached;
  const Leniency* leniency;
  LogSurvey::Headers headers;  // Of a log: to be shown in place of its own, from a recovery to the next write.

  sqlite3_file* inner() { return reinterpret_cast<sqlite3_file*>(this + 1); }

  PageLedger* ledger() const {
    if (database->ledgers == nullptr) return nullptr;
    return database == this ? &ledgers->database : &database->ledgers->log;
  }

  void Raise(std::string_view what) const {
    if (database->alarm != nullptr) std::ignore = database->alarm->Raise(fmt::format("{}: {}", path, what));
  }

  // Passes on the status of a call of the inner file.
  int Noted(int status, bool is_sync = false) {
    if ((status & 0xff) != SQLITE_IOERR || status == SQLITE_IOERR_SHORT_READ) return status;
    int number = 0;
    inner()->pMethods->xFileControl(inner(), SQLITE_FCNTL_LAST_ERRNO, &number);
    if (is_sync || status == SQLITE_IOERR_CORRUPTFS || IsDiskFault(number)) {
      Raise(std::generic_category().message(number));
    }
    errno = number;
    return status;
  }

  // The bytes as they are stored.
  int ReadStored(MutableByteView bytes, sqlite3_int64 offset) {
    const DiskCall call;
    const int status =
        database->uncached != nullptr && bytes.size() == kIndexPageBytes
            ? ReadUncached(bytes, offset)
            : Noted(inner()->pMethods->xRead(inner(), bytes.data(), static_cast<int>(bytes.size()), offset));
    if (status != SQLITE_OK && status != SQLITE_IOERR_SHORT_READ && database->alarm != nullptr) {
      database->alarm->NoteFailedRead();
    }
    return status;
  }

  int ReadUncached(MutableByteView bytes, sqlite3_int64 offset) const {
    Bytes buffer;
    const auto read =
        (database == this ? uncached->database : database->uncached->log).Read(offset, bytes.size(), buffer);
    if (!read && IsDiskFault(errno)) Raise(read.error().message);
    if (!read) return SQLITE_IOERR_READ;
    std::fill(std::ranges::copy(*read, bytes.begin()).out, bytes.end(), 0);
    return read->size() == bytes.size() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
  }
};

template <Sharing kSharing>
sqlite3_vfs* SystemVfs() {
  static sqlite3_vfs* const vfs = sqlite3_vfs_find(kSharing == Sharing::kOneProcess ? "unix-excl" : "unix");
  return vfs;
}

// The first page of a database from before pages had checksums. It is let through, so that its version can be told.
bool IsOfAnEarlierFormat(ByteView page) {
  constexpr std::size_t kReservedBytesField = 20;
  return AsText(page).starts_with("SQLite format 3") && page[kReservedBytesField] == 0;
}

// The database's header is read under no lock, and may be being written. So it raises no alarm. Given zeros, SQLite
// waits to see the whole page.
int ReadDatabaseHeader(File& file, MutableByteView bytes, sqlite3_int64 offset) {
  Page first;
  if (file.ReadStored(first, 0) != SQLITE_OK) return file.ReadStored(bytes, offset);
  if (UnsealPage(first) == kDamaged && !IsOfAnEarlierFormat(first)) first = {};
  std::copy_n(first.begin() + offset, bytes.size(), bytes.begin());
  return SQLITE_OK;
}

// Recovery would take the first wrong header for the end of the log, and the next write would destroy the rest.
int BeginRecovery(File& log) {
  Bytes buffer;
  int status = SQLITE_OK;
  Result<LogSurvey> survey = SurveyLog([&](std::uint64_t offset, std::size_t size) -> Result<MutableByteView> {
    buffer.resize(size);
    status = log.ReadStored(buffer, static_cast<sqlite3_int64>(offset));
    if (status == SQLITE_IOERR_SHORT_READ) return MutableByteView();
    if (status != SQLITE_OK) return Fail(ErrorKind::kUnavailable, "cannot read the log");
    return buffer;
  });
  const Leniency* leniency = log.database->leniency;
  if (!survey) return status;
  const DiskAlarm* alarm = log.database->alarm;
  if (survey->is_broken || (!survey->corrected.empty() && alarm != nullptr && alarm->is_watched())) {
    log.Raise("the log is damaged");
  }
  log.headers = std::move(survey->corrected);
  if (leniency != nullptr && leniency->reads_past_break) log.headers.merge(survey->past_break);
  return survey->is_broken && leniency == nullptr ? SQLITE_CORRUPT : SQLITE_OK;
}

// The first page, or any other. Its count of pages may be out of date, and without one SQLite goes by the files.
void ReadLeniently(const File& file, MutableByteView page, sqlite3_int64 offset, Checksum::Finding& finding) {
  constexpr std::size_t kPageCountField = 28;
  const Bytes& spare = file.database->leniency->spare_first_page;
  if (finding == kDamaged && file.database == &file && offset == 0 && spare.size() == page.size()) {
    std::ranges::copy(spare, page.begin());
    finding = kCorrected;
  }
  if (AsText(page).starts_with("SQLite format 3")) std::ranges::fill(page.subspan(kPageCountField, 4), 0);
}

int Read(sqlite3_file* base, void* data, int size, sqlite3_int64 offset) {
  File& file = *static_cast<File*>(base);
  const MutableByteView bytes(static_cast<std::uint8_t*>(data), size);
  if (file.database == &file && offset + bytes.size() < kIndexPageBytes) return ReadDatabaseHeader(file, bytes, offset);
  if (file.database != &file && offset == 0 && size == kLogHeaderBytes) {
    if (const int begun = BeginRecovery(file); begun != SQLITE_OK) return begun;
  }
  const int status = file.ReadStored(bytes, offset);
  // SQLite takes a page that is beyond the end of its database for zeros.
  if (status == SQLITE_IOERR_SHORT_READ && size == kIndexPageBytes && file.ledger() != nullptr &&
      file.ledger()->Knows(offset / size)) {
    file.Raise(fmt::format("the page at byte {} has been cut off", offset));
  }
  if (status != SQLITE_OK) return status;
  // Whole frames are read in recovery, where a torn one is the usual end of the log, and SQLite can tell.
  if (bytes.size() == kLogFrameBytes) UnsealPage(bytes.last(kIndexPageBytes));
  if (const auto header = file.headers.find(offset); header != file.headers.end()) {
    std::copy_n(header->second.begin(), std::min(header->second.size(), bytes.size()), bytes.begin());
  }
  if (bytes.size() != kIndexPageBytes) return SQLITE_OK;

  const bool is_as_noted = file.ledger() == nullptr || file.ledger()->Allows(offset / size, StoredChecksum(bytes));
  Checksum::Finding finding = UnsealPage(bytes);
  if (finding == kIntact && !is_as_noted) finding = kDamaged;
  if (file.database->leniency != nullptr) ReadLeniently(file, bytes, offset, finding);
  if (finding == kIntact || (finding == kDamaged && IsOfAnEarlierFormat(bytes))) return SQLITE_OK;
  if (finding == kDamaged || (file.database->alarm != nullptr && file.database->alarm->is_watched())) {
    file.Raise(fmt::format("the page at byte {} is damaged", offset));
  }
  return finding == kDamaged ? SQLITE_CORRUPT : SQLITE_OK;
}

int Write(sqlite3_file* base, const void* data, int size, sqlite3_int64 offset) {
  File& file = *static_cast<File*>(base);
  const DiskCall call;
  file.headers.clear();
  if (size != kIndexPageBytes) return file.Noted(file.inner()->pMethods->xWrite(file.inner(), data, size, offset));
  Page page;
  std::memcpy(page.data(), data, kBodyBytes);
  SealPage(page);
  const int status = file.inner()->pMethods->xWrite(file.inner(), page.data(), size, offset);
  if (PageLedger* ledger = file.ledger()) {
    ledger->Note(offset / size, status == SQLITE_OK ? StoredChecksum(page) : PageLedger::kUnknown);
  }
  return file.Noted(status);
}

int Truncate(sqlite3_file* base, sqlite3_int64 size) {
  File& file = *static_cast<File*>(base);
  if (PageLedger* ledger = file.ledger()) ledger->Truncate(size / kIndexPageBytes);
  const DiskCall call;
  return file.inner()->pMethods->xTruncate(file.inner(), size);
}

int Sync(sqlite3_file* base, int flags) {
  File& file = *static_cast<File*>(base);
  if (file.database->alarm != nullptr && !file.database->alarm->Check()) return SQLITE_IOERR_FSYNC;
  const DiskCall call;
  return file.Noted(file.inner()->pMethods->xSync(file.inner(), flags), /*is_sync=*/true);
}

int Close(sqlite3_file* base) {
  File& file = *static_cast<File*>(base);
  file.headers.clear();  // SQLite frees the file without destroying it.
  const DiskCall call;
  return file.inner()->pMethods->xClose(file.inner());
}

// Converts to any method, which then calls that of the inner file.
template <auto Method>
constexpr auto kPassedOn = [](sqlite3_file* base, auto... arguments) {
  sqlite3_file* inner = static_cast<File*>(base)->inner();
  const DiskCall call;
  return (inner->pMethods->*Method)(inner, arguments...);
};

// Version 2 has no way to map a database into memory, which would go round the checks.
constexpr sqlite3_io_methods kMethods = {
    .iVersion = 2,
    .xClose = Close,
    .xRead = Read,
    .xWrite = Write,
    .xTruncate = Truncate,
    .xSync = Sync,
    .xFileSize = kPassedOn<&sqlite3_io_methods::xFileSize>,
    .xLock = kPassedOn<&sqlite3_io_methods::xLock>,
    .xUnlock = kPassedOn<&sqlite3_io_methods::xUnlock>,
    .xCheckReservedLock = kPassedOn<&sqlite3_io_methods::xCheckReservedLock>,
    .xFileControl = kPassedOn<&sqlite3_io_methods::xFileControl>,
    .xSectorSize = kPassedOn<&sqlite3_io_methods::xSectorSize>,
    .xDeviceCharacteristics = kPassedOn<&sqlite3_io_methods::xDeviceCharacteristics>,
    .xShmMap = kPassedOn<&sqlite3_io_methods::xShmMap>,
    .xShmLock = kPassedOn<&sqlite3_io_methods::xShmLock>,
    .xShmBarrier = kPassedOn<&sqlite3_io_methods::xShmBarrier>,
    .xShmUnmap = kPassedOn<&sqlite3_io_methods::xShmUnmap>,
};

template <Sharing kSharing>
int Open(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* base, int flags, int* granted) {
  sqlite3_vfs* const system = SystemVfs<kSharing>();
  if ((flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) == 0) {
    return system->xOpen(system, path, base, flags, granted);
  }
  File& file = *new (base) File{};
  file.path = path;
  file.database = (flags & SQLITE_OPEN_WAL) != 0 ? static_cast<File*>(sqlite3_database_file_object(path)) : &file;
  const int status = system->xOpen(system, path, file.inner(), flags, granted);
  if (file.inner()->pMethods != nullptr) file.pMethods = &kMethods;
  return status;
}

File& DatabaseOf(sqlite3* connection) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  CHECK(file != nullptr && file->pMethods == &kMethods);
  return *static_cast<File*>(file);
}

template <Sharing kSharing>
const char* RegisterOnce(const char* name) {
  static const sqlite3_vfs* const registered = [name] {
    static sqlite3_vfs vfs = *SystemVfs<kSharing>();
    vfs.zName = name;
    vfs.szOsFile += sizeof(File);
    vfs.xOpen = Open<kSharing>;
    CHECK(sqlite3_vfs_register(&vfs, /*makeDflt=*/0) == SQLITE_OK);
    return &vfs;
  }();
  return registered->zName;
}

}  // namespace

const char* CheckedPagesVfs(Sharing sharing) {
  GiveSqliteItsOwnLocks();
  return sharing == Sharing::kOneProcess ? RegisterOnce<Sharing::kOneProcess>("tine-checked-pages-excl")
                                         : RegisterOnce<Sharing::kManyProcesses>("tine-checked-pages");
}

void AttachAlarm(sqlite3* connection, DiskAlarm& alarm) {
  int reserved_bytes = sizeof(Trailer);  // It matters only to a database that is yet to be made.
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_RESERVE_BYTES, &reserved_bytes);
  DatabaseOf(connection).alarm = &alarm;
}

void AttachLedgers(sqlite3* connection, IndexLedgers& ledgers) { DatabaseOf(connection).ledgers = &ledgers; }

void AttachUncached(sqlite3* connection, const UncachedIndex& files) { DatabaseOf(connection).uncached = &files; }

void AttachLeniency(sqlite3* connection, const Leniency& leniency) { DatabaseOf(connection).leniency = &leniency; }

std::uint64_t StoredChecksum(ByteView page) {
  CHECK(page.size() == kIndexPageBytes);
  std::uint64_t checksum = 0;
  std::memcpy(&checksum, &page[kBodyBytes], sizeof checksum);
  return checksum;
}

void SealPage(MutableByteView page) {
  std::ranges::copy(BytesOf(Trailer(Checksum::Of(page.first(kBodyBytes)))), page.begin() + kBodyBytes);
}

Checksum::Finding UnsealPage(MutableByteView page) {
  const MutableByteView trailer = page.subspan(kBodyBytes);
  const Checksum checksum = Checksum::Read(trailer);
  const Checksum::Finding finding = checksum.Correct(page.first(kBodyBytes));
  if (finding == kDamaged) return finding;
  const bool is_balanced = std::ranges::equal(trailer, BytesOf(Trailer(checksum)));
  std::ranges::fill(trailer, 0);
  return is_balanced ? finding : kCorrected;
}

}  // namespace tine
