#include "runs/vault/hold.h"

#include <algorithm>
#include <cstring>

#include "runs/vault/vault.h"

namespace tine {

Hold::Key Hold::KeyOf(ByteView hash) {
  Key key{};
  if (hash.size() >= sizeof key) std::memcpy(&key, hash.data(), sizeof key);
  return key;
}

Hold::Hold(Vault& vault) : vault_(vault) {
  const MutexLock lock(vault_.holds_mutex_);
  vault_.holds_.insert(this);
}

Hold::~Hold() {
  const MutexLock lock(vault_.holds_mutex_);
  vault_.holds_.erase(this);
}

// The key comes first. So a collection either sees it, or has ended before the vault looks whether it has the blob.
Result<Hash> Hold::Put(ByteView bytes) {
  const Hash hash = HashBytes(bytes);
  {
    const MutexLock lock(mutex_);
    keys_.push_back(KeyOf(hash.bytes));
    if (keys_.size() > 2 * distinct_keys_) {
      std::ranges::sort(keys_);
      keys_.erase(std::unique(keys_.begin(), keys_.end()), keys_.end());
      distinct_keys_ = keys_.size();
    }
  }
  TRY(vault_.Put(hash, bytes, /*is_held=*/true));
  return hash;
}

void Hold::Release() {
  const MutexLock lock(mutex_);
  keys_.clear();
  distinct_keys_ = 0;
}

void Hold::AppendKeysTo(std::vector<Key>& keys) const {
  const MutexLock lock(mutex_);
  keys.insert(keys.end(), keys_.begin(), keys_.end());
}

}  // namespace tine
