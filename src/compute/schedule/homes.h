#pragma once

#include <map>
#include <optional>

#include "compute/schedule/indexes.h"
#include "compute/schedule/messages.h"

namespace tine::schedule {

// Pending children of one fork that are set aside for a node, their *home*, usually because their data is there. A node
// works up its own from the front. One that has run out steals from the far end of another's, if that beats waiting.
class Homes {
 public:
  // What is expected of the fork's children.
  struct Times {
    Duration each{};  // At home. Zero if unknown.
    Duration move{};  // What one waits for its data anywhere else.
    std::uint32_t slots = 1;
  };
  struct Theft {
    NodeId victim{};
    std::uint64_t count = 0;
  };

  // They must have no home yet.
  void Add(NodeId node, const Indexes& children, Time now);
  // The child is no longer pending.
  void Remove(std::uint32_t index);
  void Drop(NodeId node);
  void Clear() { *this = {}; }

  std::uint64_t CountOf(NodeId node) const;
  bool Has(NodeId node, std::uint32_t index) const;
  const Indexes& all() const { return all_; }
  // Those that have any children waiting.
  std::vector<NodeId> Nodes() const;

  // Removes and returns up to `most` of the node's first children, which it is about to run.
  Indexes Take(NodeId node, std::uint64_t most, const Times& times, Time now);
  void ObserveTime(NodeId node, Duration worked);

  // Nothing, unless some child would end sooner on a node that is idle now. A home that does not come for its children
  // is expected to stay away for a part as long again, so in the end they are all worth stealing.
  std::optional<Theft> BestTheft(const Times& times, Time now) const;
  // Returns the children that have changed homes.
  Indexes Steal(const Theft& theft, NodeId thief, Time now);

 private:
  struct Home {
    Indexes children;
    Time due{};       // When it should be back for more.
    Duration each{};  // Its recent children's time. Zero until one has ended.
  };

  std::map<NodeId, Home> homes_;
  Indexes all_;
};

}  // namespace tine::schedule
