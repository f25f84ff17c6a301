// The times of files. See "Files' times" in docs/kernel.md.
#pragma once

#include <memory>
#include <string>
#include "toolchain/kernel/core/clock.h"

namespace tine::kernel {

class Inode;

// A file has the time that it has in its image, up to `latest_true`. Later ones are dated between `begin` and `end`, in
// order, so that the clock can start after all of them.
void DateLateFiles(Nanoseconds latest_true, Nanoseconds begin, Nanoseconds end);
Nanoseconds DateOfImageTime(Nanoseconds time);
Nanoseconds ImageTimeOfDate(Nanoseconds date);

// Python's cache and many scripts compare files' times in whole seconds, and work that was not counted took no time. So
// a change to a file that may have been cached first steps the calendar to a later second than the last change had.
struct CacheSigns {
  bool may_be_cached() const { return was_read && was_asked_its_time; }

  // Since it was last changed.
  bool was_read = false;
  bool was_asked_its_time = false;
  bool was_given_its_time = false;
};

// The date for a change to any inode.
Nanoseconds DateChange();
// For one to that inode's bytes or time.
Nanoseconds DateChangeOf(Inode& inode);
// A file that takes the name of one that may have been cached counts as a change of that.
void NoteNameGone(const Inode& folder, const std::string& name, const Inode& file);
void NoteNameTaken(const Inode& folder, const std::string& name, Inode& file);

// A shared mapping changes a file with no call. While one could, this compares the bytes with what they were.
class MappedWrites {
 public:
  // It must be kept for as long as the mapping.
  static std::shared_ptr<MappedWrites> Of(const std::shared_ptr<Inode>& file);
  explicit MappedWrites(std::shared_ptr<Inode> file);
  ~MappedWrites() { Sync(); }

  // Both date the file if it has changed. One that is too long to compare is dated when it is mapped, and by Sync.
  void Look();
  void Sync();

 private:
  std::shared_ptr<Inode> file_;
  std::shared_ptr<void> writer_;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace tine::kernel
