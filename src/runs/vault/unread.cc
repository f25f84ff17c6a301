#include "runs/vault/unread.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/small_file.h"
#include "runs/vault/index.h"
#include "runs/vault/uncached_file.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBytesPerRead = 256 << 10;

std::string NameOf(std::uint64_t pack) { return fmt::format("{:016x}", pack); }

fs::path RemovedFolder(const fs::path& vault) { return UnreadFolder(vault) / "removed"; }

// Of a file that is not there, nothing is left to read.
bool CanReadAll(const fs::path& path) {
  const Result<UncachedFile> file = UncachedFile::Open(path);
  if (!file) return file.error().kind == ErrorKind::kNotFound;
  Bytes buffer;
  for (std::uint64_t offset = 0;; offset += kBytesPerRead) {
    const Result<MutableByteView> read = file->Read(offset, kBytesPerRead, buffer);
    if (!read || read->size() < kBytesPerRead) return read.has_value();
  }
}

}  // namespace

fs::path UnreadFolder(const fs::path& vault) { return vault / "unread"; }

Result<std::set<std::uint64_t>> ListNumbers(const fs::path& folder) {
  std::set<std::uint64_t> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, 16);
    if (name == NameOf(number)) numbers.insert(number);
  }
  if (!error || error == std::errc::no_such_file_or_directory) return numbers;
  return Fail(ErrorKind::kUnavailable, "cannot list {}: {}", folder.native(), error.message());
}

Result<Unread> ListUnread(const fs::path& vault) {
  Unread unread;
  std::error_code error;
  for (fs::directory_iterator entry(UnreadFolder(vault), error); entry != end(entry); entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t pack = 0;
    std::from_chars(name.data(), name.data() + name.size(), pack, 16);
    if (name == NameOf(pack)) unread.packs.insert(pack);
    if (name.starts_with("index-")) unread.old_indexes.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return Fail(ErrorKind::kUnavailable, "cannot list {}: {}", UnreadFolder(vault).native(), error.message());
  }
  std::ranges::sort(unread.old_indexes, std::greater());
  return unread;
}

Result<> NoteUnread(const fs::path& vault, const std::set<std::uint64_t>& packs) {
  if (packs.empty()) return {};
  TRY(MakeSyncedFolder(UnreadFolder(vault)));
  for (const std::uint64_t pack : packs) TRY(Fd::Open(UnreadFolder(vault) / NameOf(pack), O_WRONLY | O_CREAT));
  return SyncFolder(UnreadFolder(vault));
}

void NoteRead(const fs::path& vault, std::uint64_t pack) { unlink((UnreadFolder(vault) / NameOf(pack)).c_str()); }

Result<> NoteRemoved(const fs::path& vault, RunId run) {
  TRY(MakeSyncedFolder(RemovedFolder(vault)));
  TRY(Fd::Open(RemovedFolder(vault) / NameOf(std::to_underlying(run)), O_WRONLY | O_CREAT));
  return SyncFolder(RemovedFolder(vault));
}

Result<std::set<RunId>> ListRemoved(const fs::path& vault) {
  std::set<RunId> runs;
  for (const std::uint64_t run : TRY(ListNumbers(RemovedFolder(vault)))) runs.insert(RunId{run});
  return runs;
}

Result<> ForgetRemoved(const fs::path& vault, RunId run) {
  const fs::path note = RemovedFolder(vault) / NameOf(std::to_underlying(run));
  if (unlink(note.c_str()) == 0) return SyncFolder(RemovedFolder(vault));
  return errno == ENOENT ? Result<>() : FailWithErrno(note.native());
}

bool CanReadMore(const fs::path& vault) {
  const Unread unread = ListUnread(vault).value_or(Unread());
  return std::ranges::any_of(unread.packs, [&](auto pack) { return CanReadAll(vault / "packs" / NameOf(pack)); }) ||
         std::ranges::any_of(unread.old_indexes, [](const fs::path& folder) {
           const fs::path index = folder / VaultIndex::kFileName;
           return CanReadAll(index) && CanReadAll(index.native() + "-wal");
         });
}

}  // namespace tine
