// Writing the files of a Trail (run/manifest.h). docs/formats/trail.md describes them.
#pragma once

#include "execute/task/event.h"
#include "runs/run/manifest.h"

namespace tine {

inline constexpr std::uint8_t kTrailVersion = 2;

// One for each kept blob, in the order in which they lie in Trail::blobs.
struct TrailIndexEntry {
  Hash hash;
  std::uint32_t size = 0;
  TINE_FIELDS(hash, size)
  bool Valid() const { return size > 0 && size <= kMaxBlobBytes; }
};

class TrailWriter {
 public:
  explicit TrailWriter(BlobSink& sink) : journal_(sink), index_(sink), blobs_(sink) {}

  // What AddBlob adds to size_bytes(), at most, beyond the blob itself.
  static constexpr std::uint64_t kBytesPerBlob = sizeof(TrailIndexEntry);

  // `encoded` is whole TaskEvents, one after another.
  Result<> AddEvents(ByteView encoded);
  Result<> AddBlob(const Hash& hash, ByteView bytes);
  std::uint64_t size_bytes() const { return size_bytes_; }
  Result<Trail> Finish() &&;

 private:
  Result<> Append(FileWriter& file, ByteView bytes);

  FileWriter journal_;
  FileWriter index_;
  FileWriter blobs_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace tine
