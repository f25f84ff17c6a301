#pragma once

#include <map>

#include "base/check.h"
#include "base/memory/account.h"
#include "execute/task/checkpoint.h"

namespace tine {

// A checkpoint with all its blobs.
struct WholeCheckpoint final : BlobSource {
  Checkpoint head;
  std::map<Hash, Bytes> blobs;
  TINE_FIELDS(head, blobs)

  Result<Blob> Get(const Ref& ref) override {
    const auto found = blobs.find(ref.hash);
    if (found == blobs.end()) return Fail(ErrorKind::kNotFound, "no such blob");
    return Blob(found->second, nullptr);
  }
};

// Keeps the last checkpoint, and no blob that this does not name.
class MemoryKeeper : public CheckpointKeeper {
 public:
  bool Retain(const Hash& hash) override {
    if (auto held = last.blobs.extract(hash)) next_.insert(std::move(held));
    return next_.contains(hash);
  }
  Result<> Add(const Hash& hash, Blob blob) override {
    const Account::Scope nobody(nullptr);
    CHECK(next_.emplace(hash, ToBytes(blob.bytes())).second);
    return {};
  }
  Result<> Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& /*cost*/) override {
    last.head = checkpoint.value_or(Checkpoint());
    last.blobs = std::exchange(next_, {});
    return {};
  }

  WholeCheckpoint last;

 private:
  std::map<Hash, Bytes> next_;
};

}  // namespace tine
