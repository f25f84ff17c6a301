#include "guest/linux/descriptors.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <memory>

#include "guest/exit.h"
#include "guest/linux/identity.h"
#include "guest/linux/system_call.h"
#include "guest/task.h"

namespace tine::guest {
namespace {

constexpr int kDescriptorRanges = 500'000;

using SharedFile = std::shared_ptr<OpenFile>;

SharedFile Share(OpenFile file) {
  return std::allocate_shared<OpenFile>(PrivateAllocator<OpenFile>(), std::move(file));
}

struct Table {
  PrivateMap<int, SharedFile> files = {{0, Share({{FileKind::kStdin, "/dev/stdin"}, O_RDONLY})},
                                       {1, Share({FindFile("/dev/stdout"), O_WRONLY})},
                                       {2, Share({FindFile("/dev/stderr"), O_WRONLY})}};
  PrivateSet<int> ranges_used;  // Of kMaxDescriptors numbers each, by this task and its ancestors.
};
constinit Lazy<Table> table;
// Until one of them has been a file, here or in an ancestor, no child writes to the streams that need a route.
constinit bool standard_files_redirected = false;

constexpr std::pair<int, abi::Stream> kRoutedStreams[] = {{STDOUT_FILENO, abi::Stream::kParentStdout},
                                                          {STDERR_FILENO, abi::Stream::kParentStderr}};

bool IsWritableFile(const OpenFile* open) {
  return open != nullptr && open->file().kind == FileKind::kStored && (open->flags() & O_ACCMODE) != O_RDONLY;
}

// Null closes the descriptor.
long Assign(int descriptor, SharedFile file) {
  standard_files_redirected |=
      (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) && IsWritableFile(file.get());
  const auto former = table->files.extract(descriptor);
  if (file != nullptr) table->files.emplace(descriptor, std::move(file));
  if (former) RemoveUnlessOpen(former.mapped()->file().path);
  return descriptor;
}

// A join can bring a stream that a child left open. Its number must not be that of another task's file.
int FirstOwnDescriptor() {
  return task.is_root() ? 0 : static_cast<int>(1 + task.identity % kDescriptorRanges) * kMaxDescriptors;
}

// Otherwise the stream would only set an error flag, which few programs look at.
void FailIfAChildOpened(int descriptor) {
  if (descriptor < kMaxDescriptors || descriptor >= (kDescriptorRanges + 1) * kMaxDescriptors) return;
  if (table->ranges_used.contains(descriptor / kMaxDescriptors)) return;
  FailTask("a file that a child opened cannot be used after its join: open it before the fork, or open it again");
}

long AddFrom(int descriptor, SharedFile file) {
  if (table->files.size() >= kMaxDescriptors) return -EMFILE;
  for (;; ++descriptor) {
    if (descriptor > STDERR_FILENO) descriptor = std::max(descriptor, FirstOwnDescriptor());
    if (!table->files.contains(descriptor)) break;
  }
  table->ranges_used.insert(descriptor / kMaxDescriptors);
  return Assign(descriptor, std::move(file));
}

// The rest are called only with a descriptor that is open.

long Read(int descriptor, char* bytes, std::size_t size) { return FileOf(descriptor)->Read({bytes, size}); }
long Write(int descriptor, char* bytes, std::size_t size) { return FileOf(descriptor)->Write({bytes, size}); }

long ReadAt(int descriptor, char* bytes, std::size_t size, off_t offset) {
  return offset < 0 ? -EINVAL : FileOf(descriptor)->ReadAt(offset, {bytes, size});
}

long WriteAt(int descriptor, const char* bytes, std::size_t size, off_t offset) {
  return offset < 0 ? -EINVAL : FileOf(descriptor)->WriteAt(offset, {bytes, size});
}

template <auto kTransfer>
long TransferPieces(int descriptor, const iovec* pieces, unsigned count) {
  long total = 0;
  for (const iovec& piece : std::span(pieces, count)) {
    const long result = kTransfer(descriptor, static_cast<char*>(piece.iov_base), piece.iov_len);
    if (result < 0) return result;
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

long Duplicate(int descriptor) { return AddFrom(0, table->files[descriptor]); }

long DuplicateTo(int descriptor, int copy) {
  if (copy < 0 || (copy >= kMaxDescriptors && FileOf(copy) == nullptr)) return -EBADF;
  return Assign(copy, table->files[descriptor]);
}

long Control(int descriptor, int command, long argument) {
  if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) {
    const int least = static_cast<int>(argument);
    return least < 0 || least >= kMaxDescriptors ? -EINVAL : AddFrom(least, table->files[descriptor]);
  }
  OpenFile& open = *FileOf(descriptor);
  if (command == F_SETFL) open.SetFlags((open.flags() & ~O_APPEND) | (static_cast<int>(argument) & O_APPEND));
  if (command == F_GETLK || command == F_OFD_GETLK) SystemCall::As<struct flock*>(argument)->l_type = F_UNLCK;
  return command == F_GETFL ? open.flags() : 0;
}

long NotATerminal() { return -ENOTTY; }
long NothingToDo() { return 0; }

}  // namespace

OpenFile* FileOf(int descriptor) {
  const auto entry = table->files.find(descriptor);
  return entry == table->files.end() ? nullptr : entry->second.get();
}

long AddDescriptor(OpenFile file) { return AddFrom(0, Share(std::move(file))); }

void RedirectDescriptors(const PrivateString& path, const File& file) {
  for (const auto& [descriptor, open] : table->files) {
    if (open->file().path == path) open->Redirect(file);
  }
}

void RemoveUnlessOpen(const PrivateString& path) {
  const auto has_it_open = [&](const auto& entry) { return entry.second->file().path == path; };
  if (IsUnlinked(path) && std::ranges::none_of(table->files, has_it_open)) RemoveFile(StoredNameOf(path));
}

void DetachStandardFiles() {
  if (!standard_files_redirected) return;
  for (const auto& [descriptor, stream] : kRoutedStreams) {
    // In place, so that the descriptor's duplicates follow.
    OpenFile* open = FileOf(descriptor);
    if (IsWritableFile(open)) open->Redirect({FileKind::kText, "/dev/stdout", {}, stream});
  }
}

void BeforeJoiningText() {
  if (!standard_files_redirected) return;
  for (const auto& [descriptor, stream] : kRoutedStreams) {
    const OpenFile* open = FileOf(descriptor);
    abi::RouteText route = {.from = stream, .kind = abi::RouteText::kNowhere};
    if (IsWritableFile(open)) {
      route = {.from = stream, .kind = abi::RouteText::kToEndOfFile, .file = ArrayOf(StoredNameOf(open->file().path))};
    } else if (open != nullptr && open->file().kind == FileKind::kText) {
      route = {.from = stream, .kind = abi::RouteText::kToStream, .stream = open->file().stream};
    }
    CallNode(Call::kRouteText, route);
  }
}

void AfterJoiningText() {
  if (!standard_files_redirected) return;
  for (const auto& [descriptor, stream] : kRoutedStreams) {
    if (OpenFile* open = FileOf(descriptor); IsWritableFile(open)) open->Seek(0, SEEK_END);
  }
}

Answer AnswerDescriptorCall(const SystemCall& call) {
  const auto if_open = [&](auto answer) {
    if (static_cast<int>(call.arguments[0]) == kChildsDescriptor) {
      FailTask(
          "a stream that a child opened, moved or swapped cannot be used after its join: open it again, or give the "
          "child a stream of its own");
    }
    return FileOf(static_cast<int>(call.arguments[0])) == nullptr ? -EBADF : call(answer);
  };
  const auto transfer = [&](auto answer) {
    const int descriptor = static_cast<int>(call.arguments[0]);
    if (FileOf(descriptor) == nullptr) FailIfAChildOpened(descriptor);
    return if_open(answer);
  };
  switch (call.number) {
    case SYS_read:
      return transfer(Read);
    case SYS_write:
      return transfer(Write);
    case SYS_pread64:
      return transfer(ReadAt);
    case SYS_pwrite64:
      return transfer(WriteAt);
    case SYS_readv:
      return transfer(TransferPieces<Read>);
    case SYS_writev:
      return transfer(TransferPieces<Write>);
    case SYS_lseek:
      return if_open(Seek);
    case SYS_ftruncate:
      return if_open(Resize);
    case SYS_fstat:
      return if_open(Status);
    case SYS_getdents64:
      return transfer(ReadEntries);
    case SYS_close:
      return if_open(Close);
    case SYS_dup:
      return if_open(Duplicate);
    case SYS_dup2:
    case SYS_dup3:
      return if_open(DuplicateTo);
    case SYS_fcntl:
      return if_open(Control);
    case SYS_ioctl:
      return if_open(NotATerminal);
    case SYS_fsync:
    case SYS_fdatasync:
    case SYS_fadvise64:
    case SYS_fchmod:
    case SYS_flock:
      return if_open(NothingToDo);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
