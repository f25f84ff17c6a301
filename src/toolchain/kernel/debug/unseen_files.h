#pragma once

#include <cstdint>
#include <string>

namespace tine::kernel {

// Some of the regular file at that absolute path; nothing, if there is none. An ordinary look into a folder gives its
// entries their inode numbers, which the command could see. This leaves no trace.
std::string ReadUnseen(const std::string& path, std::uint64_t offset, std::uint64_t size);

}  // namespace tine::kernel
