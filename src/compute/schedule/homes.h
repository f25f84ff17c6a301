#pragma once

#include <map>
#include <optional>
#include <set>
#include <unordered_map>

#include "compute/schedule/indexes.h"
#include "compute/schedule/messages.h"

namespace tine::schedule {

// Pending children of one fork that are set aside for a node, their *home*, usually because their data is there. A node
// works up its own from the front. One that has run out steals from the far end of another's, if that beats waiting.
// They are in the order of their indexes, but those that have a Place come first, in the order of that.
class Homes {
 public:
  // What is expected of the fork's children.
  struct Times {
    Duration each{};  // At home. Zero if unknown.
    Duration move{};  // What one waits for its data anywhere else.
    std::uint32_t slots = 1;
    Duration sending{};  // What one's data takes its home to send. All thieves share that link.
  };
  struct Theft {
    NodeId victim{};
    std::uint64_t count = 0;
  };

  struct Place {
    std::uint32_t window = 0;  // See Scouting::kWindow.
    Address address = 0;
    std::uint32_t index = 0;
    auto operator<=>(const Place&) const = default;
  };

  // These two are for a child that has no home.
  void SetPlace(const Place& place) { places_[place.index] = place; }
  void ForgetPlace(std::uint32_t index) { places_.erase(index); }
  // Those of `children` that have a Place, in order.
  std::vector<Place> PlacesOf(const Indexes& children) const;

  // They must have no home yet.
  void Add(NodeId node, const Indexes& children, Time now);
  // The child is no longer pending.
  void Remove(std::uint32_t index);
  // Returns its children.
  Indexes Drop(NodeId node);
  void Clear() { *this = {}; }

  std::uint64_t CountOf(NodeId node) const;
  bool Has(NodeId node, std::uint32_t index) const;
  const Indexes& all() const { return all_; }
  std::uint64_t count() const { return count_; }
  // Those that have any children waiting.
  std::vector<NodeId> Nodes() const;

  // Removes and returns up to `most` of the node's first children, which it is about to run.
  std::vector<std::uint32_t> Take(NodeId node, std::uint64_t most, const Times& times, Time now);
  void ObserveTime(NodeId node, Duration worked);

  // Nothing, unless some child would end sooner on a node that is idle now. A home that does not come for its children
  // is expected to stay away for a part as long again, so in the end they are all worth stealing.
  std::optional<Theft> BestTheft(const Times& times, Time now) const;
  // Returns the children that have changed homes. It does not part a few that begin in the same block.
  Indexes Steal(const Theft& theft, NodeId thief, const Times& times, Time now);

 private:
  struct Home {
    Indexes children;
    std::uint64_t count = 0;
    std::set<Place> sorted;  // Those of them that have one.
    Time sent{};             // When it should have sent the data of all that have been stolen.
    Time due{};              // When it should be back for more.
    Duration each{};         // Its recent children's time. Zero until one has ended.
  };

  void Remove(Home& home, const Indexes& children);

  std::map<NodeId, Home> homes_;
  Indexes all_;
  std::uint64_t count_ = 0;  // Sorted children leave sets that are slow to count.
  std::unordered_map<std::uint32_t, Place> places_;
};

}  // namespace tine::schedule
