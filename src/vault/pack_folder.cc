#include "vault/pack_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <random>

#include "base/fd.h"
#include "base/small_file.h"
#include "store/file.h"

namespace tine {
namespace {

Result<> WritePack(const std::filesystem::path& path, std::span<const ByteView> chunks) {
  const Fd file = TRY(Fd::Open(path, O_WRONLY | O_CREAT | O_EXCL));
  for (std::size_t i = 0; i < chunks.size(); ++i) TRY(file.WriteAt(i * kChunkBytes, chunks[i]));
  if (fdatasync(file.get()) != 0) return FailWithErrno("cannot sync a file");
  return SyncFolder(path.parent_path());
}

}  // namespace

Result<std::uint64_t> PackFolder::Write(std::span<const ByteView> chunks) const {
  std::random_device entropy;
  const std::uint64_t pack = std::uniform_int_distribution<std::uint64_t>(1, INT64_MAX)(entropy);
  const Result<> written = WritePack(PathOf(pack), chunks);
  if (written) return pack;
  Remove(pack);
  return Fail(
      ErrorKind::kUnavailable,
      "{}: {}; if the disk is full, free some space, or remove runs with `tine rm` and, on a cluster, `tine bin purge`",
      folder_.native(), written.error().message);
}

Result<Bytes> PackFolder::Read(PackSlot slot) const {
  const Fd file = TRY(Fd::Open(PathOf(slot.pack), O_RDONLY));
  Bytes chunk(kChunkBytes);
  TRY(file.ReadAt(slot.position * kChunkBytes, chunk));
  return chunk;
}

void PackFolder::Free(PackSlot slot) const {
  if (const Result<Fd> file = Fd::Open(PathOf(slot.pack), O_WRONLY)) {
    fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(slot.position * kChunkBytes),
              kChunkBytes);
  }
}

void PackFolder::Remove(std::uint64_t pack) const { unlink(PathOf(pack).c_str()); }

std::vector<std::uint64_t> PackFolder::List() const {
  std::vector<std::uint64_t> packs;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder_, error); entry != end(entry); entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t pack = 0;
    std::from_chars(name.data(), name.data() + name.size(), pack, 16);
    if (PathOf(pack) == entry->path()) packs.push_back(pack);
  }
  return packs;
}

std::filesystem::path PackFolder::PathOf(std::uint64_t pack) const { return folder_ / fmt::format("{:016x}", pack); }

}  // namespace tine
