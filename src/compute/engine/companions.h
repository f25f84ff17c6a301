// A child's first reads walk down its snapshot's index: the head, the tree's nodes, recipes. Each names the next, so
// each would be a round trip to the one node that made them all. So a part of the index travels with the small parts
// below it, and the head with its parent's stack. Whoever receives them passes them on together too. See
// journal/the-index.md.
#pragma once

#include <deque>
#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/hash.h"
#include "base/mutex.h"
#include "data/store/cache.h"
#include "data/workspace/snapshot.h"

namespace tine::engine {

// Sees what a task makes, and at each fork says which of that is worth sending unasked: its small blobs, unless they
// are too many for so few children, and a few large ones.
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

  // No more of each than shows that they are too many.
  std::vector<Made> small_;
  std::size_t small_bytes_ = 0;
  std::vector<Made> large_;
  std::uint64_t made_bytes_ = 0;
};

// The blobs that go with the heads and nodes of a run's latest snapshots. Thread-safe.
class Companions {
 public:
  explicit Companions(RunCache& cache);

  // For a snapshot of a task on this node, with what its CompanionChooser gave.
  void OnFork(const Hash& head, std::span<const Hash> fresh);
  // These have come from a peer, after those that came with that blob before.
  void Add(const Hash& head, std::span<const Hash> hashes);
  // What to send before that blob. Parts of the index that have gone with another are left out, so a round costs what
  // it changed.
  std::vector<Hash> Of(const Hash& hash);

 private:
  struct Entry {
    std::optional<int> level;  // Of an IndexPart whose companions have yet to be chosen.
    std::vector<Hash> hashes;
  };
  // Parts of the index that would go together.
  struct Load {
    std::vector<Hash> hashes;
    std::size_t size_bytes = 0;
  };

  // Notes each part below `part` as a companion, or else as one that will be asked for.
  void Choose(const IndexPart& part, const std::unordered_set<Hash>& fresh, std::vector<Hash>& chosen) REQUIRES(mutex_);
  // Adds it and all below it, but for those that have been noted. False as soon as that is too much.
  bool Gather(const IndexPart& part, Load& load) REQUIRES(mutex_);
  // Nothing, unless it is in memory.
  std::optional<Blob> Read(const Hash& hash);
  Entry& Note(const Hash& hash) REQUIRES(mutex_);
  void Append(const Hash& head, std::span<const Hash> hashes) REQUIRES(mutex_);
  void ForgetOldest() REQUIRES(mutex_);

  RunCache& cache_;
  const std::size_t most_bytes_;
  Mutex mutex_;
  std::unordered_map<Hash, Entry> entries_ GUARDED_BY(mutex_);
  std::deque<Hash> order_ GUARDED_BY(mutex_);      // Oldest first.
  std::size_t companions_ GUARDED_BY(mutex_) = 0;  // Of all the entries.
};

}  // namespace tine::engine
