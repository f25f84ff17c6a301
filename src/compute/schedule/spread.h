#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>
#include <unordered_map>

#include "compute/schedule/link.h"

namespace tine::schedule {

// Passes on the blobs that a node has or is about to have. Its holder sends a blob to two nodes, and refers each later
// asker to an earlier one, two to each: so a hot blob spreads as a tree, and no node's link carries more than two
// copies. It pairs the same nodes again whenever it can, since a new pair costs a connection. A node that asks again
// is sent to another, a few times, so that in a slow cluster they do not all fall back on the holder.
class Spread {
 public:
  explicit Spread(Link& link) : link_(link) {}

  // The blob is in the cache.
  void Give(NodeId to, const Want& want);

  // The blob is being fetched. The asker gets it, or a denial, when that ends.
  void Park(NodeId from, const Want& want);
  void OnFetchEnded(const Hash& hash, bool stored);

 private:
  struct Asker {
    std::uint32_t place = 0;  // In the order of asking.
    NodeId source{};          // The last that it was given.
    std::uint8_t copies = 0;  // That it has been asked to pass on.
    std::uint8_t referrals = 0;
  };
  // Of one blob.
  struct Tree {
    boost::container::flat_map<NodeId, Asker> askers;
    std::vector<NodeId> order;
    std::size_t full = 0;  // So many of the first have no copy left to give.
  };

  struct Circle {
    std::vector<NodeId> partners;  // Oldest first.
    std::size_t referrals = 0;
  };

  NodeId ChooseSource(Tree& tree, NodeId to);
  std::optional<NodeId> FirstSource(Tree& tree, NodeId to);
  std::optional<NodeId> AnotherSource(const Tree& tree, NodeId to);
  bool CanGive(const Tree& tree, NodeId node, NodeId to) const;
  // A partner of `to` that suits. Failing that the stranger, if it suits, which then becomes one. A node that fetches
  // much has several partners in turn, so that it is not held to the speed of one link.
  std::optional<NodeId> PartnerOr(NodeId stranger, NodeId to, const std::function<bool(NodeId)>& suits);

  Link& link_;
  std::unordered_map<Hash, Tree> trees_;
  std::map<NodeId, Circle> circles_;
  std::unordered_map<Hash, std::map<NodeId, Want>> parked_;
};

inline Hint HintFor(const Want& want, Hint::Kind kind, Location location = {}) {
  return {want.ref.hash, want.serial, kind, std::move(location)};
}

}  // namespace tine::schedule
