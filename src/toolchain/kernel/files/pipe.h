#pragma once

#include "toolchain/kernel/files/file.h"

namespace tine::kernel {

// Opens an end of the pipe that `inode` stands for. It may wait for the other end.
Result<FilePointer> OpenPipe(const InodePointer& inode, int flags);

CallResult Pipe2(Address numbers, int flags);
// The first bytes in a pipe, which stay there; and how many more it surely takes.
std::string PeekAtPipe(const File& file, std::uint64_t most);
// Unlike POLLHUP, it holds too for a pipe with a name that never had a writer.
bool HasNoWriter(const File& file);
std::uint64_t RoomInPipe(const File& file);
// The running process has been given that descriptor for the file, other than by a fork.
void NoteRedirection(File& file, int number);
// Whether the pipe is that process's to read, as opposed to one that it has merely inherited.
bool IsInputOf(const File& file, int process);
// F_GETPIPE_SZ and F_SETPIPE_SZ.
CallResult ControlPipeSize(File& file, int request, std::uint64_t size);

}  // namespace tine::kernel
