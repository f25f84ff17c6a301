#include "data/store/mirrors.h"

#include <fcntl.h>
#include <unistd.h>

#include "data/store/chunk_finder.h"
#include "data/store/holes.h"
#include "data/store/nameless_file.h"

namespace tine {
namespace {

constexpr std::size_t kMostOpenMirrors = 256;  // Each takes a descriptor.

}  // namespace

void Mirror::Write(std::uint64_t first_chunk, std::span<const Hash> hashes, ByteView bytes) {
  const MutexLock lock(mutex_);
  if (file_ && !WriteWithHoles(file_, first_chunk * kChunkBytes, bytes)) file_ = Fd();
  if (!file_) return;
  for (const Hash& hash : hashes) chunks_.insert_or_assign(chunks_.end(), first_chunk++, hash);
}

void Mirror::DropIfCramped(std::uint64_t size_bytes) {
  const MutexLock lock(mutex_);
  if (file_ && !HasAmpleRoom(file_, size_bytes)) file_ = Fd();
}

Result<Fd> Mirror::Finish(const FileRef& contents, BlobSource& source) {
  const MutexLock lock(mutex_);
  Fd file = std::exchange(file_, Fd());
  if (!file || fcntl(file.get(), F_SETFL, 0) != 0 || ftruncate(file.get(), static_cast<off_t>(contents.size)) != 0) {
    return Fd();
  }
  ChunkFinder finder(source, contents);
  for (std::uint64_t index = 0; index < contents.chunk_count(); ++index) {
    const auto written = chunks_.find(index);
    if (written != chunks_.end() && written->second == TRY(finder.ChunkRef(index)).hash) continue;
    if (!WriteWithHoles(file, index * kChunkBytes, TRY(finder.Chunk(index)).bytes())) return Fd();
  }
  return file;
}

std::shared_ptr<Mirror> Mirrors::Create() {
  const MutexLock lock(mutex_);
  std::erase_if(open_, [](const std::weak_ptr<Mirror>& mirror) { return mirror.expired(); });
  if (open_.size() == kMostOpenMirrors) return nullptr;
  Result<Fd> file = CreateUncachedFile(folder_, 0666);
  if (!file) return nullptr;
  auto mirror = std::make_shared<Mirror>(*std::move(file));
  open_.push_back(mirror);
  return mirror;
}

void Mirrors::DropIfCramped(std::uint64_t size_bytes) {
  const MutexLock lock(mutex_);
  for (const std::weak_ptr<Mirror>& open : open_) {
    if (const std::shared_ptr<Mirror> mirror = open.lock()) mirror->DropIfCramped(size_bytes);
  }
}

void Mirrors::Offer(const FileRef& contents, std::shared_ptr<Mirror> mirror) {
  const MutexLock lock(mutex_);
  std::erase_if(offered_, [&](const auto& earlier) { return earlier.second == mirror; });
  offered_.emplace(contents, std::move(mirror));
}

Result<Fd> Mirrors::Take(const FileRef& contents, BlobSource& source) {
  std::shared_ptr<Mirror> mirror;
  if (const MutexLock lock(mutex_); auto found = offered_.extract(contents)) mirror = std::move(found.mapped());
  return mirror ? mirror->Finish(contents, source) : Fd();
}

}  // namespace tine
