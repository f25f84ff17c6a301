#include "runs/vault/integrity.h"

#include "base/format_versions.h"
#include "base/worker_pool.h"
#include "runs/vault/database.h"
#include "runs/vault/schema.h"

namespace tine {
namespace {

constexpr std::uint64_t kBytesPerThread = 4 << 20;
// Each row is looked up in an index that is in another order. A page that has left the cache is read and hashed again,
// which costs several times the lookup. See journal/run-index.md.
constexpr std::uint64_t kShareOfFileCached = 8;
constexpr std::uint64_t kLeastCacheBytes = 2 << 20;
constexpr std::uint64_t kMostCacheBytes = 256 << 20;

// Which pages belong to what, and the order of each tree.
Result<bool> ArePagesSound(Database& database) {
  return database.Any("SELECT 1 FROM pragma_quick_check WHERE quick_check = 'ok'");
}

// The above passes a table that disagrees with its index. No row of that kind can ever be deleted.
Result<bool> IsTableSound(Database& database, std::uint64_t root_page, std::uint64_t cache_bytes) {
  TRY(database.RunScript(fmt::format("PRAGMA cache_size = -{}", cache_bytes >> 10).c_str()));
  return database.Any(
      "SELECT 1 FROM sqlite_schema, pragma_integrity_check(name) WHERE rootpage = ? AND integrity_check = 'ok'",
      root_page);
}

}  // namespace

bool IsIndexDamaged(const std::filesystem::path& file) {
  // An error that says something about the file raises this. Any other is no reason for a salvage.
  const auto alarm = std::make_shared<DiskAlarm>(/*is_watched=*/true);
  Result<Database> first = Database::Open(file, alarm);
  if (!first) return !alarm->Check();
  const std::uint64_t format = FormatOf(*first).value_or(kVaultFormat);
  if (format == 0 || IsKnownFormat(format)) {
    const auto tables = first->Rows<std::uint64_t>("SELECT rootpage FROM sqlite_schema WHERE type = 'table'")
                            .value_or(std::vector<std::tuple<std::uint64_t>>());
    std::error_code unknown;
    const std::uint64_t bytes = std::filesystem::file_size(file, unknown);
    const auto is_sound = [&](std::size_t i) -> Result<bool> {
      if (i == 0) return ArePagesSound(*first);
      Database own = TRY(Database::Open(file, alarm));
      const Result<bool> verdict = IsTableSound(
          own, std::get<0>(tables[i - 1]), std::clamp(bytes / kShareOfFileCached, kLeastCacheBytes, kMostCacheBytes));
      own.Abandon();
      return verdict;
    };
    ForEachInParallel(tables.size() + 1, bytes / kBytesPerThread + 1, [&](std::size_t i) {
      if (!is_sound(i).value_or(true)) std::ignore = alarm->Raise("it fails SQLite's integrity check");
    });
  }
  first->Abandon();
  return !alarm->Check();
}

}  // namespace tine
