// What a scout is asked, and what it finds. It is only a hint for placing a child, and may be wrong.
#pragma once

#include <optional>
#include <vector>

#include "data/workspace/range.h"

namespace tine {

// Where a child first leaves the memory that its parent made.
struct FirstTouch {
  enum class Kind : std::uint8_t {
    kNone,     // It ended, crashed or called its node first.
    kTooLate,  // It was still at work when the scout's time ran out.
    kZeros,    // Nobody has written there yet.
    kData,
  };

  Kind kind = Kind::kNone;
  Address address = 0;
  std::optional<std::uint32_t> sibling;  // The number of the one that made that data, itself or by a descendant.

  bool is_found() const { return kind >= Kind::kZeros; }
  // A child's heap begins by writing a header to a block of its own. But so may an array's piece begin.
  bool may_be_allocation() const { return kind == Kind::kZeros && address % kBlockBytes < 64; }
};

// What a scout is to go on past.
struct Distractions {
  bool allocations = false;        // What may be one, and the zeros that follow it.
  std::vector<BlockIndex> blocks;  // All children read them.
};

}  // namespace tine
