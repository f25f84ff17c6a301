#pragma once

#include <vector>

#include "base/mutex.h"
#include "data/store/blob.h"

namespace tine {

class Vault;

// Puts blobs in a vault, which frees none of them until Release, however long their manifest takes to come. That binds
// only this process. Thread-safe; the vault must outlive it.
class Hold : public BlobSink {
 public:
  // Stands for a blob, in 8 bytes. One that happens to share a key with a held blob is only freed later.
  enum class Key : std::uint64_t {};
  static Key KeyOf(ByteView hash);

  explicit Hold(Vault& vault);
  ~Hold() override;

  Result<Hash> Put(ByteView bytes) override;
  void Release();
  void AppendKeysTo(std::vector<Key>& keys) const;

 private:
  Vault& vault_;
  mutable Mutex mutex_;
  std::vector<Key> keys_ GUARDED_BY(mutex_);
  std::size_t distinct_keys_ GUARDED_BY(mutex_) = 0;  // When repeats were last taken out.
};

}  // namespace tine
