// What a task does at its forks and joins. In order, its events say how its memory got from its fork snapshot to any
// step. Up to its last fork or join, every attempt at a task has the same ones.
#pragma once

#include <memory>
#include <variant>

#include "execute/task/result.h"
#include "execute/task/spec.h"

namespace tine::event {

// By the task's own code, since its last fork or join. The mask may cover more than it stored.
struct Wrote {
  Edit edit;
  TINE_FIELDS(edit)
};

// Whole blocks of the heap became zero.
struct Discarded {
  Range range;
  TINE_FIELDS(range)
};

struct Forked {
  std::shared_ptr<const ForkSpec> fork;
  TINE_FIELDS(fork)
  bool Valid() const { return fork != nullptr; }
};

// A step. `child` is k, for T.k.
struct Joined {
  std::uint32_t child = 0;
  std::shared_ptr<const TaskResult> result;
  bool conflicted = false;
  Hash digest;
  TINE_FIELDS(child, result, conflicted, digest)
  bool Valid() const { return result != nullptr; }

  bool merged() const { return !conflicted && result->outcome == Outcome::kOk; }
};

// The contributions of the children joined since the last such event have reached the task's memory. This happens once
// for each call that joins, however many children that takes.
struct Reduced {
  std::vector<Edit> totals;
  TINE_FIELDS(totals)
};

// A child's result was kNeedsHeap.
struct AskedForHeap {
  std::uint32_t child = 0;
  std::uint64_t wanted_bytes = 0;
  TINE_FIELDS(child, wanted_bytes)
};

struct Granted {
  std::uint32_t child = 0;
  Range grant;
  TINE_FIELDS(child, grant)
};

}  // namespace tine::event

namespace tine {

using TaskEvent = std::variant<event::Wrote, event::Discarded, event::Forked, event::Joined, event::Reduced,
                               event::AskedForHeap, event::Granted>;

}  // namespace tine
