// The file that holds one task's latest checkpoint, on any node. See docs/formats/checkpoint.md.
#pragma once

#include <map>

#include "execute/task/checkpoint.h"

namespace tine::engine {

struct Extent {
  std::uint64_t offset = 0;
  std::uint32_t size_bytes = 0;
  TINE_FIELDS(offset, size_bytes)
};

// Gives the bytes of those extents of one such file, end to end. They need not be right.
using ReadExtents = std::function<Result<Bytes>(std::span<const Extent>)>;
inline constexpr std::uint32_t kMostExtentBytesAtOnce = 2 * kMaxBlobBytes;

struct CheckpointContents {
  static constexpr std::uint32_t kHeaderBytes = 64;

  Hash spec;  // Of all that the task is a function of, but for its grants and its logged values.
  Checkpoint head;
  std::map<Hash, Extent> blobs;
  TINE_FIELDS(head, spec, blobs)
  bool Valid() const;

  static Result<CheckpointContents> Read(const ReadExtents& read);
  // For the start of a file that has `encoded` at `offset`.
  static Bytes HeaderFor(ByteView encoded, std::uint64_t offset);

  Result<Blob> ReadBlob(const Hash& hash, const ReadExtents& read) const;
};

std::unexpected<Error> DamagedCheckpoint();

}  // namespace tine::engine
