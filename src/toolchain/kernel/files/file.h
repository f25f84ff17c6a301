#pragma once

#include <poll.h>
#include <optional>
#include "toolchain/kernel/files/inode.h"
#include "toolchain/kernel/memory/user.h"

namespace tine::kernel {

// What `open` and its kin make. It is closed when the last pointer to it goes.
class File {
 public:
  enum class Kind { kOther, kRegular, kFolder, kPipe, kSocket, kEpoll, kTimer, kSignals, kProcess };
  // Where to read or write, for pread and pwrite.
  using Offset = std::optional<std::uint64_t>;

  File(InodePointer inode, int flags);
  // One that has no place in the file system. `name` is as /proc shows it.
  File(std::string_view name, int flags);
  virtual ~File();
  File(const File&) = delete;

  virtual Kind kind() const { return Kind::kOther; }
  // These give EAGAIN rather than wait, and then Events lacks POLLIN or POLLOUT.
  virtual CallResult Read(Buffers& /*to*/, Offset /*offset*/) { return Error(EINVAL); }
  virtual CallResult Write(Buffers& /*from*/, Offset /*offset*/) { return Error(EINVAL); }
  // How long a call may wait for that event, before it fails with EAGAIN.
  virtual Nanoseconds Patience(std::uint32_t /*event*/) const { return kNever; }
  virtual bool can_seek() const { return false; }
  virtual CallResult Seek(long /*offset*/, int /*whence*/) { return can_seek() ? CallResult(0) : Error(ESPIPE); }
  virtual CallResult Control(std::uint32_t /*request*/, Address /*argument*/) { return Error(ENOTTY); }
  // Null for zeros.
  virtual Result<InodePointer> InodeToMap() const { return Error(ENODEV); }

  // As poll has them. Any process may ask.
  virtual std::uint32_t Events() const { return POLLIN | POLLOUT; }
  std::uint32_t EventsByAllNames() const {
    const std::uint32_t events = Events();
    return events | ((events & POLLIN) != 0 ? POLLRDNORM : 0) | ((events & POLLOUT) != 0 ? POLLWRNORM : 0);
  }
  virtual bool can_wait() const { return true; }
  // It rises whenever Linux would wake those who wait for any of those events. That is an edge, to epoll.
  virtual std::uint64_t Wakeups(std::uint32_t /*events*/) const { return 0; }

  const InodePointer& inode() const { return inode_; }
  std::uint64_t id() const { return id_; }
  bool is_only_path() const { return (flags & O_PATH) != 0; }
  bool is_readable() const { return (flags & O_ACCMODE) == O_RDONLY || (flags & O_ACCMODE) == O_RDWR; }
  bool is_writable() const { return (flags & O_ACCMODE) == O_WRONLY || (flags & O_ACCMODE) == O_RDWR; }

  int flags;

 private:
  const InodePointer inode_;
  const std::uint64_t id_;
};

// Counts a file's wake-ups. See File::Wakeups.
struct WakeupCounts {
  std::uint64_t For(std::uint32_t events) const {
    return any + ((events & (POLLIN | POLLRDNORM)) != 0 ? input : 0) +
           ((events & (POLLOUT | POLLWRNORM)) != 0 ? output : 0);
  }
  std::uint64_t input = 0, output = 0, any = 0;
};

// Of the running process. The second also takes one that was opened with O_PATH.
Result<FilePointer> FileOf(int descriptor);
Result<FilePointer> AnyFileOf(int descriptor);
// For a call that may wait, and has only one. It keeps that file even if another thread closes the descriptor.
Result<FilePointer> FileOfCall(int descriptor);
// The lowest that is free, from `least` on. EMFILE if there is none.
CallResult FreeDescriptor(int least = 0);
// `flags` may have O_CLOEXEC.
CallResult Install(FilePointer file, int flags, int least = 0);
// As for `pipe`.
CallResult InstallPair(FilePointer first, FilePointer second, int flags, Address numbers);

// For a call that has met EAGAIN. It waits for that event, if it may.
std::unexpected<int> WaitForFile(const FilePointer& file, std::uint32_t event, bool may_wait = true);
// Calls `write` until all of `from` is written, over several attempts at the call if need be.
CallResult WriteAll(const FilePointer& file, Buffers& from, bool may_wait, const std::function<CallResult()>& write);
// Sends the running thread SIGPIPE.
std::unexpected<int> FailAsBrokenPipe();

}  // namespace tine::kernel
