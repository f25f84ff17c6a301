// The start of an output that is the user's file, opened only to append. It is read from there, and stored only if the
// file comes to be changed in another way. See abi::user_folder::kUnstoredSuffix. Each `name` is a stored one.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tine::guest {

// For an empty file.
void LeaveUnstored(std::string_view name, std::uint64_t size_bytes);
// Mends what was read from the node at that offset.
void OverlayUnstored(std::string_view name, std::uint64_t offset, std::span<char> bytes);
// Before any other change. Unless the bytes `are_kept`, the file is about to be emptied.
void EndUnstored(std::string_view name, bool are_kept);
// Before the user's host is told of that rename.
void MoveUnstored(std::string_view from, std::string_view to);

}  // namespace tine::guest
