// A file as a tree of blobs: 64 KiB chunks (the last may be shorter), under index blobs of up to 2,048 hashes each.
// The root of a file of one chunk is that chunk; an empty file has none. Equal contents give equal FileRefs.
#pragma once

#include <functional>
#include <vector>

#include "data/store/blob.h"

namespace tine {

inline constexpr std::size_t kChunkBytes = 64 << 10;
inline constexpr std::uint64_t kMostBytesReadAtOnce = 2ULL << 30;

struct FileRef {
  std::uint64_t size = 0;
  Hash root;
  TINE_FIELDS(size, root)
  // A root alone names no file: anybody can give it another size.
  auto operator<=>(const FileRef&) const = default;

  std::uint64_t chunk_count() const { return size / kChunkBytes + (size % kChunkBytes != 0); }
};

class FileWriter {
 public:
  explicit FileWriter(BlobSink& sink) : sink_(sink) {}
  Result<> Append(ByteView bytes);
  Result<FileRef> Finish() &&;

 private:
  BlobSink& sink_;
  std::uint64_t size_ = 0;
  Bytes tail_;
  std::vector<Hash> chunks_;
};

Result<FileRef> WriteFile(BlobSink& sink, ByteView bytes);

// Builds the index over chunks that are already stored.
Result<FileRef> IndexChunks(BlobSink& sink, std::vector<Hash> chunks, std::uint64_t size);

// kAbort beyond kMostBytesReadAtOnce: a few blobs that repeat can make a file of any size.
Result<> CheckFitsInMemory(const FileRef& file);

class FileReader {
 public:
  // All of a file's blobs have the same origin.
  FileReader(BlobSource& source, FileRef file, TaskId origin = {})
      : source_(source), file_(file), origin_(std::move(origin)) {}

  Result<Ref> ChunkRef(std::uint64_t index) const;
  Result<Blob> Chunk(std::uint64_t index) const;
  // In order, reading ahead.
  Result<> ForEachChunk(const std::function<Result<>(ByteView)>& visit) const;
  // Only if CheckFitsInMemory allows.
  Result<Bytes> ReadAll() const;
  // It also announces `chunks_ahead` more.
  Result<Bytes> ReadRange(std::uint64_t offset, std::uint64_t size, std::uint64_t chunks_ahead = 0) const;
  // The hash of every blob of the file, index blobs first. Reads only those, and what repeats only once.
  Result<std::vector<Hash>> ListBlobs() const;

 private:
  BlobSource& source_;
  FileRef file_;
  TaskId origin_;
};

// Call it before reading each of `files` in turn, so that many small ones do not cost a round trip each.
void PrefetchFiles(BlobSource& source, std::span<const FileRef> files, std::size_t next);

}  // namespace tine
