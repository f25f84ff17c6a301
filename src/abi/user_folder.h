// A program that is started directly sees the user's current folder through /out. It asks about that with
// Call::kReadLive, so each answer is logged. The name is one of these, which no --live file can have, followed by a
// path in the folder.
#pragma once

#include <cstdint>
#include <string_view>

namespace tine::abi::user_folder {

inline constexpr std::string_view kLookUp = "/look-up/";  // The bytes are an Entry.
inline constexpr std::string_view kList = "/list/";       // As for Call::kListFolder.
inline constexpr std::string_view kRead = "/read/";
inline constexpr std::string_view kTerminal = "/terminal/";  // One byte, if stdout is one.
// These have no bytes. They take effect when the run's files are delivered.
inline constexpr std::string_view kRemove = "/remove/";
inline constexpr std::string_view kMakeFolder = "/make-folder/";

inline constexpr std::uint64_t kMostFileBytes = (1ULL << 40) - 1;

struct Entry {
  std::uint64_t size_bytes;
  std::int32_t error;  // An errno, or 0.
  std::uint32_t is_folder;
};

// The kernel enters such a program at a stub, which becomes `tine kFlag PROGRAM ARG...`. The link fills this section
// with the path of its own `tine`.
inline constexpr std::string_view kFlag = "--started-directly";
inline constexpr std::string_view kCommandSection = ".tine.command";

}  // namespace tine::abi::user_folder
