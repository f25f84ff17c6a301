#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <cstdint>
#include <span>
#include <utility>

#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/moment.h"

namespace tine::guest {

// What a descriptor refers to. It is in private memory, so each task has its own position.
// Each operation returns what its system call would.
class OpenFile {
 public:
  OpenFile(File file, int flags) : file_(std::move(file)), flags_(flags) {}

  const File& file() const { return file_; }
  int flags() const { return flags_; }
  bool can_read() const { return (flags_ & (O_ACCMODE | O_PATH)) == O_RDONLY || (flags_ & O_ACCMODE) == O_RDWR; }
  bool can_write() const { return (flags_ & O_ACCMODE) == O_WRONLY || (flags_ & O_ACCMODE) == O_RDWR; }
  void SetFlags(int flags) { flags_ = flags; }
  std::uint64_t position() const { return position_; }
  Moment opened() const { return opened_; }
  int lock() const { return lock_; }  // As flock calls it.
  void SetLock(int lock) { lock_ = lock; }
  abi::Address reader() const { return reader_; }  // The gzFile or DIR that owns it, or 0.
  void SetReader(abi::Address reader) { reader_ = reader; }
  const PrivateString& renamed_from() const { return renamed_from_; }  // Empty unless a child has renamed its file.
  void SetRenamedFrom(PrivateString name) { renamed_from_ = std::move(name); }
  // For when the file is renamed or removed.
  void Redirect(File file) { file_ = std::move(file); }

  // After a child has moved it. Then whatever needs a position fails the task, until it seeks from the start or the
  // end.
  void LosePosition();
  void CheckHasPosition() const;
  // After a join has made the file longer than `former_size`. What is written next must not cover the child's bytes.
  // Whether a read should find those depends on which descriptor the child used, so only a reader goes on unasked.
  void FollowEnd(std::uint64_t former_size);
  // When the program opens it or seeks. In another task's output, its writes then belong at that very place, and so
  // are no appends.
  void NotePlaced();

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
  int lock_ = LOCK_UN;
  Moment opened_ = NextMoment();
  std::uint64_t position_ = 0;  // In a folder, it counts entries.
  abi::Address reader_ = 0;
  PrivateString renamed_from_;
  bool has_position_ = true;
  bool was_read_last_ = false;
  bool writes_next_at_end_ = false;  // See FollowEnd.
  bool skipped_to_end_ = false;      // Likewise.
  bool is_placed_ = false;           // See NotePlaced.
  std::uint32_t placed_at_depth_ = 0;
  // As they were at position 0, so that removing them while reading skips none.
  PrivateVector<std::pair<PrivateString, FileKind>> entries_;
};

}  // namespace tine::guest
