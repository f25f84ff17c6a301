// The files that a task can see: /in, /out, /tmp and a few devices. Paths here are absolute and have no "." or ".."
// parts, and no link before their last.
//
// The node knows only files, so a folder exists if a file's name passes through it, or if this task or an ancestor made
// it. A file can be made in a folder that does not exist.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "abi/calls.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// The node stores a task's outputs and its scratch files: those of /tmp, and those that are open but unlinked.
enum class FileKind { kMissing, kFolder, kLink, kInput, kStored, kNull, kZero, kRandom, kStdin, kText, kPipe };

struct File {
  FileKind kind = FileKind::kMissing;
  PrivateString path;
  abi::Range input;                           // Where a kInput's bytes are.
  abi::Stream stream = abi::Stream::kStdout;  // A kText's.
  int error = ENOENT;                         // A kMissing's.

  bool exists() const { return kind != FileKind::kMissing; }
  bool is_read_only() const;
  bool is_regular() const { return kind == FileKind::kInput || kind == FileKind::kStored; }
  bool is_pipe() const { return kind >= FileKind::kStdin; }
  bool is_output() const { return kind == FileKind::kStored && path.starts_with("/out/"); }
  // Whether it moves when that does. A join may have put an output in the place of an input that it then removes.
  bool GoesWith(const File& other) const { return path == other.path && (!is_output() || other.is_output()); }
  PrivateString Name() const;  // For a message.
  std::uint64_t Size() const;
  mode_t Mode() const;  // Its permissions.
  struct stat Status() const;
};

inline File Missing(int error) { return {.error = error}; }

// Removes and returns what comes before the first `separator`, or all of `text`.
std::string_view TakePart(std::string_view& text, char separator);
// `path` as seen from `folder`.
PrivateString AbsolutePath(std::string_view folder, std::string_view path);

File FindFile(const PrivateString& path);
// What would be there but for the stored files, which a join may just have put in its place.
File FindUnstored(const PrivateString& path);
// Whether it is an output that another task made.
bool IsAnotherTasks(const File& file);

// The names directly in a folder, in order. Every regular file counts as kStored.
using FolderEntries = PrivateMap<PrivateString, FileKind>;
FolderEntries ListFolder(const PrivateString& path);

// The node knows nothing of empty folders and symbolic links: see name_changes.h. A link with no target is a folder.
void MakeFolder(const PrivateString& path);
// The folders and links that have been made, by path. A folder has no target.
const PrivateMap<PrivateString, PrivateString>& MadeNames();
void MakeLink(const PrivateString& path, const PrivateString& target);
std::string_view LinkAt(const PrivateString& path);  // Empty if it is no link.
// Takes away a folder, a link or an input that shows under /out. The folder above it stays.
void RemoveName(const PrivateString& path);

// What the node calls the file. Empty unless the path is one at which a file can be stored.
std::string_view StoredNameOf(std::string_view path);
// For a file that is to have no name. It is new each time, and no path that a program gives leads to it.
PrivateString NewUnlinkedPath();
bool IsUnlinked(std::string_view path);

// These take such names.
bool IsFileName(std::string_view name);
bool IsStored(std::string_view name);  // As a file, or as the folder of one.
std::optional<abi::Range> FindInput(std::string_view name);
void ResizeFile(std::string_view name, std::uint64_t size_bytes);
void WriteFile(std::string_view name, std::uint64_t offset, std::span<const char> bytes);
// At the end of an inherited output, the bytes are added at this task's join, after whatever it holds by then.
void WriteOrAppend(std::string_view name, std::uint64_t offset, std::span<const char> bytes);
std::uint64_t ReadFile(std::string_view name, std::uint64_t offset, std::span<char> bytes);
// False, with nothing changed, if it is an output that another task made.
bool RemoveFile(std::string_view name);
bool RenameFile(std::string_view from, std::string_view to);

}  // namespace tine::guest
