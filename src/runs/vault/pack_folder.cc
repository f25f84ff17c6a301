#include "runs/vault/pack_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <map>
#include <random>
#include <ranges>

#include "base/disk_call.h"
#include "base/memory/budget.h"
#include "base/small_file.h"
#include "base/write_seal.h"
#include "data/store/file.h"
#include "data/store/nameless_file.h"
#include "runs/vault/uncached_file.h"

namespace tine {
namespace {

constexpr std::size_t kMostBytesPerRead = 1 << 20;

std::uint64_t NewPackNumber() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(1, INT64_MAX)(entropy);
}

Result<> WritePack(const std::filesystem::path& path, std::span<const ByteView> chunks) {
  const Fd file = TRY(Fd::Open(path, O_WRONLY | O_CREAT | O_EXCL));
  for (std::size_t i = 0; i < chunks.size(); ++i) TRY(file.WriteAt(i * kChunkBytes, chunks[i]));
  SealFile(path);
  TRY(file.SyncData());
  return SyncFolder(path.parent_path());
}

}  // namespace

Result<std::unique_ptr<PackFolder>> PackFolder::Open(const std::filesystem::path& folder,
                                                     std::shared_ptr<DiskAlarm> alarm) {
  TRY(MakeSyncedFolder(folder));
  auto packs = std::make_unique<PackFolder>();
  packs->folder_ = folder;
  packs->held_ = TRY(Fd::Open(folder, O_RDONLY | O_DIRECTORY));
  packs->alarm_ = std::move(alarm);
  return packs;
}

Result<std::uint64_t> PackFolder::Write(std::span<const ByteView> chunks) {
  const std::uint64_t pack = NewPackNumber();
  const Result<> written = WritePack(PathOf(pack), chunks);
  if (written) return pack;
  const bool is_fault = IsDiskFault(errno);
  Remove(pack);
  if (is_fault) return alarm_->Raise(fmt::format("{}: {}", folder_.native(), written.error().message));
  return Fail(
      ErrorKind::kUnavailable,
      "{}: {}; if the disk is full, free some space, or remove runs with `tine rm` and, on a cluster, `tine bin purge`",
      folder_.native(), written.error().message);
}

Result<std::uint64_t> PackFolder::Link(const Fd& file) {
  const std::uint64_t pack = NewPackNumber();
  TRY(NameFile(file, PathOf(pack)));
  if (const Result<> synced = SyncFolder(folder_); !synced) {
    Remove(pack);
    return std::unexpected(synced.error());
  }
  return pack;
}

Result<Bytes> PackFolder::Read(PackSlot slot) {
  const Result<Fd> file = Fd::Open(PathOf(slot.pack), O_RDONLY);
  if (!file) return ReadFailed(slot.pack, file.error());
  Bytes chunk(kChunkBytes);
  if (const Result<> read = file->ReadAt(slot.position * kChunkBytes, chunk); !read) {
    return ReadFailed(slot.pack, read.error());
  }
  return chunk;
}

Result<> PackFolder::ReadUncached(std::uint64_t pack, std::span<const std::uint64_t> positions,
                                  const std::function<void(std::size_t, ByteView)>& visit) {
  const Result<UncachedFile> file = UncachedFile::Open(PathOf(pack));
  if (!file) {
    const std::unexpected<Error> failure = ReadFailed(pack, file.error());
    if (failure.error().kind != ErrorKind::kNotFound) return failure;
    for (std::size_t i = 0; i < positions.size(); ++i) visit(i, {});
    return {};
  }
  const std::size_t most_chunks = BufferBytes(kMostBytesPerRead) / kChunkBytes;
  Bytes buffer;
  for (std::size_t first = 0, end = 0; first < positions.size(); first = end) {
    do {
      ++end;
    } while (end < positions.size() && end - first < most_chunks && positions[end] == positions[end - 1] + 1);
    const Result<MutableByteView> read =
        file->Read(positions[first] * kChunkBytes, (end - first) * kChunkBytes, buffer);
    if (!read) return ReadFailed(pack, read.error());
    ByteView rest = *read;
    for (std::size_t i = first; i < end; ++i) {
      const ByteView chunk = rest.first(std::min(rest.size(), kChunkBytes));
      rest = rest.subspan(chunk.size());
      visit(i, chunk);
    }
  }
  return {};
}

Result<PackStamp> PackFolder::Stamp(std::uint64_t pack) {
  const std::filesystem::path path = PathOf(pack);
  struct stat status{};
  const DiskCall call;
  if (stat(path.c_str(), &status) == 0) {
    return PackStamp{status.st_ino, static_cast<std::uint64_t>(status.st_size),
                     status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec};
  }
  if (errno != ENOENT) return ReadFailed(pack, FailWithErrno(path.native()).error());
  TRY(CheckFolder());
  return PackStamp();
}

std::unexpected<Error> PackFolder::ReadFailed(std::uint64_t pack, const Error& error) {
  if (error.kind != ErrorKind::kUnavailable) {
    const Result<> sound = CheckFolder();
    return std::unexpected(sound ? error : sound.error());
  }
  if (!IsDiskFault(errno)) return std::unexpected(error);
  {
    const MutexLock lock(mutex_);
    unreadable_.insert(pack);
  }
  return alarm_->Raise(fmt::format("{}: {}", PathOf(pack).native(), error.message));
}

void PackFolder::Free(PackSlot slot) const {
  if (const Result<Fd> file = Fd::Open(PathOf(slot.pack), O_WRONLY)) {
    const DiskCall call;
    struct stat before{};
    const bool was_sealed = fstat(file->get(), &before) == 0 && IsSealed(before);
    fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(slot.position * kChunkBytes),
              kChunkBytes);
    if (was_sealed) SealFile(PathOf(slot.pack));
  }
}

Result<std::vector<std::uint64_t>> PackFolder::ListUnsealed() {
  std::multimap<std::time_t, std::uint64_t, std::greater<>> by_time;
  for (const std::uint64_t pack : TRY(List())) {
    struct stat status{};
    if (stat(PathOf(pack).c_str(), &status) == 0 && !IsSealed(status)) by_time.emplace(status.st_ctime, pack);
  }
  const auto packs = std::views::values(by_time);
  return std::vector(packs.begin(), packs.end());
}

void PackFolder::Seal(std::uint64_t pack) const { SealFile(PathOf(pack)); }

void PackFolder::Remove(std::uint64_t pack) const {
  const DiskCall call;
  unlink(PathOf(pack).c_str());
}

Result<std::vector<std::uint64_t>> PackFolder::List() {
  std::vector<std::uint64_t> packs;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder_, error); entry != end(entry); entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t pack = 0;
    std::from_chars(name.data(), name.data() + name.size(), pack, 16);
    if (PathOf(pack) == entry->path()) packs.push_back(pack);
  }
  if (!error) return packs;
  const std::string message = fmt::format("cannot list {}: {}", folder_.native(), error.message());
  return IsDiskFault(error.value()) ? alarm_->Raise(message) : Fail(ErrorKind::kUnavailable, "{}", message);
}

Result<> PackFolder::CheckFolder() {
  struct stat named{};
  struct stat held{};
  if (stat(folder_.c_str(), &named) != 0 || fstat(held_.get(), &held) != 0) {
    return alarm_->Raise(FailWithErrno(folder_.native()).error().message);
  }
  if (named.st_dev == held.st_dev && named.st_ino == held.st_ino) return {};
  return alarm_->Raise(folder_.native() + " has been replaced");
}

std::set<std::uint64_t> PackFolder::unreadable() const {
  const MutexLock lock(mutex_);
  return unreadable_;
}

Result<> PackFolder::MakeDurable(std::uint64_t pack) const {
  const Fd file = TRY(Fd::Open(PathOf(pack), O_RDONLY));
  TRY(file.SyncData());
  return SyncFolder(folder_);
}

std::filesystem::path PackFolder::PathOf(std::uint64_t pack) const { return folder_ / fmt::format("{:016x}", pack); }

}  // namespace tine
