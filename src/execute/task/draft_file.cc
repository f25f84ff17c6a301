#include "execute/task/draft_file.h"

#include <algorithm>

#include "base/memory/account.h"
#include "data/store/spool.h"
#include "execute/task/checkpoint_codec.h"

namespace tine {
namespace {

constexpr std::size_t kMostOpenChunks = 8;

}  // namespace

Result<> DraftFile::Resize(std::uint64_t size) {
  if (size == size_) return {};
  sealed_.reset();
  // Only the chunk in which the shorter file ends changes its length.
  const std::uint64_t shorter = std::min(size, size_);
  const std::uint64_t last = shorter / kChunkBytes;
  Bytes* chunk = shorter % kChunkBytes != 0 ? TRY(Open(last)) : nullptr;
  size_ = size;
  if (chunk != nullptr) chunk->resize(ChunkSize(last));
  const std::uint64_t count = FileRef{size}.chunk_count();
  stored_.erase(stored_.lower_bound(count), stored_.end());
  open_.erase(open_.lower_bound(count), open_.end());
  return {};
}

Result<> DraftFile::Write(std::uint64_t offset, ByteView bytes) {
  sealed_.reset();
  const std::uint64_t old_size = size_;
  TRY(Resize(std::max(size_, offset + bytes.size())));
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kChunkBytes - offset % kChunkBytes);
    const Result<Bytes*> chunk = Open(offset / kChunkBytes);
    if (!chunk) size_ = std::max(old_size, offset);  // A stopped test's file must not end in zeros that it never wrote.
    std::memcpy(TRY(chunk)->data() + offset % kChunkBytes, bytes.data(), size);
    offset += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

Result<Blob> DraftFile::Chunk(std::uint64_t index) const {
  if (const auto open = open_.find(index); open != open_.end()) return Blob(open->second, nullptr);
  if (const auto stored = stored_.find(index); stored != stored_.end()) {
    return blobs_.Get({stored->second, blobs_.task()});
  }
  return Blob(ByteView(ZeroBlock()).first(ChunkSize(index)), nullptr);
}

std::optional<Hash> DraftFile::FindChunk(std::uint64_t index) const {
  if (open_.contains(index)) return std::nullopt;
  const auto stored = stored_.find(index);
  return stored != stored_.end() ? stored->second : Hash();
}

Result<Bytes*> DraftFile::Open(std::uint64_t index) {
  if (const auto open = open_.find(index); open != open_.end()) return &open->second;
  if (open_.size() == kMostOpenChunks) TRY(Flush());
  const Blob chunk = TRY(Chunk(index));
  Bytes& bytes = open_[index];
  if (index > 0) bytes.reserve(kChunkBytes);
  Append(bytes, chunk.bytes());
  return &bytes;
}

Result<Hash> DraftFile::Store(std::uint64_t index, ByteView chunk) {
  if (spool_ != nullptr && chunk.size() == kChunkBytes && index * kChunkBytes >= Spool::kMostBytesOfShortFile) {
    TRY(MakeRoom());
    if (!mirror_) mirror_ = spool_->mirrors() != nullptr ? spool_->mirrors()->Create() : nullptr;
    if (const std::optional<Hash> hash = spool_->Put(chunk, *mirror_, index)) return *hash;
  }
  // By their positions the cache knows a long file, and gives it huge pages.
  return blobs_.PutBlock(static_cast<BlockIndex>(index), chunk);
}

Result<> DraftFile::Flush() {
  for (const auto& [index, bytes] : open_) stored_[index] = TRY(Store(index, bytes));
  open_.clear();
  return {};
}

Result<FileRef> DraftFile::Seal() {
  if (sealed_) return *sealed_;
  TRY(Flush());
  TRY(MakeRoom(FileRef{size_}.chunk_count() * sizeof(Hash)));
  std::vector<Hash> chunks(FileRef{size_}.chunk_count());
  for (const auto& [index, hash] : stored_) chunks[index] = hash;
  Hash zeros;
  for (std::uint64_t index = 0; index < chunks.size(); ++index) {
    if (!chunks[index].empty()) continue;
    if (zeros.empty() || index + 1 == chunks.size()) {
      zeros = TRY(blobs_.Put(ByteView(ZeroBlock()).first(ChunkSize(index))));
    }
    chunks[index] = zeros;
  }
  sealed_ = TRY(IndexChunks(blobs_, std::move(chunks), size_));
  if (spool_ != nullptr && mirror_ && *mirror_) spool_->mirrors()->Offer(*sealed_, *mirror_);
  return *sealed_;
}

void DraftFile::SaveRest(CheckpointWriter& writer) const {
  for (const auto& [index, hash] : stored_) {
    if (!open_.contains(index)) writer.AddChunk(hash, /*is_whole=*/ChunkSize(index) == kChunkBytes);
  }
}

bool DraftFile::RestoreRest(CheckpointReader& reader) const {
  const std::uint64_t count = FileRef{size_}.chunk_count();
  const auto fits = [&](const auto& open) { return open.first < count && open.second.size() == ChunkSize(open.first); };
  const auto restore = [&](const auto& stored) {
    const auto& [index, hash] = stored;
    return open_.contains(index) || (index < count && reader.RestoreChunk(hash, ChunkSize(index)));
  };
  return size_ <= kMostBytes && std::ranges::all_of(open_, fits) && std::ranges::all_of(stored_, restore);
}

}  // namespace tine
