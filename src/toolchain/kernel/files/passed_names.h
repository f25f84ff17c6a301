// For a step of a test. See abi::command::kPassesFilesOn.
#pragma once

#include <string>

namespace tine::kernel {

// Whether the kernel makes that afresh for each step. The path has no leading slash.
bool IsKernelsOwn(const std::string& path);

// Sends a kPassedName for each name of the images that has gone, each new folder, and each new link but those to files.
void SendPassedNames();

}  // namespace tine::kernel
