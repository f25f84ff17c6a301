#include "runs/vault/database.h"

#include <sqlite3.h>

#include <algorithm>

namespace tine {
namespace {

// These say nothing about what is in the files.
constexpr std::array kCodesOfCircumstance = {SQLITE_IOERR, SQLITE_CANTOPEN, SQLITE_PERM,    SQLITE_NOMEM,
                                             SQLITE_FULL,  SQLITE_BUSY,     SQLITE_READONLY};

}  // namespace

std::unexpected<Error> DiskIsFull(const std::filesystem::path& folder) {
  return Fail(
      ErrorKind::kUnavailable,
      "{}: the disk is full; free some space, or remove runs with `tine rm` and, on a cluster, `tine bin purge`",
      folder.native());
}

void Database::Closer::operator()(sqlite3* connection) const { sqlite3_close(connection); }
void Database::Closer::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

Result<Database> Database::Open(const std::filesystem::path& file, std::shared_ptr<DiskAlarm> alarm, Sharing sharing) {
  Database database;
  database.file_ = file;
  database.alarm_ = std::move(alarm);
  sqlite3* connection = nullptr;
  const int status =
      sqlite3_open_v2(file.c_str(), &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX,
                      CheckedPagesVfs(sharing));
  database.connection_.reset(connection);
  if (status != SQLITE_OK) return database.LastError();
  AttachAlarm(connection, *database.alarm_);
  sqlite3_busy_timeout(connection, kBusyTimeoutMs);
  // The log's files stay when the last connection closes, so that a database on a full disk can still be read.
  int keep_log = 1;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_PERSIST_WAL, &keep_log);
  TRY(database.RunScript("PRAGMA journal_size_limit = 4194304"));
  return database;
}

void Database::Abandon() {
  if (connection_) sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  statements_.clear();
  connection_.reset();
}

void Database::Keep(IndexLedgers& ledgers) { AttachLedgers(connection_.get(), ledgers); }

void Database::ReadFrom(const UncachedIndex& files) { AttachUncached(connection_.get(), files); }

void Database::Allow(const Leniency& leniency) { AttachLeniency(connection_.get(), leniency); }

Result<Bytes> Database::FirstPage() {
  sqlite3_int64 size = 0;
  const std::unique_ptr<std::uint8_t, decltype(&sqlite3_free)> pages(
      sqlite3_serialize(connection_.get(), "main", &size, 0), sqlite3_free);
  if (!pages || std::cmp_less(size, kIndexPageBytes)) return LastError();
  return Bytes(pages.get(), pages.get() + kIndexPageBytes);
}

void Database::DropCache() {
  if (connection_) sqlite3_db_release_memory(connection_.get());
}

ByteView Database::LogIndex() const {
  constexpr int kRegionBytes = 32 << 10;
  if (!connection_) return {};
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  volatile void* region = nullptr;
  if (file->pMethods->xShmMap(file, 0, kRegionBytes, /*extend=*/0, &region) != SQLITE_OK || !region) return {};
  return {static_cast<const std::uint8_t*>(const_cast<void*>(region)), kRegionBytes};
}

Result<> Database::RunScript(const char* sql) {
  if (!connection_ || sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr) != SQLITE_OK) return LastError();
  return {};
}

Result<> Database::Transact(Durability durability, const std::function<Result<>()>& body) {
  TRY(RunScript(durability == Durability::kSynced ? "PRAGMA synchronous = FULL" : "PRAGMA synchronous = NORMAL"));
  TRY(Run("BEGIN IMMEDIATE"));
  Result<> outcome = body();
  if (outcome) outcome = Run("COMMIT");
  // Some errors have already rolled it back.
  if (sqlite3_get_autocommit(connection_.get()) == 0) TRY(Run("ROLLBACK"));
  return outcome;
}

Result<sqlite3_stmt*> Database::Prepare(const char* sql) {
  if (!connection_) return LastError();
  auto& statement = statements_[sql];
  if (!statement) {
    sqlite3_stmt* compiled = nullptr;
    if (sqlite3_prepare_v2(connection_.get(), sql, -1, &compiled, nullptr) != SQLITE_OK) return LastError();
    statement.reset(compiled);
  }
  return statement.get();
}

Result<bool> Database::Step(sqlite3_stmt* statement) {
  if (sqlite3_step(statement) == SQLITE_ROW) return true;
  if (sqlite3_reset(statement) != SQLITE_OK) return LastError();
  return false;
}

std::unexpected<Error> Database::LastError() const {
  if (!connection_) return Fail(ErrorKind::kUnavailable, "{} is not open", file_.native());
  const int code = sqlite3_errcode(connection_.get());
  const bool is_cut_short = sqlite3_extended_errcode(connection_.get()) == SQLITE_IOERR_SHORT_READ;
  if (!is_cut_short && std::ranges::count(kCodesOfCircumstance, code) > 0) alarm_->NoteFailedRead();
  if (code == SQLITE_FULL || (code == SQLITE_IOERR && sqlite3_system_errno(connection_.get()) == ENOSPC)) {
    return DiskIsFull(file_.parent_path());
  }
  const bool damaged = code == SQLITE_CORRUPT || code == SQLITE_NOTADB || is_cut_short;
  const std::string message = fmt::format("{}: {}", file_.native(), sqlite3_errmsg(connection_.get()));
  if (damaged || code == SQLITE_READONLY) std::ignore = alarm_->Raise(message);
  return Fail(damaged ? ErrorKind::kBadInput : ErrorKind::kUnavailable, "{}", message);
}

void Database::Bind(sqlite3_stmt* statement, int position, std::uint64_t number) {
  sqlite3_bind_int64(statement, position, static_cast<std::int64_t>(number));
}

void Database::Bind(sqlite3_stmt* statement, int position, ByteView bytes) {
  sqlite3_bind_blob64(statement, position, bytes.data(), bytes.size(), SQLITE_STATIC);
}

void Database::Read(sqlite3_stmt* statement, int column, std::uint64_t& number) {
  number = sqlite3_column_int64(statement, column);
}

void Database::Read(sqlite3_stmt* statement, int column, Bytes& bytes) {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement, column));
  bytes.assign(data, data + sqlite3_column_bytes(statement, column));
}

}  // namespace tine
