// An order of a design's variables in which each comes after all that can change it within one instant.
#pragma once

#include "execute/rtl/hierarchy.h"

namespace tine {

// A variable comes after what its assignments and their conditions read, across ports too. A register, which `<=`
// assigns, comes only after its clock and reset. Where variables drive each other in a ring, as the members of a struct
// may, some come before one of their drivers. What a function or a class does by itself is not followed.
class DriveOrder {
 public:
  // It must outlive this.
  explicit DriveOrder(const Hierarchy& hierarchy);

  // From 1. It is 0 for a variable that neither drives nor is driven.
  std::uint32_t RankOf(std::string_view path) const;

 private:
  const Hierarchy& hierarchy_;
  std::map<Hierarchy::Variable, std::uint32_t> ranks_;
};

}  // namespace tine
