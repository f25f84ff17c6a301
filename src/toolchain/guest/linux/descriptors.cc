#include "toolchain/guest/linux/descriptors.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <memory>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

using SharedFile = std::shared_ptr<OpenFile>;

SharedFile Share(OpenFile file) {
  return std::allocate_shared<OpenFile>(PrivateAllocator<OpenFile>(), std::move(file));
}

struct Entry {
  SharedFile open;
  std::uint32_t depth = 0;  // Of the task that gave it this number.
  bool close_on_exec = false;
};

struct Table {
  PrivateMap<int, Entry> entries = {{0, {Share({{FileKind::kStdin, "/dev/stdin"}, O_RDONLY})}},
                                    {1, {Share({FindFile("/dev/stdout"), O_WRONLY})}},
                                    {2, {Share({FindFile("/dev/stderr"), O_WRONLY})}}};
};
constinit Lazy<Table> table;
// Until one of them has been a file, here or in an ancestor, no child writes to the streams that need a route.
constinit bool standard_files_redirected = false;

struct StandardFile {
  int descriptor;
  abi::Stream stream;
};
constexpr StandardFile kStandardFiles[] = {{STDOUT_FILENO, abi::Stream::kStdout},
                                           {STDERR_FILENO, abi::Stream::kStderr}};
constinit std::uint64_t sizes_before_join[STDERR_FILENO + 1] = {};

bool IsWritableFile(const OpenFile* open) {
  return open != nullptr && open->file().kind == FileKind::kStored && (open->flags() & O_ACCMODE) != O_RDONLY;
}

// Null closes the descriptor.
long Assign(int descriptor, SharedFile file, bool close_on_exec = false) {
  standard_files_redirected |=
      (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) && IsWritableFile(file.get());
  const auto former = table->entries.extract(descriptor);
  if (file != nullptr) table->entries.emplace(descriptor, Entry{std::move(file), task.depth, close_on_exec});
  if (former) RemoveUnlessOpen(former.mapped().open->file().path);
  return descriptor;
}

long AddFrom(int descriptor, SharedFile file, bool close_on_exec) {
  if (table->entries.size() >= kMaxDescriptors) return -EMFILE;
  for (;; ++descriptor) {
    if (descriptor > STDERR_FILENO) descriptor = NextOwnNumber(descriptor);
    if (!table->entries.contains(descriptor)) return Assign(descriptor, std::move(file), close_on_exec);
  }
}

Entry& EntryOf(int descriptor) { return table->entries.at(descriptor); }

// The rest are called only with a descriptor that is open.

long Read(int descriptor, char* bytes, std::size_t size) { return FileOf(descriptor)->Read(descriptor, {bytes, size}); }
long Write(int descriptor, char* bytes, std::size_t size) { return FileOf(descriptor)->Write({bytes, size}); }

long ReadAt(int descriptor, char* bytes, std::size_t size, off_t offset) {
  if (FileOf(descriptor)->file().is_pipe()) return -ESPIPE;
  return offset < 0 ? -EINVAL : FileOf(descriptor)->ReadAt(offset, {bytes, size});
}

long WriteAt(int descriptor, const char* bytes, std::size_t size, off_t offset) {
  if (FileOf(descriptor)->file().is_pipe()) return -ESPIPE;
  return offset < 0 ? -EINVAL : FileOf(descriptor)->WriteAt(offset, {bytes, size});
}

template <auto kTransfer>
long TransferPieces(int descriptor, const iovec* pieces, unsigned count) {
  long total = 0;
  for (const iovec& piece : std::span(pieces, count)) {
    const long result = kTransfer(descriptor, static_cast<char*>(piece.iov_base), piece.iov_len);
    if (result < 0) return total > 0 ? total : result;
    total += result;
    if (std::cmp_less(result, piece.iov_len)) break;
  }
  return total;
}

long Seek(int descriptor, off_t offset, int whence) { return FileOf(descriptor)->Seek(offset, whence); }
long Resize(int descriptor, off_t size_bytes) { return FileOf(descriptor)->Resize(size_bytes); }
long Status(int descriptor, struct stat* result) { return Fill(result, FileOf(descriptor)->file().Status()); }

long ReadEntries(int descriptor, char* bytes, std::size_t size) {
  return FileOf(descriptor)->ReadEntries({bytes, size});
}

long Close(int descriptor) {
  Assign(descriptor, nullptr);
  return 0;
}

long Duplicate(int descriptor) { return AddFrom(0, EntryOf(descriptor).open, false); }

long DuplicateWithFlags(int descriptor, int copy, int flags) {
  if (copy == descriptor || (flags & ~O_CLOEXEC) != 0) return -EINVAL;
  if (FileOf(copy) == nullptr && (copy < 0 || copy >= kMaxDescriptors)) return -EBADF;
  return Assign(copy, EntryOf(descriptor).open, flags != 0);
}

long DuplicateTo(int descriptor, int copy) {
  return copy == descriptor ? copy : DuplicateWithFlags(descriptor, copy, 0);
}

long Control(int descriptor, int command, long argument) {
  constexpr int kChangeableFlags = O_APPEND | O_NONBLOCK;
  Entry& entry = EntryOf(descriptor);
  const int number = static_cast<int>(argument);
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      return number < 0 || number >= kMaxDescriptors ? -EINVAL : AddFrom(number, entry.open, command != F_DUPFD);
    case F_GETFD:
      return entry.close_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      entry.close_on_exec = (number & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return entry.open->flags() & ~(O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC | O_CLOEXEC);
    case F_SETFL:
      entry.open->SetFlags((entry.open->flags() & ~kChangeableFlags) | (number & kChangeableFlags));
      return 0;
    // These locks are the process's, and there is no other.
    case F_GETLK:
      SystemCall::As<struct flock*>(argument)->l_type = F_UNLCK;
      return 0;
    case F_SETLK:
    case F_SETLKW:
      return 0;
    default:
      return -EINVAL;
  }
}

long Lock(int descriptor, int operation) {
  const int wanted = operation & ~LOCK_NB;
  if (wanted != LOCK_SH && wanted != LOCK_EX && wanted != LOCK_UN) return -EINVAL;
  OpenFile& open = *FileOf(descriptor);
  open.SetLock(LOCK_UN);
  for (const auto& [number, other] : table->entries) {
    if (wanted == LOCK_UN || other.open->lock() == LOCK_UN || other.open->file().path != open.file().path) continue;
    if (wanted == LOCK_SH && other.open->lock() == LOCK_SH) continue;
    if ((operation & LOCK_NB) != 0) return -EWOULDBLOCK;
    FailTask("deadlock: flock waits for " + open.file().path + ", which is locked through another descriptor");
  }
  open.SetLock(wanted);
  return 0;
}

long Allocate(int descriptor, int mode, off_t offset, off_t size_bytes) {
  const OpenFile& open = *FileOf(descriptor);
  off_t end = 0;
  if (offset < 0 || size_bytes <= 0 || __builtin_add_overflow(offset, size_bytes, &end)) return -EINVAL;
  if (!IsWritableFile(&open)) return -EBADF;
  if (mode != 0) return -EOPNOTSUPP;
  return std::cmp_greater(end, open.file().Size()) ? open.Resize(end) : 0;
}

// Nothing is a terminal.
long ControlDevice(int descriptor, unsigned request, int* result) {
  const OpenFile& open = *FileOf(descriptor);
  if (request != FIONREAD || !open.file().is_regular()) return -ENOTTY;
  const std::uint64_t size_bytes = open.file().Size();
  return Fill(result, std::min<std::uint64_t>(size_bytes - std::min(size_bytes, open.position()), INT_MAX));
}

long NothingToDo() { return 0; }

}  // namespace

OpenFile* FileOf(int descriptor) {
  if (const auto entry = table->entries.find(descriptor); entry != table->entries.end())
    return entry->second.open.get();
  if (descriptor == kChildsDescriptor) {
    FailTask(
        "a stream that a child opened, moved or swapped cannot be used after its join: open it again, or give the "
        "child a stream of its own");
  }
  if (IsChildsDescriptor(descriptor)) {
    FailTask("a file that a child opened cannot be used after its join: open it before the fork, or open it again");
  }
  return nullptr;
}

long AddDescriptor(OpenFile file) {
  const bool close_on_exec = (file.flags() & O_CLOEXEC) != 0;
  return AddFrom(0, Share(std::move(file)), close_on_exec);
}

void RedirectDescriptors(const PrivateString& path, const File& file) {
  for (const auto& [descriptor, entry] : table->entries) {
    if (entry.open->file().path == path) entry.open->Redirect(file);
  }
  RedirectMappings(path, file);
}

void RemoveUnlessOpen(const PrivateString& path) {
  const auto has_it_open = [&](const auto& entry) { return entry.second.open->file().path == path; };
  if (!IsUnlinked(path) || std::ranges::any_of(table->entries, has_it_open) || IsMapped(path)) return;
  RemoveFile(StoredNameOf(path));
}

void DetachStandardFiles() {
  if (!standard_files_redirected) return;
  // The parent may yet send one of the two elsewhere.
  if (OpenFile* errors = FileOf(STDERR_FILENO); IsWritableFile(errors) && errors == FileOf(STDOUT_FILENO)) {
    EntryOf(STDERR_FILENO).open = Share(*errors);
  }
  for (const auto& [descriptor, stream] : kStandardFiles) {
    // In place, so that the descriptor's duplicates follow.
    OpenFile* open = FileOf(descriptor);
    if (IsWritableFile(open)) open->Redirect({FileKind::kText, "/dev/stdout", {}, StreamOf(task.depth - 1, stream)});
  }
}

void BeforeJoiningText() {
  if (!standard_files_redirected) return;
  for (const auto& [descriptor, stream] : kStandardFiles) {
    const OpenFile* open = FileOf(descriptor);
    abi::RouteText route = {.from = StreamOf(task.depth, stream), .kind = abi::RouteText::kNowhere};
    if (IsWritableFile(open)) {
      route.kind = abi::RouteText::kToEndOfFile;
      route.file = ArrayOf(StoredNameOf(open->file().path));
      sizes_before_join[descriptor] = open->file().Size();
    } else if (open != nullptr && open->file().kind == FileKind::kText) {
      route.kind = abi::RouteText::kToStream;
      route.stream = open->file().stream;
    }
    CallNode(Call::kRouteText, route);
  }
}

bool AfterJoiningText() {
  if (!standard_files_redirected) return false;
  bool moved = false;
  for (const auto& [descriptor, stream] : kStandardFiles) {
    OpenFile* open = FileOf(descriptor);
    if (!IsWritableFile(open) || open->file().Size() == sizes_before_join[descriptor]) continue;
    CheckNotShared(StoredNameOf(open->file().path), {sizes_before_join[descriptor], open->file().Size()});
    open->Seek(0, SEEK_END);
    moved = true;
  }
  return moved;
}

bool HidesParentsDescriptor(int descriptor) {
  const auto entry = table->entries.find(descriptor);
  if (entry == table->entries.end() || IsOwnNumber(descriptor)) return false;
  return entry->second.depth == task.depth || entry->second.open->HasLeftParentsPosition();
}

PrivateVector<Range> DescriptorsLeftOpen() {
  PrivateVector<Range> numbers;
  if (task.childrens_descriptors.made()) {
    numbers.assign(task.childrens_descriptors->by_address().begin(), task.childrens_descriptors->by_address().end());
  }
  if (!table.made()) return numbers;
  for (const auto& [descriptor, entry] : table->entries) {
    const std::uint64_t number = descriptor;
    if (entry.depth == task.depth && IsOwnNumber(descriptor)) numbers.push_back({number, number + 1});
  }
  return numbers;
}

void AdoptDescriptorsLeftOpen(Range numbers) {
  const auto taken = table->entries.lower_bound(static_cast<int>(numbers.begin));
  if (taken != table->entries.end() && numbers.Contains(taken->first)) {
    FailTask("a child left descriptor " + NumberText(taken->first) +
             " open, and its parent has given that number to dup2: choose one below 512");
  }
  NoteChildsDescriptors(numbers);
  if (!task.is_root()) task.childrens_descriptors->Add(numbers);
}

PrivateVector<Refill> RefilledBuffers() {
  PrivateVector<Refill> refills;
  if (!table.made()) return refills;
  for (const auto& [descriptor, entry] : table->entries) {
    entry.open->ForgetRefillIfNoReader();
    for (const Range buffer : entry.open->RefilledBuffers()) refills.push_back({entry.open->opened(), buffer});
  }
  return refills;
}

void AdoptRefill(const Refill& refill) {
  for (const auto& [descriptor, entry] : table->entries) {
    if (entry.open->opened() == refill.opened) entry.open->NoteChildsRefill(refill.buffer);
  }
}

Answer AnswerDescriptorCall(const SystemCall& call) {
  const int descriptor = static_cast<int>(call.arguments[0]);
  const auto if_open = [&](auto answer) { return FileOf(descriptor) == nullptr ? -EBADF : call(answer); };
  // A child's file was complete, and closed, when the child ended.
  const auto unless_childs = [&](auto answer) { return IsChildsDescriptor(descriptor) ? 0 : if_open(answer); };
  switch (call.number) {
    case SYS_read:
      return if_open(Read);
    case SYS_write:
      return if_open(Write);
    case SYS_pread64:
      return if_open(ReadAt);
    case SYS_pwrite64:
      return if_open(WriteAt);
    case SYS_readv:
      return if_open(TransferPieces<Read>);
    case SYS_writev:
      return if_open(TransferPieces<Write>);
    case SYS_lseek:
      return if_open(Seek);
    case SYS_ftruncate:
      return if_open(Resize);
    case SYS_fstat:
      return if_open(Status);
    case SYS_getdents64:
      return if_open(ReadEntries);
    case SYS_close:
      return unless_childs(Close);
    case SYS_dup:
      return if_open(Duplicate);
    case SYS_dup2:
      return if_open(DuplicateTo);
    case SYS_dup3:
      return if_open(DuplicateWithFlags);
    case SYS_fcntl:
      return if_open(Control);
    case SYS_ioctl:
      return if_open(ControlDevice);
    case SYS_flock:
      return if_open(Lock);
    case SYS_fallocate:
      return if_open(Allocate);
    case SYS_fsync:
    case SYS_fdatasync:
    case SYS_fadvise64:
    case SYS_fchmod:
      return unless_childs(NothingToDo);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
