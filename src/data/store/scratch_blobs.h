#pragma once

#include <filesystem>

#include "base/fd.h"
#include "data/store/memory_blobs.h"

namespace tine {

// Blobs for a short while: the first `memory_bytes` of them in memory, and the rest in a file in `folder` that has no
// name. Not thread-safe.
class ScratchBlobs : public BlobSource, public BlobSink {
 public:
  ScratchBlobs(std::filesystem::path folder, std::uint64_t memory_bytes)
      : folder_(std::move(folder)), memory_bytes_left_(memory_bytes) {}

  Result<Hash> Put(ByteView bytes) override;
  Result<Blob> Get(const Ref& ref) override;

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  const std::filesystem::path folder_;
  std::uint64_t memory_bytes_left_;
  MemoryBlobs in_memory_;
  Fd file_;
  std::uint64_t end_ = 0;
  std::unordered_map<Hash, Extent> extents_;
};

}  // namespace tine
