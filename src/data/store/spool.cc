#include "data/store/spool.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/memory/budget.h"
#include "data/store/nameless_file.h"

namespace tine {
namespace {

constexpr std::size_t kBatchBytes = 2 << 20;  // A huge page, which the kernel pins and sends as one piece.
constexpr std::size_t kMostBatches = 4;

}  // namespace

// Chunks that are written together. They do not change while `writers` is above zero.
struct Spool::Batch {
  struct alignas(kBatchBytes) Page {
    std::array<std::uint8_t, kBatchBytes> bytes;
  };
  struct MirrorPlace {
    std::shared_ptr<Mirror> mirror;
    std::uint64_t index = 0;
  };

  Batch() { madvise(page.get(), kBatchBytes, MADV_HUGEPAGE); }
  MutableByteView Chunks(std::size_t first, std::size_t count) const {
    return MutableByteView(page->bytes).subspan(first * kChunkBytes, count * kChunkBytes);
  }

  std::unique_ptr<Page> page = std::make_unique_for_overwrite<Page>();
  std::uint64_t position = 0;
  std::vector<Hash> hashes;
  std::vector<MirrorPlace> places;
  int writers = 0;
};

Spool::Spool(std::filesystem::path folder, std::shared_ptr<Mirrors> mirrors)
    : folder_(std::move(folder)), mirrors_(std::move(mirrors)) {}

Spool::~Spool() = default;

std::optional<Hash> Spool::Put(ByteView chunk, const std::shared_ptr<Mirror>& mirror, std::uint64_t index) {
  if (const MutexLock lock(mutex_); is_closed_) return std::nullopt;
  const Hash hash = HashBytes(chunk);
  const MutexLock lock(mutex_);
  if (!HasBatchWithRoom()) return std::nullopt;
  if (!positions_.try_emplace(hash, taken_chunks_).second) return hash;
  ++taken_chunks_;
  std::memcpy(filling_->Chunks(filling_->hashes.size(), 1).data(), chunk.data(), kChunkBytes);
  filling_->hashes.push_back(hash);
  filling_->places.emplace_back(mirror, index);
  if (filling_->hashes.size() == kBatchBytes / kChunkBytes) StartWriting();
  return hash;
}

bool Spool::HasBatchWithRoom() {
  if (!file_ && !is_closed_) {
    file_ = CreateUncachedFile(folder_, 0644).value_or(Fd());
    if (file_) reader_ = file_.ReopenReadOnly().value_or(Fd());
    is_closed_ = !reader_;
  }
  const std::size_t most_batches = std::max<std::size_t>(kMostBatches * BufferBytes(kBatchBytes) / kBatchBytes, 1);
  batch_done_.wait(mutex_, [&]() REQUIRES(mutex_) {
    return is_closed_ || filling_ != nullptr || batches_.size() < most_batches || batches_.front()->writers == 0;
  });
  // It takes at most half of the room, since what no vault takes over has to be copied.
  if (!is_closed_ && filling_ == nullptr) is_closed_ = !HasAmpleRoom(file_, taken_chunks_ * kChunkBytes);
  if (is_closed_ || filling_ != nullptr) return !is_closed_;
  if (batches_.size() < most_batches) batches_.push_front(std::make_unique<Batch>());
  std::ranges::rotate(batches_, batches_.begin() + 1);
  filling_ = batches_.back().get();
  filling_->position = taken_chunks_;
  filling_->hashes.clear();
  filling_->places.clear();
  return true;
}

void Spool::StartWriting() {
  Batch& batch = *std::exchange(filling_, nullptr);
  if (file_writer_.Post([this, &batch] { WriteToFile(batch); })) {
    ++batch.writers;
  } else {
    is_closed_ = true;
  }
  if (mirrors_ && mirror_writer_.Post([this, &batch] { WriteToMirrors(batch); })) ++batch.writers;
}

// After a failure no batch is used again, so what was not written can still be found.
void Spool::WriteToFile(Batch& batch) {
  const Result<> written = file_.WriteAt(batch.position * kChunkBytes, batch.Chunks(0, batch.hashes.size()));
  const MutexLock lock(mutex_);
  if (!written) is_closed_ = true;
  if (written && batch.position == written_chunks_) written_chunks_ += batch.hashes.size();
  --batch.writers;
  batch_done_.notify_all();
}

void Spool::WriteToMirrors(Batch& batch) {
  // They may share the spool's disk, and must give way before it has to.
  mirrors_->DropIfCramped(2 * (batch.position + batch.hashes.size()) * kChunkBytes);
  for (std::size_t first = 0, count = 0; first < batch.places.size(); first += count) {
    const auto& [mirror, index] = batch.places[first];
    const auto follows = [&](const Batch::MirrorPlace& next) {
      return next.mirror == mirror && next.index == index + count;
    };
    for (count = 1; first + count < batch.places.size() && follows(batch.places[first + count]);) ++count;
    if (mirror) mirror->Write(index, std::span(batch.hashes).subspan(first, count), batch.Chunks(first, count));
  }
  const MutexLock lock(mutex_);
  --batch.writers;
  batch_done_.notify_all();
}

bool Spool::Contains(const Hash& hash) {
  if (taken_chunks_ == 0) return false;
  const MutexLock lock(mutex_);
  return positions_.contains(hash);
}

std::optional<Blob> Spool::Find(const Hash& hash) {
  if (taken_chunks_ == 0) return std::nullopt;
  std::uint64_t position = 0;
  Bytes chunk;
  {
    const MutexLock lock(mutex_);
    const auto found = positions_.find(hash);
    if (found == positions_.end()) return std::nullopt;
    position = found->second;
    for (const std::unique_ptr<Batch>& batch : batches_) {
      const std::uint64_t place = position - batch->position;
      if (place < batch->hashes.size()) chunk = ToBytes(batch->Chunks(place, 1));
    }
  }
  const bool was_in_memory = !chunk.empty();
  chunk.resize(kChunkBytes);
  if ((was_in_memory || reader_.ReadAt(position * kChunkBytes, chunk)) && HashBytes(chunk) == hash) {
    return Blob(std::move(chunk));
  }
  // The task that is run again for it then puts all of its chunks in the cache.
  const MutexLock lock(mutex_);
  is_closed_ = true;
  is_damaged_ = true;
  positions_.erase(hash);
  return std::nullopt;
}

const Fd& Spool::Close() {
  const MutexLock lock(mutex_);
  if (filling_ != nullptr) StartWriting();
  is_closed_ = true;
  batch_done_.wait(mutex_, [&]() REQUIRES(mutex_) {
    return std::ranges::all_of(batches_, [](const std::unique_ptr<Batch>& batch) { return batch->writers == 0; });
  });
  return file_;
}

std::optional<std::uint64_t> Spool::PositionOf(const Hash& hash) {
  const MutexLock lock(mutex_);
  const auto found = positions_.find(hash);
  if (is_damaged_ || found == positions_.end() || found->second >= written_chunks_) return std::nullopt;
  return found->second;
}

void Spool::KeepOnly(std::vector<std::uint64_t> positions) {
  const MutexLock lock(mutex_);
  std::ranges::sort(positions);
  const std::uint64_t written_chunks = written_chunks_;  // Any others are still in memory.
  std::erase_if(positions_, [&](const auto& chunk) {
    return chunk.second < written_chunks && !std::ranges::binary_search(positions, chunk.second);
  });
  positions.push_back(taken_chunks_);
  for (std::uint64_t start = 0; const std::uint64_t kept : positions) {
    if (start < kept) {
      fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(start * kChunkBytes),
                static_cast<off_t>((kept - start) * kChunkBytes));
    }
    start = kept + 1;
  }
}

}  // namespace tine
