// Advisory locks: those of flock, and the ranges of fcntl.
#pragma once

#include "toolchain/kernel/files/file.h"

namespace tine::kernel {

// These may wait.
CallResult Flock(int descriptor, int operation);
CallResult ControlLock(File& file, int request, User<struct flock> range);

void ReleaseLocksOfProcess(const Inode& inode, int process);
void ReleaseLocksOfFile(const File& file);

}  // namespace tine::kernel
