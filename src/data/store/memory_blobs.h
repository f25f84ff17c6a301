#pragma once

#include <unordered_map>

#include "data/store/blob.h"

namespace tine {

// Blobs in a plain map. Not thread-safe.
class MemoryBlobs : public BlobSource, public BlobSink {
 public:
  Result<Hash> Put(ByteView bytes) override {
    return blobs_.try_emplace(HashBytes(bytes), ToBytes(bytes)).first->first;
  }
  Result<Blob> Get(const Ref& ref) override {
    const auto found = blobs_.find(ref.hash);
    if (found == blobs_.end()) return Fail(ErrorKind::kNotFound, "no blob {}", ref.hash.Hex());
    return found->second;
  }
  std::size_t size() const { return blobs_.size(); }

 private:
  std::unordered_map<Hash, Blob> blobs_;
};

// Keeps nothing, for a file of which only the FileRef is wanted.
class HashingSink : public BlobSink {
 public:
  Result<Hash> Put(ByteView bytes) override { return HashBytes(bytes); }
};

}  // namespace tine
