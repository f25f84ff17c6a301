// The task's table of file descriptors, and the system calls on them.
#pragma once

#include "guest/linux/open_file.h"

namespace tine::guest {

// What a file stream holds in a parent whose child gave it another file. Any use of it fails the task.
inline constexpr int kChildsDescriptor = 0x7FFF'FFFF;

// Null if it is not open.
OpenFile* FileOf(int descriptor);

// Returns the lowest free descriptor of the standard three and this task's own, or -EMFILE.
long AddDescriptor(OpenFile file);

// Makes all that have `path` open refer to `file` instead.
void RedirectDescriptors(const PrivateString& path, const File& file);
// Frees a file that is unlinked, once nobody can reach it.
void RemoveUnlessOpen(const PrivateString& path);

// A child's stdout and stderr appear in its parent's at the join, even where the parent has sent those to a file. The
// child calls the first as it starts, and the parent the others around each join.
void DetachStandardFiles();
void BeforeJoiningText();
void AfterJoiningText();

}  // namespace tine::guest
