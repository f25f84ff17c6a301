// A library's object that lies in the program's memory: a facet, or the array of initstate. A program may reuse
// that memory and run no destructor, and then it looks just as it did. So a fork only claims those bytes for the
// library. Each child settles the claim as it ends, and if the program stored there, they are merged like any others.
#pragma once

#include <algorithm>
#include <span>

#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

struct ClaimKind {
  bool (*is_sound)(Address object);  // False if its bytes show that it is gone, though nobody saw it destroyed.
  void (*forget)(Address object);
};

// Those of one fork.
class Claims {
 public:
  // Places that the fork's options name are the program's, whatever they held before.
  void Exempt(Range place) { named_.push_back(place); }

  // Moves `parts` from `kept` to here. `handles` are the values of `this` in the object's functions. Returns false,
  // and claims nothing, if a part is exempt.
  bool Add(const ClaimKind& kind, Address object, std::span<const Range> parts, std::span<const Address> handles,
           RangeSet& kept);
  // The last step at the fork: `kept`, with all that is claimed. The node must keep track of writes to both.
  Ranges Close(const RangeSet& kept);

  bool HasHandle(Address handle) const { return std::ranges::binary_search(handles_, handle); }
  // In a child that is ending. Returns the bytes that are still the library's, and forgets the other objects.
  Ranges Settle() const;

 private:
  struct Claim {
    const ClaimKind* kind;
    Address object;
    PrivateVector<Range> parts;
    PrivateVector<Address> handles;
    PrivateVector<char> at_fork;
  };

  static bool IsRefuted(const Claim& claim);

  PrivateVector<Range> named_;
  PrivateVector<Claim> claims_;
  PrivateVector<Address> handles_;
};

// The library has worked on that object in this task, so marked stores to it may be the library's inline code's.
void NoteLibraryUse(Address handle);

}  // namespace tine::guest
