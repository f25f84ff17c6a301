#include "tools/client/local_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "tools/client/image_hashes.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostPipedBytesInMemory = 4 << 20;
constexpr std::size_t kMostKeptOpen = 256;

Result<> AddToCopy(Fd& copy, std::uint64_t offset, ByteView chunk) {
  const char* chosen = std::getenv("TMPDIR");
  const std::string folder = chosen != nullptr && *chosen != '\0' ? chosen : "/tmp";
  if (!copy) {
    std::string name = folder + "/tine-XXXXXX";  // Not O_TMPFILE, which NFS lacks.
    copy = Fd(mkostemp(name.data(), O_CLOEXEC));
    if (copy) unlink(name.c_str());
  }
  if (copy && copy.WriteAt(offset, chunk)) return {};
  return FailWithErrno(fmt::format("cannot keep a copy of the pipe in {} ($TMPDIR)", folder));
}

// Shorter than `buffer` only at the end of the file.
Result<ByteView> ReadNext(const Fd& file, MutableByteView buffer) {
  std::size_t filled = 0;
  while (filled < buffer.size()) {
    const ssize_t count = read(file.get(), buffer.data() + filled, buffer.size() - filled);
    if (count == 0) break;
    if (count < 0 && errno != EINTR) return FailWithErrno("cannot read it");
    filled += std::max<ssize_t>(count, 0);
  }
  return buffer.first(filled);
}

}  // namespace

Result<LocalFile> LocalFile::Open(const std::filesystem::path& path) {
  Result<Fd> fd = Fd::Open(path, O_RDONLY);
  if (!fd) return Fail(ErrorKind::kBadInput, "{}; check the path", fd.error().message);
  LocalFile file;
  file.path_ = path;
  file.fd_ = *std::move(fd);
  if (const Result<> scanned = file.Scan(); !scanned) {
    return Fail(ErrorKind::kBadInput, "{}: {}; name a file that can be read", path.native(), scanned.error().message);
  }
  return file;
}

Result<> LocalFile::Scan() {
  const bool can_read_again = lseek(fd_.get(), 0, SEEK_CUR) == 0;
  can_reopen_ = can_read_again;
  const std::optional<ImageHashes> image = ImageHashes::Of(path_, fd_);
  const std::optional<std::vector<Hash>> recalled = image ? image->Recall() : std::nullopt;
  std::vector<Hash> chunks = recalled.value_or(std::vector<Hash>());
  std::uint64_t size = 0;
  for (const Hash& hash : chunks) offsets_.emplace(hash, std::exchange(size, size + kChunkBytes));
  if (recalled && lseek(fd_.get(), static_cast<off_t>(size), SEEK_SET) < 0) return FailWithErrno("cannot read it");
  if (image && !recalled) image->BeforeReading();
  Bytes buffer(kChunkBytes);
  Fd copy;
  while (size % kChunkBytes == 0) {
    const ByteView chunk = TRY(ReadNext(fd_, buffer));
    if (chunk.empty()) break;
    if (chunk.size() == kChunkBytes && (can_read_again || size >= kMostPipedBytesInMemory)) {
      if (!can_read_again) TRY(AddToCopy(copy, size, chunk));
      chunks.push_back(offsets_.emplace(HashBytes(chunk), size).first->first);
    } else {
      chunks.push_back(TRY(Put(chunk)));
    }
    size += chunk.size();
  }
  if (image && !recalled)
    image->Remember({chunks.begin(), chunks.begin() + static_cast<std::ptrdiff_t>(size / kChunkBytes)});
  if (copy) fd_ = std::move(copy);
  ref_ = TRY(IndexChunks(*this, std::move(chunks), size));
  return {};
}

Result<Hash> LocalFile::Put(ByteView bytes) {
  return in_memory_.try_emplace(HashBytes(bytes), ToBytes(bytes)).first->first;
}

Result<Blob> LocalFile::Get(const Ref& ref) {
  if (const auto found = in_memory_.find(ref.hash); found != in_memory_.end()) return found->second;
  const auto found = offsets_.find(ref.hash);
  if (found == offsets_.end()) return Fail(ErrorKind::kNotFound, "{} has no blob {}", path_.native(), ref.hash.Hex());
  Bytes chunk(kChunkBytes);
  const Fd reopened = fd_ ? Fd() : Fd::Open(path_, O_RDONLY).value_or(Fd());
  if (!(fd_ ? fd_ : reopened).ReadAt(found->second, chunk) || HashBytes(chunk) != ref.hash) {
    return Fail(ErrorKind::kBadInput, "{} changed while it was being stored; try again when it is complete",
                path_.native());
  }
  return Blob(std::move(chunk));
}

Result<FileRef> LocalFiles::Add(const std::filesystem::path& path) {
  LocalFile opened = TRY(LocalFile::Open(path));
  const FileRef ref = opened.ref();
  if (files_.size() >= kMostKeptOpen && opened.can_reopen_) opened.fd_ = Fd();
  LocalFile& file = files_.try_emplace(ref, std::move(opened)).first->second;
  for (const auto& [hash, offset] : file.offsets_) by_blob_.emplace(hash, &file);
  for (const auto& [hash, blob] : file.in_memory_) by_blob_.emplace(hash, &file);
  return ref;
}

std::vector<FileRef> LocalFiles::refs() const {
  std::vector<FileRef> refs;
  refs.reserve(files_.size());
  for (const auto& [ref, file] : files_) refs.push_back(ref);
  return refs;
}

Result<Blob> LocalFiles::Get(const Ref& ref) {
  const auto found = by_blob_.find(ref.hash);
  if (found == by_blob_.end()) return Fail(ErrorKind::kNotFound, "no file of the job has the blob {}", ref.hash.Hex());
  return found->second->Get(ref);
}

}  // namespace tine
