#pragma once

#include <boost/icl/interval_map.hpp>
#include <boost/icl/right_open_interval.hpp>

#include "data/workspace/range.h"

namespace tine {

// The blocks of the common heap that a task has picked, or has had from its children, while it had forks open. A child
// of one of those forks could not see that, and may have picked them too. See journal/common-heap.md.
class Picks {
 public:
  // `forked` is how many children the task has forked so far.
  void Add(Range blocks, std::uint64_t forked) { forked_.add({Interval(blocks.begin, blocks.end), forked}); }
  // Whether any of `blocks` was added after the fork that `first_child` names.
  bool Collide(const RangeSet& blocks, std::uint64_t first_child) const;
  void Clear() { forked_.clear(); }

 private:
  using Interval = boost::icl::right_open_interval<Address>;

  boost::icl::interval_map<Address, std::uint64_t, boost::icl::partial_absorber, std::less, boost::icl::inplace_max,
                           boost::icl::inter_section, Interval>
      forked_;
};

}  // namespace tine
