#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <cstdint>
#include <vector>

namespace tine::schedule {

// Positions of children in their fork.
using Interval = boost::icl::right_open_interval<std::uint32_t>;
using Indexes = boost::icl::interval_set<std::uint32_t, std::less, Interval>;

// The lowest or the highest `count` of them, or all if there are fewer.
inline Indexes FirstOf(const Indexes& all, std::uint64_t count) {
  Indexes first;
  for (auto it = all.begin(); it != all.end() && count > 0; ++it) {
    const auto length = static_cast<std::uint32_t>(std::min<std::uint64_t>(count, it->upper() - it->lower()));
    first.add(Interval(it->lower(), it->lower() + length));
    count -= length;
  }
  return first;
}

inline Indexes LastOf(const Indexes& all, std::uint64_t count) {
  Indexes last;
  for (auto it = all.rbegin(); it != all.rend() && count > 0; ++it) {
    const auto length = static_cast<std::uint32_t>(std::min<std::uint64_t>(count, it->upper() - it->lower()));
    last.add(Interval(it->upper() - length, it->upper()));
    count -= length;
  }
  return last;
}

inline std::vector<std::uint32_t> ListOf(const Indexes& all) {
  std::vector<std::uint32_t> list;
  for (const Interval& interval : all) {
    for (std::uint32_t index = interval.lower(); index < interval.upper(); ++index) list.push_back(index);
  }
  return list;
}

}  // namespace tine::schedule
