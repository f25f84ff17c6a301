#pragma once

#include <array>

#include "data/store/file.h"

namespace tine {

inline constexpr std::uint64_t kHashesPerIndexBlob = kChunkBytes / sizeof(Hash);

// How many chunks each entry of the root covers; 0 if the root is itself a chunk.
std::uint64_t RootStride(const FileRef& file);
Result<Hash> EntryOfIndex(const Blob& index, std::uint64_t position);

// Finds a file's chunks. It keeps the index blobs above the last, since each costs as much to read as a chunk does.
class ChunkFinder {
 public:
  ChunkFinder(BlobSource& source, const FileRef& file, TaskId origin = {})
      : source_(source), file_(file), origin_(std::move(origin)) {}

  Result<Ref> ChunkRef(std::uint64_t index);
  Result<Blob> Chunk(std::uint64_t index);

 private:
  struct IndexBlob {
    Hash hash;
    Blob blob;
  };

  BlobSource& source_;
  FileRef file_;
  TaskId origin_;
  std::array<IndexBlob, 5> path_;  // From the root down. That is enough for 2^64 bytes.
};

}  // namespace tine
