// A group's closure that owns memory runs in place, and its bytes are not merged. But its members may be `mutable`,
// and the frees of a child that changes them are passed up. So the parent must not destroy the closure as it was.
// See journal/closures.md.
#pragma once

#include <span>

#include "guest/task.h"

namespace tine::guest {

// In the parent, at the fork.
void RememberClosure(Fork& fork);

// In a child that is ending: its closure, if it may now own something else than it did. Otherwise nothing.
std::span<const char> ChangedClosure();

// In the parent, which will destroy the closure as that child left it. Once two have changed it, no one version says
// what it owns, and it is never destroyed.
void AdoptClosure(Fork& fork, std::span<const char> bytes);

}  // namespace tine::guest
