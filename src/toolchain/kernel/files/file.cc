#include "toolchain/kernel/files/file.h"

#include "toolchain/kernel/files/locks.h"
#include "toolchain/kernel/files/pipe.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

constinit std::uint64_t file_count = 0;

}  // namespace

File::File(InodePointer inode, int flags) : flags(flags), inode_(std::move(inode)), id_(++file_count) {}
File::File(std::string_view name, int flags) : File(Inode::Make(0600), flags) { inode_->name = name; }
File::~File() { ReleaseLocksOfFile(*this); }

Result<FilePointer> AnyFileOf(int descriptor) { return TRY(ThisProcess().descriptors.Find(descriptor))->file; }

Result<FilePointer> FileOf(int descriptor) {
  FilePointer file = TRY(AnyFileOf(descriptor));
  if (file->is_only_path()) return Error(EBADF);
  return file;
}

Result<FilePointer> FileOfCall(int descriptor) {
  if (!ThisCall().file) ThisCall().file = TRY(FileOf(descriptor));
  return ThisCall().file;
}

CallResult FreeDescriptor(int least) {
  const int number = ThisProcess().descriptors.FirstFree(least);
  if (static_cast<rlim_t>(number) >= ThisProcess().limits[RLIMIT_NOFILE].rlim_cur) return Error(EMFILE);
  return number;
}

CallResult Install(FilePointer file, int flags, int least) {
  const int number = TRY(FreeDescriptor(least));
  NoteRedirection(*file, number);
  ThisProcess().descriptors.Put(number, {std::move(file), (flags & O_CLOEXEC) != 0});
  return number;
}

CallResult InstallPair(FilePointer first, FilePointer second, int flags, Address numbers) {
  const int lower = TRY(FreeDescriptor());
  const int higher = TRY(FreeDescriptor(lower + 1));
  TRY((User<std::array<int, 2>>{numbers}.Store({lower, higher})));
  TRY(Install(std::move(first), flags));
  TRY(Install(std::move(second), flags));
  return 0;
}

std::unexpected<int> WaitForFile(const FilePointer& file, std::uint32_t event, bool may_wait) {
  SetDeadline(file->Patience(event));
  if (!may_wait || (file->flags & O_NONBLOCK) != 0 || IsPastDeadline()) return Error(EAGAIN);
  return WaitUntil([file, event] { return (file->Events() & (event | POLLHUP | POLLERR)) != 0; },
                   ThisCall().deadline == kNever ? OnSignal::kMayRestart : OnSignal::kFails);
}

CallResult WriteAll(const FilePointer& file, Buffers& from, bool may_wait, const std::function<CallResult()>& write) {
  long& done = ThisCall().done;
  from.Skip(std::min<std::uint64_t>(done, from.size()));
  for (;;) {
    CallResult count = write();
    if (count) done += *count;
    if (count && *count > 0 && from.size() > 0 && file->can_wait()) continue;
    if (count == Error(EAGAIN)) count = WaitForFile(file, POLLOUT, may_wait);
    return count == Error(kMustWait) || done == 0 ? count : done;
  }
}

std::unexpected<int> FailAsBrokenPipe() {
  SendSignal(ThisProcess(), SignalFrom(ThisProcess(), SIGPIPE, SI_USER), this_thread);
  return Error(EPIPE);
}

}  // namespace tine::kernel
