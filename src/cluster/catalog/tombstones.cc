#include "cluster/catalog/tombstones.h"

#include <algorithm>

#include "base/check.h"
#include "base/small_file.h"
#include "runs/run/run_id.h"
#include "runs/vault/reserve.h"

namespace tine {
namespace {

struct Sealed {
  Bytes entry;
  Hash checksum = HashBytes(entry);
  TINE_FIELDS(entry, checksum)
  bool Valid() const { return checksum == HashBytes(entry); }
};

Result<RunEntry> Unseal(std::string_view file) {
  return DecodeEntry(TRY(Decode<Sealed>(AsBytes(file), "a tombstone")).entry);
}

}  // namespace

std::optional<RunEntry> Tombstones::PutBack(const RunEntry& tombstone, const RunEntry& entry, bool is_in_doubt) {
  // Just as it was, so that a holder which knows that the run has come back since still outranks it.
  if (is_in_doubt) return tombstone;
  if (entry.stage != RunStage::kSettled || entry.restore_time > tombstone.restore_time) return std::nullopt;
  // In a later era, it is either from a holder that missed the purge, or else it was imported and had another lead.
  if (entry.era() > tombstone.era() && entry.lead != tombstone.lead) return std::nullopt;
  RunEntry next = tombstone;
  next.version = std::max(tombstone.version, entry.version + 1);
  return next;
}

Result<> Tombstones::Save(const RunEntry& tombstone) {
  const MutexLock lock(saving_);
  return Write(tombstone);
}

Result<> Tombstones::SaveNeeded(const RunEntry& tombstone) {
  const MutexLock lock(saving_);
  Result<> written = Write(tombstone);
  while (!written && !vault_folder_.empty() && LendFromReserve(vault_folder_)) written = Write(tombstone);
  return written;
}

Result<> Tombstones::SaveIfLater(const RunEntry& tombstone) {
  const MutexLock lock(saving_);
  const std::optional<RunEntry> saved = Load(tombstone.id).value_or(std::nullopt);
  return saved && saved->version >= tombstone.version ? Result<>() : Write(tombstone);
}

Result<> Tombstones::Write(const RunEntry& tombstone) {
  CHECK(tombstone.stage == RunStage::kRemoved);
  return WriteSyncedFile(folder_ / ToString(tombstone.id), AsText(Encode(Sealed{EncodeEntry(tombstone)})));
}

Result<std::vector<RunId>> Tombstones::List() const {
  std::vector<RunId> runs;
  std::error_code error;
  for (std::filesystem::directory_iterator file(folder_, error); file != end(file); file.increment(error)) {
    if (const std::optional<RunId> run = ParseRunId(file->path().filename().native())) runs.push_back(*run);
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return Fail(ErrorKind::kUnavailable, "cannot list {}: {}", folder_.native(), error.message());
  }
  std::ranges::sort(runs);
  return runs;
}

Result<std::optional<RunEntry>> Tombstones::Load(RunId run) const {
  const Result<RunEntry> entry = Unseal(TRY(ReadSmallFile(folder_ / ToString(run))));
  return entry && entry->id == run ? std::optional(*entry) : std::nullopt;
}

}  // namespace tine
