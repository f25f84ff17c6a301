// Descriptors that stand for processes.
#pragma once

#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

CallResult InstallDescriptorOf(std::shared_ptr<Process> process, int flags);
// EBADF if it is of another kind.
Result<Process*> ProcessOfDescriptor(int descriptor);

}  // namespace tine::kernel
