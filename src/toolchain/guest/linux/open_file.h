#pragma once

#include <sys/file.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "toolchain/guest/heap/range_set.h"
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
  void SetFlags(int flags) { flags_ = flags; }
  std::uint64_t position() const { return position_; }
  Moment opened() const { return opened_; }
  int lock() const { return lock_; }  // As flock calls it.
  void SetLock(int lock) { lock_ = lock; }
  // Whether this task has read or sought in it, and its parent has it too.
  bool HasLeftParentsPosition() const;
  // For when the file is renamed or removed.
  void Redirect(File file) { file_ = std::move(file); }

  // A reader with a buffer of its own is torn if a child refills that: the buffer comes with the join, and the position
  // does not. So reading into it again, with no seek between, fails the task. A stream on `descriptor` is no such
  // reader: its own buffer is private, and what it reads past that is not read ahead.
  long Read(int descriptor, std::span<char> bytes);
  // In a child: the inherited, merged buffers that it has read into. A reader may take several in turn.
  Ranges RefilledBuffers() const;
  // Keeps those unless it can be shown that no reader is using them.
  void ForgetRefillIfNoReader();
  void NoteChildsRefill(abi::Range buffer);

  long ReadAt(std::uint64_t offset, std::span<char> bytes) const;
  long Write(std::span<const char> bytes);
  long WriteAt(std::uint64_t offset, std::span<const char> bytes) const;
  long Seek(std::int64_t offset, int whence);
  long Resize(std::int64_t size_bytes) const;
  long ReadEntries(std::span<char> bytes);

 private:
  void CheckNotRefilled(abi::Range buffer) const;
  abi::Range LastRefilled() const;
  bool IsMergedRefill(abi::Range buffer) const;
  void NoteRefill(abi::Range buffer);

  File file_;
  int flags_;
  int lock_ = LOCK_UN;
  Moment opened_ = NextMoment();
  std::uint64_t position_ = 0;  // In a folder, it counts entries.
  std::uint32_t moved_at_depth_ = 0;
  // As they were at position 0, so that removing them while reading skips none.
  PrivateVector<std::pair<PrivateString, bool>> entries_;
  abi::Range last_refilled_;
  RangeSet refilled_{PrivateMemory()};  // It means nothing while there is no last one.
  std::uint32_t refilled_at_depth_ = 0;
  RangeSet refilled_by_child_{PrivateMemory()};
  std::optional<std::uint32_t> first_filled_at_depth_;  // Of the highest task that has filled a buffer since it sought.
};

}  // namespace tine::guest
