// For a step of a test. See abi::command::kPassesFilesOn.
#pragma once

#include <map>
#include <string>

#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

// Whether the kernel makes that afresh for each step. The path has no leading slash.
bool IsKernelsOwn(const std::string& path);

// Sends a kPassedName for each name of the images that has gone, each new folder, and each new link.
void SendPassedNames();
// For a link whose file is sent as an output.
void SendLinkToFile(const std::string& path, const Inode& link, const Inode& file);
void SendTimes(const std::multimap<Nanoseconds, std::string>& files);

}  // namespace tine::kernel
