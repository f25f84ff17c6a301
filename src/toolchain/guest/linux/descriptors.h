// The task's table of file descriptors, and the system calls on them.
#pragma once

#include "toolchain/guest/linux/descriptor_numbers.h"
#include "toolchain/guest/linux/open_file.h"

namespace tine::guest {

// Null if it is not open. Fails the task if a child opened it: otherwise a stream would only set an error flag, which
// few programs look at.
OpenFile* FileOf(int descriptor);

// Returns the lowest free descriptor of the standard three and this task's own, or -EMFILE.
long AddDescriptor(OpenFile file);

// Makes all that have `path` open or mapped refer to `file` instead.
void RedirectDescriptors(const PrivateString& path, const File& file);
// Frees a file that is unlinked, once nobody can reach it.
void RemoveUnlessOpen(const PrivateString& path);

// A child's stdout and stderr appear in its parent's at the join, even where the parent has sent those to a file. The
// child calls the first as it starts, and the parent the others around each join.
void DetachStandardFiles();
void BeforeJoiningText();
// Returns whether the join has moved either descriptor.
bool AfterJoiningText();

// Whether the number means something else to this task's parent: another file, as after dup2, or another position.
bool HidesParentsDescriptor(int descriptor);

// For a child's will: the numbers that it, and the children that it joined, left open.
PrivateVector<Range> DescriptorsLeftOpen();
void AdoptDescriptorsLeftOpen(Range numbers);

// For a child's will: see OpenFile::Read.
struct Refill {
  Moment opened;  // Names the open file.
  Range buffer;
};
PrivateVector<Refill> RefilledBuffers();
void AdoptRefill(const Refill& refill);

}  // namespace tine::guest
