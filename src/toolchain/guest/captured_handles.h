// A capture may own something without a pointer to the heap, as a descriptor or a slot of a pool does. A member is such
// a handle if the closure's move reset it and its destructor may read it, or if a copy raised the count that it picks
// and the destructor lowers that. However a child changes one, the parent destroys it as that child left it. Where the
// compiler can show neither that nor the contrary, the parent fails rather than guess. See journal/closures.md.
#pragma once

#include <cstdint>
#include <span>

#include "abi/closure_parts.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// What the making of a closure showed. Any may be empty. See compiler/pass/captures.h.
struct ClosureNotes {
  abi::Address source = 0;                 // The closure that it was moved from,
  PrivateVector<char> before_move;         // as that was,
  PrivateVector<char> moved_from;          // and as it was left.
  PrivateVector<abi::Range> filled, read;  // By its move, and by that or its destructor.
  PrivateVector<abi::Range>
      unread;  // What FindUnread makes of those: the parts that its destructor cannot read, in order.
  std::span<const abi::ClosurePart> parts;

  void FindUnread();
  bool IsUnread(abi::Range member) const;
};

// Its ranges are offsets in the closure. Each `at_fork` is the closure's bytes then, and `version` as a child left
// them.
class CapturedHandles {
 public:
  CapturedHandles() = default;
  CapturedHandles(std::span<const char> closure, const ClosureNotes& notes);

  bool AnyChanged(std::span<const char> at_fork, std::span<const char> version) const;

  // False if this child and an earlier one both changed a handle that names something, or one of them left it empty:
  // each may have given it to another owner. But a count is empty at zero, and a flag is, so that shows nothing, and
  // any other number that two children change is taken for their own state. `is_alone` says that nothing else is taken
  // from this version, which has changed no pointer.
  [[nodiscard]] bool Join(std::span<const char> at_fork, std::span<const char> version, bool is_alone);

  // After the last join. What children did to the closure's pointers is already there, and goes first. False if
  // one child changed a member that is in doubt.
  [[nodiscard]] bool Apply(std::span<const char> at_fork, std::span<char> closure) const;

 private:
  struct Handle {
    abi::Range member;
    abi::Range object;
    bool is_count;  // The size of a container or the tag of a union. It means nothing without the rest of its object.
    bool is_pointer = false;
    bool names_something = false;  // The destructor looks something up by it, or may, and it is the size of nothing.
    bool is_in_doubt = false;      // It may be a handle, or only be logged.
  };
  struct Change {
    PrivateVector<char> bytes;  // Of the whole object if it may be taken whole, or else of the member.
    bool is_whole;
    bool is_empty;
    bool is_the_only_one = true;
  };

  bool IsSurelyEmpty(const Handle& handle, std::span<const char> version) const;
  void AddObject(std::span<const abi::ClosurePart> parts, std::span<const char> closure, const ClosureNotes& notes);

  PrivateVector<Handle> handles_;
  PrivateVector<char> emptied_;              // The closure, with each byte that a move resets as it leaves it.
  PrivateMap<std::size_t, Change> changes_;  // The first child's, by index in `handles_`.
};

}  // namespace tine::guest
