#pragma once

#include <filesystem>

#include "base/error.h"

namespace tine {

// Confines this process, and all that it starts, for good. It needs no privilege and no namespace, and root loses its
// own.
//
// What is left: reading and running `program`, the shared libraries in the `lib` and `lib64` beside its `bin`, and the
// system's programs and libraries; and the descriptors that are open. It can open no other file, change none, make no
// socket, signal or inspect no process, and cannot leave its process group. After an error it must run nothing.
Result<> ConfineTo(const std::filesystem::path& program);

// What this host's kernel lacks for that, and how to get it. Empty if nothing.
std::string WhyToolsCannotBeConfined();

// Names a file or folder that no tool of this process's may read: a node's data, or credentials. Thread-safe.
void KeepFromTools(const std::filesystem::path& path);
// Fails, and says why, if one of those, or what a link in it leads to, lies in a folder that ConfineTo leaves open.
Result<> CheckKeptFromTools();

}  // namespace tine
