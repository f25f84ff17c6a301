#pragma once

#include <map>
#include <unordered_map>

#include "schedule/link.h"

namespace tine::schedule {

// Passes on the blobs that a node has or is about to have. It sends each to two nodes, and refers later askers to
// those, which do the same: so a hot blob spreads as a tree, and no node's link carries more than two copies.
class Spread {
 public:
  explicit Spread(Link& link) : link_(link) {}

  // The blob is in the cache.
  void Give(NodeId to, const Want& want);

  // The blob is being fetched. The asker gets it, or a denial, when that ends.
  void Park(NodeId from, const Want& want);
  void OnFetchEnded(const Hash& hash, bool stored);

 private:
  struct Receivers {
    std::vector<NodeId> nodes;
    std::uint32_t referrals = 0;
  };

  Link& link_;
  std::unordered_map<Hash, Receivers> receivers_;
  std::unordered_map<Hash, std::map<NodeId, Want>> parked_;
};

inline Hint HintFor(const Want& want, Hint::Kind kind, Location location = {}) {
  return {want.ref.hash, want.serial, kind, std::move(location)};
}

}  // namespace tine::schedule
