#include "runs/vault/schema.h"

#include <array>

#include "base/error_code.h"
#include "base/format_versions.h"
#include "base/level.h"

namespace tine {
namespace {

// A new index is made as the oldest format, and then migrated like any other. So none of these changes once released.
constexpr const char* kOldestTables = R"sql(
  CREATE TABLE blobs(hash BLOB PRIMARY KEY, pack INTEGER, position INTEGER, bytes BLOB);
  CREATE INDEX blobs_by_pack ON blobs(pack, position) WHERE pack IS NOT NULL;
  CREATE TABLE suspects(hash BLOB PRIMARY KEY, put_ms INTEGER) WITHOUT ROWID;
  CREATE TABLE files(id INTEGER PRIMARY KEY, root BLOB, size INTEGER, whole INTEGER, used_ms INTEGER,
                     UNIQUE(root, size));
  CREATE TABLE contents(file INTEGER REFERENCES files ON DELETE CASCADE, hash BLOB, PRIMARY KEY(file, hash))
    WITHOUT ROWID;
  CREATE INDEX contents_by_hash ON contents(hash);
  CREATE TRIGGER suspect_blob AFTER DELETE ON contents BEGIN INSERT OR IGNORE INTO suspects VALUES(old.hash, 0); END;
  CREATE TABLE manifests(run INTEGER PRIMARY KEY, summary BLOB, manifest BLOB);
  CREATE TABLE pins(run INTEGER, file INTEGER REFERENCES files, PRIMARY KEY(run, file)) WITHOUT ROWID;
  CREATE INDEX pins_by_file ON pins(file);
)sql";

// Manifests may have added fields, which the release of format 4 would take for damage.
constexpr const char* kTo5 = R"sql(
)sql";

constexpr std::array kMigrations = {kTo5};
static_assert(kOldestVaultFormat + kMigrations.size() == kVaultFormat);

Result<> MigrateFrom(std::uint64_t format, Database& database) {
  for (; format < kVaultFormat; ++format) TRY(database.RunScript(kMigrations.at(format - kOldestVaultFormat)));
  return database.RunScript(fmt::format("PRAGMA user_version = {}", format).c_str());
}

}  // namespace

Result<std::uint64_t> FormatOf(Database& database) {
  return std::get<0>(TRY(database.Rows<std::uint64_t>("PRAGMA user_version")).at(0));
}

bool IsKnownFormat(std::uint64_t format) { return format >= kOldestVaultFormat && format <= kVaultFormat; }

Result<> CheckFormat(std::uint64_t format, const std::filesystem::path& vault) {
  if (format == kVaultFormat) return {};
  if (IsKnownFormat(format)) {
    return Fail(ErrorKind::kUnavailable, ErrorCode::kOlderFormat, "{} has format {}, of an earlier release",
                vault.native(), format);
  }
  return Fail(ErrorKind::kBadInput, ErrorCode::kOtherFormat,
              "{} has format {}, and Tine {} opens {} to {}; use the {} release that wrote it", vault.native(), format,
              OwnRelease(), kOldestVaultFormat, kVaultFormat, format > kVaultFormat ? "later" : "earlier");
}

Result<> CreateTables(Database& database) {
  TRY(database.RunScript("PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL; BEGIN"));
  TRY(database.RunScript(kOldestTables));
  TRY(MigrateFrom(kOldestVaultFormat, database));
  return database.RunScript("COMMIT");
}

Result<> MigrateTables(Database& database) { return MigrateFrom(TRY(FormatOf(database)), database); }

}  // namespace tine
