// A group's closure that owns memory runs in place, and its bytes are not merged. But its members may be `mutable`,
// and the frees of a child that changes them are passed up. So the parent must not destroy the closure as it was.
// See journal/closures.md.
#pragma once

#include <span>

#include "toolchain/guest/task.h"

namespace tine::guest {

// In the parent, as soon as it has made a closure, and then at the fork.
ClosureNotes TakeClosureNotes();
void RememberClosure(Fork& fork, ClosureNotes notes);

// In a child that is ending. A word that the closure's move kept, and that its destructor cannot read, owns nothing.
// What the child did to those matters to nobody, so they go back to how they were.
void RestorePlainCaptures();

// In a child that is ending: its closure, if it may now own something else than it did. Otherwise nothing.
std::span<const char> ChangedClosure();

// A word of a closure that pointed to an object on the heap, and no longer does. Or a capture that was moved from, and
// may have owned something by its number.
struct Release {
  std::uint64_t offset;
  Address replacement;
  std::uint64_t moved_bytes = 0;
};

// This task, or one that it has joined, has moved from that object. It counts if it is in an ancestor's closure.
void NoteMovedFrom(Range object);
// Those, for the parent to note in turn.
PrivateVector<Range> MovedCaptures();

// In a child that is ending, if it has a ChangedClosure.
PrivateVector<Release> ReleasesOfClosure();

// In the parent, which will destroy the closure as that child left it. Fails the task if an earlier child took the same
// capture, or if their versions cannot be combined.
void JoinClosure(Fork& fork, std::span<const char> bytes, bool child_freed_memory, std::span<const Release> releases);

// In the parent, just before it destroys the closure. Fails the task if it cannot tell which version to destroy.
void SettleClosure(const Fork& fork);

}  // namespace tine::guest
