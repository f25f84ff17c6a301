#pragma once

#include "toolchain/kernel/files/file.h"

namespace tine::kernel {

// Opens an end of the pipe that `inode` stands for. It may wait for the other end.
Result<FilePointer> OpenPipe(const InodePointer& inode, int flags);

CallResult Pipe2(Address numbers, int flags);
// F_GETPIPE_SZ and F_SETPIPE_SZ.
CallResult ControlPipeSize(File& file, int request, std::uint64_t size);

}  // namespace tine::kernel
