// What a child does to the tree of files that the node knows nothing of: empty folders, links, permissions, times and
// the names of scratch files. Its join does the same in the parent, so the last join wins. Under only(...), what it
// does in /tmp is dropped.
#pragma once

#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/moment.h"

namespace tine::guest {

enum class NameChange : std::uint8_t { kMade = 1, kRemoved = 2, kMode = 4, kTimes = 8 };
void NoteNameChange(const PrivateString& path, NameChange change);

// As a child starts, as it ends, and in its parent.
void InheritNames();
PrivateVector<char> NameChanges();
void AdoptNameChanges(std::span<const char> changes, Moment forked);

}  // namespace tine::guest
