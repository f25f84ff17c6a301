#pragma once

#include <algorithm>
#include <memory>

#include "data/store/memory_blobs.h"

namespace tine {

// Reads what has been put in it, and all else from another source.
class BlobsOver final : public MemoryBlobs {
 public:
  explicit BlobsOver(std::shared_ptr<BlobSource> below) : below_(std::move(below)) {}

  Result<Blob> Get(const Ref& ref) override {
    Result<Blob> blob = MemoryBlobs::Get(ref);
    return blob ? blob : below_->Get(ref);
  }
  void Prefetch(std::span<const Ref> refs) override {
    std::vector<Ref> lacking;
    std::ranges::copy_if(refs, std::back_inserter(lacking), [&](const Ref& ref) { return !MemoryBlobs::Get(ref); });
    below_->Prefetch(lacking);
  }

 private:
  const std::shared_ptr<BlobSource> below_;
};

}  // namespace tine
