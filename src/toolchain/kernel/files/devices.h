#pragma once

#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

// Fills /dev.
void AddDevices();

// For the first process: /dev/null, and two that seem to be pipes and lead to the node.
void OpenStandardStreams();

// For the kernel's own folders.
InodePointer AddFolder(Inode& parent, const std::string& name, Behaviour behaviour = {});
void AddLink(Inode& folder, const std::string& name, std::string_view target);

}  // namespace tine::kernel
