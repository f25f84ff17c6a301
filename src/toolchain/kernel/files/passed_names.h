// What the node is told of a test's files besides their bytes. See abi::command::kPassesFilesOn and kTellsOfTree. No
// path here has a leading slash.
#pragma once

#include <map>
#include <string>

#include "toolchain/kernel/files/linked_folders.h"

namespace tine::kernel {

inline constexpr std::size_t kMostPathBytes = 4095;

using Times = std::multimap<Nanoseconds, std::string>;  // With the path of each.

bool TellsOfTree();
// Whether the kernel makes that entry afresh for each step.
bool IsKernelsOwn(const Inode& folder, const std::string& name);

// Sends a kPassedName for each name of the images that has gone or has other permissions, each new folder, and each new
// link. It adds to `times` all that has a new time and is no output. `start` comes before the names of `folders`.
void SendPassedNames(const OutputFolders& folders, const std::string& start, Times& times);
// For a link whose file is sent as an output.
void SendLinkToFile(const std::string& path, const Inode& link, const Inode& file);
// Each ends in a slash, unless it is empty.
void SendLinkedFolder(const std::string& path, const std::string& target);
// These two send nothing without TellsOfTree.
void SendMode(const std::string& path, const Inode& inode);
void SendHoles(const std::string& path, const Inode& file);
void SendTimes(const Times& files);

}  // namespace tine::kernel
