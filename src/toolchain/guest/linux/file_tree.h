// The files that a task can see: /in, /out, /tmp and a few devices. Paths here are absolute and have no "." or ".."
// parts.
//
// The node knows only files, so a folder exists if a file's name passes through it, or if this task or an ancestor made
// it. A file can be made in a folder that does not exist.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "abi/calls.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// The node stores a task's outputs and its scratch files: those of /tmp, and those that are open but unlinked.
enum class FileKind { kMissing, kFolder, kInput, kStored, kNull, kZero, kRandom, kStdin, kText };

struct File {
  FileKind kind = FileKind::kMissing;
  PrivateString path;
  abi::Range input;                           // Where a kInput's bytes are.
  abi::Stream stream = abi::Stream::kStdout;  // A kText's.

  bool is_regular() const { return kind == FileKind::kInput || kind == FileKind::kStored; }
  bool is_pipe() const { return kind >= FileKind::kStdin; }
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

// It stays with a file that is renamed, and a later file of the old name has another.
ino_t InodeOf(const PrivateString& path);
void MoveInode(const PrivateString& from, const PrivateString& to);

// What the node calls the file. Empty unless the path is one at which a file can be stored.
std::string_view StoredNameOf(std::string_view path);
// For a file that is to have no name. It is new each time, and no path that a program gives leads to it.
PrivateString NewUnlinkedPath();
bool IsUnlinked(std::string_view path);

// These take such names.
bool IsFileName(std::string_view name);
std::optional<abi::Range> FindInput(std::string_view name);
void ResizeFile(std::string_view name, std::uint64_t size_bytes);
void WriteFile(std::string_view name, std::uint64_t offset, std::span<const char> bytes);
std::uint64_t ReadFile(std::string_view name, std::uint64_t offset, std::span<char> bytes);
// False, with nothing changed, if it is an output that another task made.
bool RemoveFile(std::string_view name);
bool RenameFile(std::string_view from, std::string_view to);

}  // namespace tine::guest
