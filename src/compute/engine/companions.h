// A child's first reads walk down its snapshot: the head, the tree's nodes, recipes, its parent's stack. Each names the
// next, so each would be a round trip. Most were made just before the fork, and are small. So they travel with the
// head.
#pragma once

#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "base/hash.h"

namespace tine::engine {

// Sees what a task makes, and at each fork says which of that is worth sending unasked.
class CompanionChooser {
 public:
  struct Choice {
    std::vector<Hash> hashes;
    std::uint64_t size_bytes = 0;
    std::uint64_t made_bytes = 0;  // Chosen or not.
  };

  void Add(const Hash& hash, std::size_t size_bytes);
  // For a fork of so many children. It then starts afresh.
  Choice Take(std::uint32_t children);

 private:
  using Made = std::pair<Hash, std::size_t>;

  std::deque<Made> small_;  // The latest.
  std::size_t small_bytes_ = 0;
  std::vector<Made> large_;  // No more than shows that they are too many.
  std::uint64_t made_bytes_ = 0;
};

// The blobs that go with the heads of a run's latest snapshots. Thread-safe.
class Companions {
 public:
  // After those that the head has already.
  void Add(const Hash& head, std::span<const Hash> hashes);
  std::vector<Hash> Of(const Hash& head) const;

 private:
  mutable std::mutex mutex_;
  std::deque<std::pair<Hash, std::vector<Hash>>> heads_;  // Oldest first.
  std::size_t count_ = 0;                                 // Of all their companions.
};

}  // namespace tine::engine
