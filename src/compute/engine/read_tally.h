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

// How much an attempt has read, and which task made most of it: a vote, which is right if any made over half.
class ReadTally {
 public:
  void Add(const TaskId& origin, std::uint64_t size_bytes) {
    bytes_ += size_bytes;
    if (origin == source_) {
      lead_bytes_ += size_bytes;
    } else if (size_bytes <= lead_bytes_) {
      lead_bytes_ -= size_bytes;
    } else {
      source_ = origin;
      lead_bytes_ = size_bytes - lead_bytes_;
    }
  }

  std::uint64_t bytes() const { return bytes_; }
  const TaskId& source() const { return source_; }

 private:
  std::uint64_t bytes_ = 0;
  TaskId source_;
  std::uint64_t lead_bytes_ = 0;
};

}  // namespace tine::engine
