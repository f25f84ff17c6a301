// Where the user's host shows in the tree of a program that was started directly. The current folder is /out. What a
// link leads to outside that is under /out too: see abi::user_folder::kLinked. The rest has /host in front, so that
// ../out and ../tmp are not the task's own; of that, only the folders and links on the way to those places are there.
#pragma once

#include "toolchain/guest/linux/file_tree.h"

namespace tine::guest {

bool IsStartedDirectly();

// Where one part of a path leads from `at`, and where an absolute target of the user's link starts.
PrivateString Step(const PrivateString& at, const PrivateString& part);
PrivateString TopOfHost();
PrivateString HostPathOf(std::string_view path);

// Whether the user's host can be asked about it.
bool IsUsersPath(std::string_view path);
// These take the host's paths.
// For a path that was the user's in a joined child, which may have followed a link that this task has not.
void AdoptUsersPath(std::string_view path);
void AddLinkedPlace(std::string_view place);
void AddLinkOnTheWay(std::string_view link, std::string_view target);
// These are for the paths that are not the user's.
bool IsFolderOnTheWay(std::string_view path);
std::string_view LinkOnTheWay(std::string_view path);

}  // namespace tine::guest
