#include "data/store/file.h"

#include <algorithm>
#include <set>

#include "base/memory/account.h"
#include "data/store/chunk_finder.h"

namespace tine {
namespace {

constexpr std::uint64_t kFanOut = kHashesPerIndexBlob;
constexpr std::uint64_t kReadAheadChunks = 32;

}  // namespace

Result<> FileWriter::Append(ByteView bytes) {
  size_ += bytes.size();
  while (!bytes.empty()) {
    const ByteView part = bytes.first(std::min(bytes.size(), kChunkBytes - tail_.size()));
    bytes = bytes.subspan(part.size());
    if (part.size() == kChunkBytes) {
      chunks_.push_back(TRY(sink_.Put(part)));
      continue;
    }
    tine::Append(tail_, part);
    if (tail_.size() == kChunkBytes) {
      chunks_.push_back(TRY(sink_.Put(tail_)));
      tail_.clear();
    }
  }
  return {};
}

Result<FileRef> FileWriter::Finish() && {
  if (!tail_.empty()) chunks_.push_back(TRY(sink_.Put(tail_)));
  return IndexChunks(sink_, std::move(chunks_), size_);
}

Result<FileRef> WriteFile(BlobSink& sink, ByteView bytes) {
  FileWriter writer(sink);
  TRY(writer.Append(bytes));
  return std::move(writer).Finish();
}

Result<FileRef> IndexChunks(BlobSink& sink, std::vector<Hash> chunks, std::uint64_t size) {
  while (chunks.size() > 1) {
    std::vector<Hash> above;
    for (std::size_t first = 0; first < chunks.size(); first += kFanOut) {
      const std::size_t count = std::min(kFanOut, chunks.size() - first);
      above.push_back(TRY(sink.Put({chunks[first].bytes.data(), count * sizeof(Hash)})));
    }
    chunks = std::move(above);
  }
  return FileRef{size, chunks.empty() ? Hash() : chunks[0]};
}

Result<Ref> FileReader::ChunkRef(std::uint64_t index) const {
  return ChunkFinder(source_, file_, origin_).ChunkRef(index);
}

Result<Blob> FileReader::Chunk(std::uint64_t index) const { return ChunkFinder(source_, file_, origin_).Chunk(index); }

Result<> FileReader::ForEachChunk(const std::function<Result<>(ByteView)>& visit) const {
  ChunkFinder finder(source_, file_, origin_);
  std::uint64_t announced = 1;
  for (std::uint64_t index = 0; index < file_.chunk_count(); ++index) {
    std::vector<Ref> ahead;
    for (; announced < std::min(index + kReadAheadChunks, file_.chunk_count()); ++announced) {
      ahead.push_back(TRY(finder.ChunkRef(announced)));
    }
    source_.Prefetch(ahead);
    const Blob chunk = TRY(finder.Chunk(index));
    TRY(visit(chunk.bytes()));
  }
  return {};
}

Result<> CheckFitsInMemory(const FileRef& file) {
  if (file.size <= kMostBytesReadAtOnce) return {};
  return Fail(ErrorKind::kAbort, "a file of {} bytes is too large to be held in memory", file.size);
}

Result<Bytes> FileReader::ReadAll() const {
  TRY(CheckFitsInMemory(file_));
  TRY(MakeRoom(file_.size));
  Bytes bytes;
  TRY(ForEachChunk([&](ByteView chunk) -> Result<> {
    // Again, since other threads may have taken the room while the first chunk was on its way.
    TRY(MakeRoom(bytes.empty() && chunk.size() < file_.size ? file_.size : 0));
    bytes.reserve(file_.size);  // Not sooner: only now has the file's index borne its size out.
    Append(bytes, chunk);
    return {};
  }));
  return bytes;
}

Result<Bytes> FileReader::ReadRange(std::uint64_t offset, std::uint64_t size, std::uint64_t chunks_ahead) const {
  const std::uint64_t end = std::min(FileRef{offset + size}.chunk_count() + chunks_ahead, file_.chunk_count());
  Bytes bytes;
  bytes.reserve(size);
  ChunkFinder finder(source_, file_, origin_);
  for (std::uint64_t chunk = offset / kChunkBytes, announced = chunk; bytes.size() < size; ++chunk) {
    std::vector<Ref> ahead;
    for (; announced < std::min(chunk + kReadAheadChunks, end); ++announced)
      ahead.push_back(TRY(finder.ChunkRef(announced)));
    source_.Prefetch(ahead);
    const Blob blob = TRY(finder.Chunk(chunk));
    const ByteView rest = blob.bytes().subspan((offset + bytes.size()) % kChunkBytes);
    Append(bytes, rest.first(std::min<std::uint64_t>(rest.size(), size - bytes.size())));
  }
  return bytes;
}

Result<std::vector<Hash>> FileReader::ListBlobs() const {
  if (file_.size == 0) return {};
  std::vector<Hash> hashes = {file_.root};
  using Subtree = std::pair<Hash, std::uint64_t>;  // An index blob, and how many chunks are below it.
  std::vector<Subtree> level = {{file_.root, file_.chunk_count()}};
  for (std::uint64_t stride = RootStride(file_); stride > 0; stride /= kFanOut) {
    std::set<Subtree> listed;
    for (const auto& [hash, chunks] : std::exchange(level, {})) {
      if (!listed.emplace(hash, chunks).second) continue;
      const Blob node = TRY(source_.Get({hash, origin_}));
      // Or one index could be named as thousands of files.
      if (node.bytes().size() != (chunks + stride - 1) / stride * sizeof(Hash)) {
        return Fail(ErrorKind::kBadInput, "malformed file index");
      }
      for (std::uint64_t first = 0; first < chunks; first += stride) {
        hashes.push_back(TRY(EntryOfIndex(node, first / stride)));
        if (stride > 1) level.emplace_back(hashes.back(), std::min(stride, chunks - first));
      }
    }
  }
  return hashes;
}

void PrefetchFiles(BlobSource& source, std::span<const FileRef> files, std::size_t next) {
  if (next % kReadAheadChunks != 0) return;
  std::vector<Ref> roots;
  for (const FileRef& file : files.subspan(next, std::min(kReadAheadChunks, files.size() - next))) {
    if (file.size > 0) roots.push_back({file.root});
  }
  source.Prefetch(roots);
}

}  // namespace tine
