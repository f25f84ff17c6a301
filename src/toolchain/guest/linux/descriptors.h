// The task's table of file descriptors, and the system calls on them.
#pragma once

#include <memory>

#include "toolchain/guest/linux/descriptor_numbers.h"
#include "toolchain/guest/linux/open_file.h"

namespace tine::guest {

using SharedFile = std::shared_ptr<OpenFile>;
SharedFile Share(OpenFile file);
// Null unless a descriptor has it.
SharedFile FileOpenedAt(Moment opened);

// Null if it is not open. Fails the task if a child opened it, or renamed its file: otherwise a stream would only set
// an error flag, which few programs look at.
OpenFile* FileOf(int descriptor);

// Returns the lowest free descriptor of the standard three and this task's own, or -EMFILE.
long AddDescriptor(OpenFile file);
bool HasRoomForDescriptor();
PrivateVector<OpenFile*> OpenFiles();
// That of the file which was opened last.
int LatestDescriptor();

// Makes all that have `path` open or mapped refer to `file` instead.
void RedirectDescriptors(const File& from, const File& file);
// After a child has renamed it. Each can then only be closed.
void EndDescriptorsOn(const File& file);
// Whether a tool, or a child that is yet to be joined, has it as stdout or stderr.
bool TakesOthersText(const PrivateString& path);
// Frees a file that is unlinked, once nobody can reach it.
void RemoveUnlessOpen(const PrivateString& path);

// If a task's stdout or stderr is a file at a fork, its children's text is added to that file at their joins, whatever
// has become of the descriptor. The parent calls these at the fork and after its last join, and a child as it starts.
void HoldStandardFiles(std::uint64_t first_child);
void ReleaseStandardFiles(std::uint64_t first_child);
void DetachStandardFiles();
// Each file that is open for writing, with its size. A join may add to it: a child's text, or what the child appended.
struct FileEnd {
  std::uint64_t size_bytes = 0;
  bool takes_text = false;
};
using FileEnds = PrivateMap<OpenFile*, FileEnd>;
FileEnds BeforeJoiningText(std::uint64_t first_child);
void AfterJoiningText(const FileEnds& ends);

// Whether the number means something else to this task's parent, as after dup2.
bool HidesParentsDescriptor(int descriptor);

// For a child's will: the numbers that it, and the children that it joined, left open.
PrivateVector<Range> DescriptorsLeftOpen();
void AdoptDescriptorsLeftOpen(Range numbers);

// What names its open file: see file_moves.h. Moment{} if it is not open.
Moment OpenedAt(int descriptor);
void LoseFilePosition(Moment opened);
// If a child has put another file on an inherited number, a reader of that may come with its join, and would then go on
// in the parent's file. So reading there moves the parent's.
void NoteReadInPlaceOfParents(int descriptor);

}  // namespace tine::guest
