// What the children of a job's root took in earlier runs. It is only a cache: see docs/formats/history.md.
#pragma once

#include <span>

#include "compute/schedule/forks.h"
#include "execute/task/child_hint.h"

namespace tine::engine {

// A hash of a child's name, or else of its number.
using ChildKey = schedule::Fingerprint;
ChildKey KeyOfChild(std::string_view name, std::uint32_t number);

struct JobHistory {
  std::map<ChildKey, schedule::Effort> children;
  schedule::Effort usual;                         // For a child that is not listed.
  std::map<ChildKey, schedule::Effort> at_least;  // The furthest that each has got since it last passed.
  TINE_FIELDS(children, usual)
  TINE_ADDED_FIELDS(at_least)

  bool IsNews(const schedule::Efforts& run) const;
  // A child that passed shows what it takes. One that failed or was cut off shows only that it takes no less. `named`
  // has the keys of those with names.
  void Add(const schedule::Efforts& run, const std::map<std::uint32_t, ChildKey>& named);
  // `hints` is empty, or has one for each child. A measured time outranks a cost, and a given size a measured one.
  schedule::Forecast Foresee(const ForkSpec& fork, std::span<const ChildHint> hints) const;
};

}  // namespace tine::engine
