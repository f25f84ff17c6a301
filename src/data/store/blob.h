// Blobs: immutable bytes, named by their hash. Memory blocks, patches, tree nodes and file chunks are all blobs.
#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/task_id.h"

namespace tine {

inline constexpr std::size_t kMaxBlobBytes = 1 << 20;

// A blob, and its lineage: running `origin` makes it again. Both are the same in every attempt, so a Ref can sit inside
// hashed data. Where the blob is now is for the scheduler to know.
struct Ref {
  Hash hash;
  TaskId origin;  // Empty for the chunks of the program and the inputs, which are saved rather than remade.
  TINE_FIELDS(hash, origin)
  bool operator==(const Ref&) const = default;
};

// Keeps a blob's bytes in memory for as long as it lives.
class Blob {
 public:
  Blob() = default;
  Blob(ByteView bytes, std::shared_ptr<const void> owner) : bytes_(bytes), owner_(std::move(owner)) {}
  explicit Blob(Bytes bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    bytes_ = *owner;
    owner_ = std::move(owner);
  }

  ByteView bytes() const { return bytes_; }
  Blob Part(std::size_t offset, std::size_t size) && { return {bytes_.subspan(offset, size), std::move(owner_)}; }

 private:
  ByteView bytes_;
  std::shared_ptr<const void> owner_;
};

class BlobSource {
 public:
  virtual ~BlobSource() = default;
  // May block. The bytes have been checked against the hash.
  virtual Result<Blob> Get(const Ref& ref) = 0;
  // A hint that these will be wanted soon. Never blocks.
  virtual void Prefetch(std::span<const Ref> /*refs*/) {}
};

class BlobSink {
 public:
  virtual ~BlobSink() = default;
  virtual Result<Hash> Put(ByteView bytes) = 0;
};

}  // namespace tine
