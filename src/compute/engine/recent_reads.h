#pragma once

#include <array>
#include <atomic>

#include "data/store/blob.h"

namespace tine::engine {

// Which blobs the children of a fork have lately read on this node, roughly. Any thread may use it.
class RecentReads {
 public:
  // Whether that is news.
  bool Add(const Hash& hash, std::uint32_t first_child) {
    const std::size_t key = std::hash<Hash>()(hash);
    std::atomic<std::size_t>& entry = keys_[key % keys_.size()];
    if (entry.load(std::memory_order_relaxed) == key + first_child) return false;
    entry.store(key + first_child, std::memory_order_relaxed);
    return true;
  }

 private:
  std::array<std::atomic<std::size_t>, 2048> keys_{};
};

}  // namespace tine::engine
