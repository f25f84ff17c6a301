#include "execute/task/checkpoint_series.h"

#include <fcntl.h>

#include <algorithm>
#include <bit>
#include <map>

#include "base/fd.h"
#include "data/store/file.h"
#include "data/store/nameless_file.h"
#include "execute/task/checkpoint_thinning.h"

namespace tine {
namespace {

// Every slot of a node has a series, and together they must leave most of the disk to what cannot be done without.
std::uint64_t RoomIn(const std::filesystem::path& folder) {
  constexpr std::uint64_t kSparedBytes = 2ULL << 30;
  constexpr std::uint64_t kFreeBytesPerByte = 32;
  std::error_code error;
  const std::uint64_t free_bytes = std::filesystem::space(folder, error).available;
  if (error || free_bytes < kSparedBytes) return 0;
  return std::min(CheckpointSeries::kMostBytes, (free_bytes - kSparedBytes) / kFreeBytesPerByte);
}

}  // namespace

struct CheckpointSeries::Stored {
  std::shared_ptr<File> file;
  Hash hash;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t serial = 0;
};

// A blob takes the place of one of about its size that has been dropped. So most never leave the page cache.
class CheckpointSeries::File : public std::enable_shared_from_this<File> {
 public:
  explicit File(Fd fd) : fd_(std::move(fd)) {}

  std::shared_ptr<const Stored> Find(const Hash& hash) const {
    const MutexLock lock(mutex_);
    const auto found = blobs_.find(hash);
    return found == blobs_.end() ? nullptr : found->second.lock();
  }

  Result<std::shared_ptr<const Stored>> Put(const Hash& hash, ByteView bytes) {
    std::shared_ptr<const Stored> blob(new Stored(Allocate(hash, bytes.size())), [](const Stored* dropped) {
      dropped->file->Free(*dropped);
      delete dropped;
    });
    TRY(fd_.WriteAt(blob->offset, bytes));
    const MutexLock lock(mutex_);
    blobs_[hash] = blob;
    return blob;
  }

  Result<Blob> Read(const Stored& blob) const {
    Bytes bytes(blob.size_bytes);
    TRY(fd_.ReadAt(blob.offset, bytes));
    return Blob(std::move(bytes));
  }

  std::uint64_t live_bytes() const {
    const MutexLock lock(mutex_);
    return live_bytes_;
  }

 private:
  static std::uint64_t PlaceBytesFor(std::uint64_t size_bytes) { return std::bit_ceil(std::max(size_bytes, 4096UL)); }

  Stored Allocate(const Hash& hash, std::uint64_t size_bytes) {
    const MutexLock lock(mutex_);
    std::vector<std::uint64_t>& free = free_places_[PlaceBytesFor(size_bytes)];
    if (free.empty()) free.push_back(std::exchange(end_, end_ + PlaceBytesFor(size_bytes)));
    const std::uint64_t offset = free.back();
    free.pop_back();
    live_bytes_ += size_bytes;
    return {.file = shared_from_this(), .hash = hash, .offset = offset, .size_bytes = size_bytes, .serial = ++made_};
  }

  void Free(const Stored& blob) {
    const MutexLock lock(mutex_);
    if (const auto found = blobs_.find(blob.hash); found != blobs_.end() && found->second.expired())
      blobs_.erase(found);
    free_places_[PlaceBytesFor(blob.size_bytes)].push_back(blob.offset);
    live_bytes_ -= blob.size_bytes;
  }

  const Fd fd_;
  mutable Mutex mutex_;
  std::unordered_map<Hash, std::weak_ptr<const Stored>> blobs_ GUARDED_BY(mutex_);
  std::map<std::uint64_t, std::vector<std::uint64_t>> free_places_ GUARDED_BY(mutex_);  // By size.
  std::uint64_t end_ GUARDED_BY(mutex_) = 0;
  std::uint64_t live_bytes_ GUARDED_BY(mutex_) = 0;
  std::uint64_t made_ GUARDED_BY(mutex_) = 0;
};

std::vector<Hash> CheckpointSeries::Entry::ListBlobs() const {
  auto blobs = blobs_;
  std::ranges::sort(blobs, {}, &Stored::serial);
  std::vector<Hash> hashes(blobs.size());
  std::ranges::transform(blobs, hashes.begin(), &Stored::hash);
  return hashes;
}

Result<Blob> CheckpointSeries::Entry::Get(const Ref& ref) {
  const auto found = std::ranges::lower_bound(blobs_, ref.hash, {}, &Stored::hash);
  if (found == blobs_.end() || (*found)->hash != ref.hash) return Fail(ErrorKind::kNotFound, "it lacks a blob");
  return (*found)->file->Read(**found);
}

CheckpointSeries::Writer::Writer(CheckpointSeries& series)
    : series_(series), room_bytes_(RoomIn(series.folder_)), file_(series.OpenFile()) {}

bool CheckpointSeries::Writer::Retain(const Hash& hash) {
  if (!file_ || blobs_.contains(hash)) return true;
  std::shared_ptr<const Stored> blob = file_->Find(hash);
  if (!blob) return false;
  Take(std::move(blob));
  return true;
}

void CheckpointSeries::Writer::Add(const Hash& hash, ByteView bytes) {
  if (Retain(hash)) return;
  if (size_bytes_ + bytes.size() <= room_bytes_) {
    if (auto blob = file_->Put(hash, bytes)) return Take(*std::move(blob));
  }
  file_.reset();
  series_.Close();
}

// A whole chunk is only named, so nobody need read it back from a disk.
bool CheckpointSeries::Writer::RetainChunk(const Hash& hash) {
  const MutexLock lock(series_.mutex_);
  if (series_.named_chunks_.insert(hash).second) series_.chunks_.push_back(hash);
  return true;
}

void CheckpointSeries::Writer::AddChunk(const Hash& hash, ByteView bytes) {
  if (bytes.size() != kChunkBytes) return Add(hash, bytes);
  RetainChunk(hash);
}

void CheckpointSeries::Writer::Take(std::shared_ptr<const Stored> blob) {
  size_bytes_ += blob->size_bytes;
  const Hash hash = blob->hash;
  blobs_.emplace(hash, std::move(blob));
}

std::shared_ptr<CheckpointSeries::Entry> CheckpointSeries::Writer::Finish(const Checkpoint& head,
                                                                          std::chrono::nanoseconds time) && {
  if (!file_) return nullptr;
  auto entry = std::make_shared<Entry>();
  entry->head_ = head;
  entry->time_ = time;
  for (auto& [hash, blob] : blobs_) entry->blobs_.push_back(std::move(blob));
  std::ranges::sort(entry->blobs_, {}, &Stored::hash);

  const MutexLock lock(series_.mutex_);
  auto& entries = series_.entries_;
  entries.push_back(entry);
  while (entries.size() > 1) {
    const WeakestCheckpoint weakest = FindWeakestCheckpoint(series_.Times());
    if (!weakest.is_needless && entries.size() <= kMostCheckpoints && file_->live_bytes() <= room_bytes_) break;
    entries.erase(entries.begin() + static_cast<std::ptrdiff_t>(weakest.index));
  }
  return entry;
}

std::vector<std::shared_ptr<CheckpointSeries::Entry>> CheckpointSeries::entries() const {
  const MutexLock lock(mutex_);
  return entries_;
}

CheckpointSeries::Ranking CheckpointSeries::Rank() const {
  const MutexLock lock(mutex_);
  Ranking ranking{.chunks = {chunks_.rbegin(), chunks_.rend()}};
  for (const std::size_t index : RankCheckpoints(Times())) ranking.checkpoints.push_back(entries_[index]);
  return ranking;
}

bool CheckpointSeries::is_closed() const {
  const MutexLock lock(mutex_);
  return is_closed_;
}

std::shared_ptr<CheckpointSeries::File> CheckpointSeries::OpenFile() {
  const MutexLock lock(mutex_);
  if (!file_ && !is_closed_) {
    Result<Fd> fd = CreateScratchFile(folder_);
    if (fd) file_ = std::make_shared<File>(*std::move(fd));
    is_closed_ = !file_;
  }
  return is_closed_ ? nullptr : file_;
}

void CheckpointSeries::Close() {
  const MutexLock lock(mutex_);
  is_closed_ = true;
}

std::vector<std::chrono::nanoseconds> CheckpointSeries::Times() const {
  std::vector<std::chrono::nanoseconds> times(entries_.size());
  std::ranges::transform(entries_, times.begin(), &Entry::time_);
  return times;
}

}  // namespace tine
