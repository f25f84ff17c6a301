#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "guest/linux/file_tree.h"

namespace tine::guest {

// What a descriptor refers to. It is in private memory, so each task has its own position.
// Each operation returns what its system call would.
class OpenFile {
 public:
  OpenFile(File file, int flags) : file_(std::move(file)), flags_(flags) {}

  const File& file() const { return file_; }
  int flags() const { return flags_; }
  void SetFlags(int flags) { flags_ = flags; }
  // For when the file is renamed or removed.
  void Redirect(File file) { file_ = std::move(file); }

  long Read(std::span<char> bytes);
  long ReadAt(std::uint64_t offset, std::span<char> bytes) const;
  long Write(std::span<const char> bytes);
  long WriteAt(std::uint64_t offset, std::span<const char> bytes) const;
  long Seek(std::int64_t offset, int whence);
  long Resize(std::int64_t size_bytes) const;
  long ReadEntries(std::span<char> bytes);

 private:
  File file_;
  int flags_;
  std::uint64_t position_ = 0;  // In a folder, it counts entries.
  FolderEntries entries_;       // As they were at position 0, so that removing them while reading skips none.
};

}  // namespace tine::guest
