#include "toolchain/guest/linux/descriptors.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <memory>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/file_moves.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/detached_files.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/terminals.h"
#include "toolchain/guest/linux/tools.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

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

// The files that the task's stdout and stderr were at a fork, if they were any.
using TextFiles = PrivateMap<abi::Stream, SharedFile>;
constinit Lazy<PrivateMap<std::uint64_t, TextFiles>> text_files;  // By Fork::first_child.
bool HasTextFiles(std::uint64_t first_child) { return text_files.made() && text_files->contains(first_child); }

struct StandardFile {
  int descriptor;
  abi::Stream stream;
};
constexpr StandardFile kStandardFiles[] = {{STDOUT_FILENO, abi::Stream::kStdout},
                                           {STDERR_FILENO, abi::Stream::kStderr}};

bool IsWritableFile(const OpenFile* open) {
  return open != nullptr && open->file().kind == FileKind::kStored && open->can_write();
}

// Null closes the descriptor.
long Assign(int descriptor, SharedFile file, bool close_on_exec = false) {
  const auto old = table->entries.find(descriptor);
  if (old != table->entries.end() && old->second.depth < task.depth && old->second.open->can_read()) {
    task.replaced_descriptors->emplace(descriptor, old->second.open->opened());
  }
  standard_files_redirected |=
      (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) && IsWritableFile(file.get());
  const auto former = table->entries.extract(descriptor);
  if (file != nullptr) table->entries.emplace(descriptor, Entry{std::move(file), task.depth, close_on_exec});
  if (former) RemoveUnlessOpen(former.mapped().open->file().path);
  return descriptor;
}

long AddFrom(int descriptor, SharedFile file, bool close_on_exec) {
  if (!HasRoomForDescriptor()) return -EMFILE;
  for (;; ++descriptor) {
    if (descriptor > STDERR_FILENO) descriptor = NextOwnNumber(descriptor);
    if (!table->entries.contains(descriptor)) return Assign(descriptor, std::move(file), close_on_exec);
  }
}

Entry& EntryOf(int descriptor) { return table->entries.at(descriptor); }

// Those that tools, and children that are yet to be joined, have open.
PrivateVector<OpenFile*> OthersFiles() {
  PrivateVector<OpenFile*> all = FilesOfTools();
  if (!text_files.made()) return all;
  for (const auto& [first_child, files] : *text_files) {
    for (const auto& [stream, open] : files) all.push_back(open.get());
  }
  return all;
}

PrivateVector<OpenFile*> ReachableFiles() {
  PrivateVector<OpenFile*> all = OpenFiles();
  for (OpenFile* open : OthersFiles()) all.push_back(open);
  return all;
}

void RouteStandardFiles(const TextFiles& files) {
  for (const auto& [stream, open] : files) {
    CallNode(Call::kRouteText, abi::RouteText{.from = StreamOf(task.depth, stream),
                                              .kind = abi::RouteText::kToEndOfFile,
                                              .file = ArrayOf(StoredNameOf(open->file().path))});
  }
}

// The rest are called only with a descriptor that is open.

long Seek(int descriptor, off_t offset, int whence) { return FileOf(descriptor)->Seek(offset, whence); }
long Resize(int descriptor, off_t size_bytes) { return FileOf(descriptor)->Resize(size_bytes); }

long ReadEntries(int descriptor, char* bytes, std::size_t size) {
  NoteReadInPlaceOfParents(descriptor);
  return FileOf(descriptor)->ReadEntries({bytes, size});
}

long Close(int descriptor) {
  Assign(descriptor, nullptr);
  return 0;
}

long CloseRange(unsigned first, unsigned last, unsigned flags) {
  if (first > last || (flags & ~(CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC)) != 0) return -EINVAL;
  for (auto next = table->entries.begin(); next != table->entries.end();) {
    auto& [descriptor, entry] = *next++;
    if (std::cmp_less(descriptor, first) || std::cmp_greater(descriptor, last)) continue;
    entry.close_on_exec = true;
    if ((flags & CLOSE_RANGE_CLOEXEC) == 0) Close(descriptor);
  }
  return 0;
}

long Duplicate(int descriptor) { return AddFrom(0, EntryOf(descriptor).open, false); }

long DuplicateWithFlags(int descriptor, int copy, int flags) {
  if (copy == descriptor || (flags & ~O_CLOEXEC) != 0) return -EINVAL;
  if (!table->entries.contains(copy) && FileOf(copy) == nullptr && (copy < 0 || copy >= kMaxDescriptors)) return -EBADF;
  return Assign(copy, EntryOf(descriptor).open, flags != 0);
}

long DuplicateTo(int descriptor, int copy) {
  return copy == descriptor ? copy : DuplicateWithFlags(descriptor, copy, 0);
}

// These locks are the process's, and there is no other.
long LockRecords(const OpenFile& open, int command, struct flock* lock) {
  if (lock == nullptr) return -EFAULT;
  if (lock->l_type != F_RDLCK && lock->l_type != F_WRLCK && (lock->l_type != F_UNLCK || command == F_GETLK))
    return -EINVAL;
  if (command == F_GETLK) lock->l_type = F_UNLCK;
  return (lock->l_type == F_RDLCK && !open.can_read()) || (lock->l_type == F_WRLCK && !open.can_write()) ? -EBADF : 0;
}

long Control(int descriptor, int command, long argument) {
  constexpr int kChangeableFlags = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME;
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
      if ((number & O_ASYNC) != 0 && entry.open->file().is_pipe()) Refuse("O_ASYNC", "use poll, or O_NONBLOCK");
      entry.open->SetFlags((entry.open->flags() & ~kChangeableFlags) | (number & kChangeableFlags));
      return 0;
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
      return LockRecords(*entry.open, command, SystemCall::As<struct flock*>(argument));
    default:
      return Decline("fcntl's command " + NumberText(command), EINVAL);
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

long ControlDevice(int descriptor, unsigned request, int* result) {
  const OpenFile& open = *FileOf(descriptor);
  if (request == FIOCLEX || request == FIONCLEX)
    return Control(descriptor, F_SETFD, request == FIOCLEX ? FD_CLOEXEC : 0);
  if (request == FIONBIO)
    return Control(descriptor, F_SETFL, (open.flags() & ~O_NONBLOCK) | (*result != 0 ? O_NONBLOCK : 0));
  if (IsTerminal(open.file())) return ControlTerminal(open.file(), request, static_cast<long>(AddressOf(result)));
  if (request != FIONREAD || !open.file().is_regular()) return -ENOTTY;
  open.CheckHasPosition();
  CheckSizeIsKnown(open.file());
  const std::uint64_t size_bytes = open.file().Size();
  return Fill(result, std::min<std::uint64_t>(size_bytes - std::min(size_bytes, open.position()), INT_MAX));
}

// Outputs are synced before the run is acknowledged, and nothing of a task outlasts a loss before that.
long Sync(int descriptor) { return FileOf(descriptor)->file().kind > FileKind::kStored ? -EINVAL : 0; }
long Advise(int descriptor) { return FileOf(descriptor)->file().is_pipe() ? -ESPIPE : 0; }
long NothingToDo() { return 0; }

}  // namespace

SharedFile Share(OpenFile file) {
  return std::allocate_shared<OpenFile>(PrivateAllocator<OpenFile>(), std::move(file));
}

SharedFile FileOpenedAt(Moment opened) {
  for (const auto& [descriptor, entry] : table->entries) {
    if (entry.open->opened() == opened) return entry.open;
  }
  return nullptr;
}

OpenFile* FileOf(int descriptor) {
  if (const auto entry = table->entries.find(descriptor); entry != table->entries.end()) {
    OpenFile* open = entry->second.open.get();
    if (open->renamed_from().empty()) return open;
    FailTask("a child renamed " + open->renamed_from() +
             ", so a descriptor that was open on it can only be closed: rename it in the parent, or open it again");
  }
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

bool HasRoomForDescriptor() { return table->entries.size() < kMaxDescriptors; }

PrivateVector<OpenFile*> OpenFiles() {
  PrivateVector<OpenFile*> files;
  for (const auto& [descriptor, entry] : table->entries) files.push_back(entry.open.get());
  return files;
}

int LatestDescriptor() {
  return std::ranges::max_element(table->entries, {}, [](const auto& entry) { return entry.second.open->opened(); })
      ->first;
}

void RedirectDescriptors(const File& from, const File& file) {
  const PrivateString& path = from.path;
  for (OpenFile* open : ReachableFiles()) {
    // Another process may have given the name to another file.
    const bool is_replaced = IsUsersFile(open->file()) && open->file().input.begin != from.input.begin;
    if (open->file().GoesWith(from) && !is_replaced) open->Redirect(file);
  }
  RedirectMappings(from, file);
  ForgetDetached(path);
}

void EndDescriptorsOn(const File& file) {
  for (OpenFile* open : OpenFiles()) {
    if (open->file().path != file.path || !open->renamed_from().empty()) continue;
    open->SetRenamedFrom(file.Name());
    DropWhatWasReadAhead(open->opened());
  }
}

bool TakesOthersText(const PrivateString& path) {
  return std::ranges::any_of(OthersFiles(),
                             [&](const OpenFile* open) { return open->can_write() && open->file().path == path; });
}

void RemoveUnlessOpen(const PrivateString& path) {
  const auto has_it_open = [&](const OpenFile* open) { return open->file().path == path; };
  if (!IsUnlinked(path) || std::ranges::any_of(ReachableFiles(), has_it_open) || IsMapped(path)) return;
  RemoveFile(StoredNameOf(path));
}

void HoldStandardFiles(std::uint64_t first_child) {
  if (!standard_files_redirected) return;
  for (const auto& [descriptor, stream] : kStandardFiles) {
    if (IsWritableFile(FileOf(descriptor))) (*text_files)[first_child][stream] = EntryOf(descriptor).open;
  }
}

void ReleaseStandardFiles(std::uint64_t first_child) {
  if (!HasTextFiles(first_child)) return;
  const auto held = text_files->extract(first_child);
  for (const auto& [stream, open] : held.mapped()) RemoveUnlessOpen(open->file().path);
}

void DetachStandardFiles() {
  if (!text_files.made() || text_files->empty()) return;
  for (const auto& [stream, open] : (*text_files)[task.origin->first_child]) {
    if (IsWritableFile(open.get())) Detach(open, StreamOf(task.depth - 1, stream));
  }
  text_files->clear();
}

FileEnds BeforeJoiningText(std::uint64_t first_child) {
  FileEnds ends;
  if (!table.made()) return ends;
  const TextFiles files = HasTextFiles(first_child) ? text_files->at(first_child) : TextFiles();
  RouteStandardFiles(files);
  for (const auto& [stream, open] : files) ends[open.get()] = {open->file().Size(), /*takes_text=*/true};
  for (const auto& [descriptor, entry] : table->entries) {
    OpenFile* open = entry.open.get();
    if (IsWritableFile(open) && open->file().is_output()) ends.try_emplace(open, open->file().Size());
  }
  return ends;
}

void AfterJoiningText(const FileEnds& ends) {
  NoteJoinForDetached();
  for (const auto& [open, former] : ends) {
    const std::uint64_t size_bytes = open->file().Size();
    if (size_bytes == former.size_bytes) continue;
    CheckNotShared(StoredNameOf(open->file().path), {former.size_bytes, size_bytes});
    NoteWritten(open->file().path);
    NoteScratchGrew(StoredNameOf(open->file().path), former.size_bytes);
    open->FollowEnd(former.takes_text ? open->position() : former.size_bytes);
    ForgetCachedPosition(open->opened());
  }
}

bool HidesParentsDescriptor(int descriptor) {
  const auto entry = table->entries.find(descriptor);
  return entry != table->entries.end() && !IsOwnNumber(descriptor) && entry->second.depth == task.depth;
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

Moment OpenedAt(int descriptor) {
  const auto entry = table->entries.find(descriptor);
  return entry == table->entries.end() ? Moment{} : entry->second.open->opened();
}

void NoteReadInPlaceOfParents(int descriptor) {
  if (!task.replaced_descriptors.made()) return;
  const auto replaced = task.replaced_descriptors->find(descriptor);
  if (replaced != task.replaced_descriptors->end()) NoteMove(replaced->second);
}

void LoseFilePosition(Moment opened) {
  for (const auto& [descriptor, entry] : table->entries) {
    if (entry.open->opened() != opened) continue;
    entry.open->LosePosition();
    NoteReadInPlaceOfParents(descriptor);
  }
}

Answer AnswerDescriptorCall(const SystemCall& call) {
  const int descriptor = static_cast<int>(call.arguments[0]);
  const auto if_open = [&](auto answer) { return FileOf(descriptor) == nullptr ? -EBADF : call(answer); };
  // A child's file was complete, and closed, when the child ended.
  const auto unless_childs = [&](auto answer) { return IsChildsDescriptor(descriptor) ? 0 : if_open(answer); };
  switch (call.number) {
    case SYS_lseek:
      return if_open(Seek);
    case SYS_ftruncate:
      return if_open(Resize);
    case SYS_getdents64:
      return if_open(ReadEntries);
    case SYS_close:
      return table->entries.contains(descriptor) ? call(Close) : unless_childs(Close);
    case SYS_close_range:
      return call(CloseRange);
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
    case SYS_fsync:
    case SYS_fdatasync:
      return unless_childs(Sync);
    case SYS_fadvise64:
      return unless_childs(Advise);
    case SYS_syncfs:
      return unless_childs(NothingToDo);
    case SYS_sync:
      return 0;
    default:
      return AnswerTransferCall(call);
  }
}

}  // namespace tine::guest
