#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "abi/calls.h"
#include "execute/sandbox/control.h"

namespace tine {

// The pages that a program has closed with mprotect. They are laid over whatever its sandbox maps, each time that it
// maps it, so an access faults whether or not its block was in the window.
class Protections {
 public:
  bool empty() const { return by_end_.empty(); }
  std::size_t size() const { return by_end_.size(); }
  // The first address of `range` that may not be read, or written.
  std::optional<abi::Address> FindForbidden(abi::Range range, bool write) const;
  // In order, and cut to `range`.
  std::vector<abi::Protection> In(abi::Range range) const;
  // All the adjoining pages that may not be read. Empty if that address may.
  abi::Range ClosedAround(abi::Address address) const;

  // None of the pages may be mapped.
  void Set(const abi::Protection& protection);

  // The same changes, with those that keep the protections in force.
  std::vector<monitor::Change> LayOver(const std::vector<monitor::Change>& changes);
  // The most mappings that this has added to the sandbox's.
  std::size_t mappings() const { return 2 * laid_.size(); }

 private:
  std::map<abi::Address, abi::Protection> by_end_;  // Disjoint, and none is kAll. Neighbours differ.
  std::set<abi::Address> laid_;                     // Where each that is mapped begins.
};

}  // namespace tine
