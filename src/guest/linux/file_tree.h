// The files that a task can see: /in, /out and a few devices. Paths here are absolute and have no "." or ".." parts.
//
// The node knows only files, so a folder exists if a file's name passes through it, or if this task or an ancestor made
// it. A file can be made in a folder that does not exist.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "abi/layout.h"
#include "guest/private_memory.h"

namespace tine::guest {

enum class FileKind { kMissing, kFolder, kInput, kOutput, kNull, kZero, kRandom, kStdin, kStdout, kStderr };

struct File {
  FileKind kind = FileKind::kMissing;
  PrivateString path;
  abi::Range input;  // Where a kInput's bytes are.

  bool is_regular() const { return kind == FileKind::kInput || kind == FileKind::kOutput; }
  std::uint64_t Size() const;
  struct stat Status() const;
};

// `path` as seen from `folder`.
PrivateString AbsolutePath(std::string_view folder, std::string_view path);

// Telling a folder from nothing means listing all files, which FindFile avoids: it finds only folders that were made.
File FindFile(const PrivateString& path);
File FindFileOrFolder(const PrivateString& path);

// The names directly in a folder, in order, and whether each is a folder.
using FolderEntries = PrivateMap<PrivateString, bool>;
FolderEntries ListFolder(const PrivateString& path);
void MakeFolder(const PrivateString& path);
void RemoveFolder(const PrivateString& path);

// NAME if the path is /out/NAME, and otherwise empty.
std::string_view OutputNameOf(std::string_view path);

// These take such names.
bool IsFileName(std::string_view name);
std::optional<abi::Range> FindInput(std::string_view name);
void ResizeOutput(std::string_view name, std::uint64_t size_bytes);
void WriteOutput(std::string_view name, std::uint64_t offset, std::span<const char> bytes);
std::uint64_t ReadOutput(std::string_view name, std::uint64_t offset, std::span<char> bytes);
bool RemoveOutput(std::string_view name);  // False if another task made it.

}  // namespace tine::guest
