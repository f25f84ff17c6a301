// Finds a file of the user's that one task wrote while a task beside it removed or renamed it. The command cannot put
// those in order, so it is told, and then changes nothing. Only a program that was started directly has any.
// A join also brings the names that the child saw to be free, since its parent may act on its word.
#pragma once

#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/moment.h"

namespace tine::guest {

// An output of the task's own has taken this name, or has lost it.
void NoteNameWritten(const PrivateString& path);
void ForgetNameWritten(const PrivateString& path);
// A file or a link of the user's has taken this name, or has lost it.
void NoteNameMoved(const PrivateString& path);
void NoteNameFree(const PrivateString& path);

// As a child starts, as it ends, and in its parent before AdoptNameChanges, whose removals are noted here too.
void InheritNameUses();
PrivateVector<char> NameUses();
void AdoptNameUses(std::span<const char> records, Moment forked);

}  // namespace tine::guest
