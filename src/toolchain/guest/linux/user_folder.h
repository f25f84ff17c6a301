// The user's current folder, which shows under /out as inputs do if the program was started directly. Nothing of it is
// kept: each look and each read is a logged value. See abi/user_folder.h. In any other job these find and do nothing.
#pragma once

#include "toolchain/guest/linux/file_tree.h"

namespace tine::guest {

// Whether that is what the user's host calls the folder.
bool IsUsersFolder(std::string_view path);
// The one of those names that has no links in it.
std::string_view PathOfUsersFolder();

bool IsStdoutUsersTerminal();

// A file is of FileKind::kInput. Its `input` has its size, but is no memory.
File FindUsersFile(const PrivateString& path);
inline bool IsUsersFile(const File& file) { return file.input.begin >= abi::kMemoryLimit; }
std::uint64_t ReadUsersFile(const File& file, std::uint64_t offset, std::span<char> bytes);
// As Call::kListFolder answers.
PrivateVector<char> ListUsersFolder(std::string_view path);

// Only the root's count.
void RemoveFromUsersFolder(std::string_view path);
void MakeInUsersFolder(std::string_view folder);

}  // namespace tine::guest
