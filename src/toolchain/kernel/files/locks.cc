#include "toolchain/kernel/files/locks.h"

#include <sys/file.h>
#include "toolchain/kernel/process/calls.h"

namespace tine::kernel {
namespace {

constexpr long kEndOfAll = INT64_MAX;

struct Lock {
  enum class Owner { kProcess, kFile, kFileByFlock };

  bool HasOwnerOf(const Lock& other) const {
    return inode == other.inode && kind == other.kind && owner == other.owner;
  }
  bool Blocks(const Lock& other) const {
    return inode == other.inode && (kind == Owner::kFileByFlock) == (other.kind == Owner::kFileByFlock) &&
           !HasOwnerOf(other) && first <= other.last && other.first <= last &&
           (type == F_WRLCK || other.type == F_WRLCK);
  }

  std::uint64_t inode = 0;
  Owner kind{};
  std::uint64_t owner = 0;
  int type = F_UNLCK;
  long first = 0;
  long last = kEndOfAll;
};

constinit std::vector<Lock> locks;

const Lock* FindBlocker(const Lock& wanted) {
  const Lock* found = nullptr;
  for (const Lock& lock : locks) {
    if (wanted.type != F_UNLCK && lock.Blocks(wanted) && (found == nullptr || lock.first < found->first)) found = &lock;
  }
  return found;
}

// It replaces what its owner has in its range, and joins neighbours of its type.
void Apply(Lock wanted) {
  if (locks.empty() && wanted.type == F_UNLCK) return;
  const Lock range = wanted;
  std::vector<Lock> kept;
  for (const Lock& lock : locks) {
    if (!lock.HasOwnerOf(range) || lock.first - 1 > range.last || range.first - 1 > lock.last) {
      kept.push_back(lock);
    } else if (lock.type == range.type) {
      wanted.first = std::min(wanted.first, lock.first);
      wanted.last = std::max(wanted.last, lock.last);
    } else {
      if (lock.first < range.first) kept.emplace_back(lock).last = std::min(lock.last, range.first - 1);
      if (lock.last > range.last) kept.emplace_back(lock).first = std::max(lock.first, range.last + 1);
    }
  }
  if (wanted.type != F_UNLCK) kept.push_back(wanted);
  locks = std::move(kept);
}

CallResult Take(const Lock& wanted, bool may_wait) {
  if (FindBlocker(wanted) != nullptr) {
    return may_wait ? WaitUntil([wanted] { return FindBlocker(wanted) == nullptr; }) : Error(EAGAIN);
  }
  Apply(wanted);
  return 0;
}

Result<> SetRange(Lock& lock, const struct flock& range, File& file) {
  if (range.l_whence < SEEK_SET || range.l_whence > SEEK_END) return Error(EINVAL);
  const long base = range.l_whence == SEEK_SET   ? 0
                    : range.l_whence == SEEK_CUR ? file.Seek(0, SEEK_CUR).value_or(0)
                                                 : file.inode()->contents.size();
  if (__builtin_add_overflow(base, range.l_start, &lock.first)) return Error(EOVERFLOW);
  if (lock.first < 0) return Error(EINVAL);
  if (range.l_len > 0 && __builtin_add_overflow(lock.first, range.l_len - 1, &lock.last)) return Error(EOVERFLOW);
  if (range.l_len < 0) lock.last = std::exchange(lock.first, lock.first + range.l_len) - 1;
  return lock.first < 0 ? Error(EINVAL) : Result<>();
}

}  // namespace

CallResult Flock(int descriptor, int operation) {
  const int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return Error(EINVAL);
  const FilePointer file = TRY(FileOfCall(descriptor));
  Lock wanted = {file->inode()->number, Lock::Owner::kFileByFlock, file->id()};
  Apply(wanted);  // Changing its type is not atomic.
  wanted.type = kind == LOCK_SH ? F_RDLCK : kind == LOCK_EX ? F_WRLCK : F_UNLCK;
  return Take(wanted, (operation & LOCK_NB) == 0);
}

CallResult ControlLock(File& file, int request, User<struct flock> argument) {
  struct flock range = TRY(argument.Load());
  const bool is_of_file = request >= F_OFD_GETLK;
  const bool only_asks = request == F_GETLK || request == F_OFD_GETLK;
  if (range.l_type < F_RDLCK || range.l_type > (only_asks ? F_WRLCK : F_UNLCK)) return Error(EINVAL);
  Lock wanted = {file.inode()->number, is_of_file ? Lock::Owner::kFile : Lock::Owner::kProcess,
                 is_of_file ? file.id() : ThisProcess().id, range.l_type};
  TRY(SetRange(wanted, range, file));
  if (!only_asks) {
    if (range.l_type != F_UNLCK && !(range.l_type == F_RDLCK ? file.is_readable() : file.is_writable()))
      return Error(EBADF);
    return Take(wanted, request == F_SETLKW || request == F_OFD_SETLKW);
  }
  range.l_type = F_UNLCK;
  if (const Lock* const blocker = FindBlocker(wanted)) {
    range.l_type = blocker->type;
    range.l_whence = SEEK_SET;
    range.l_start = blocker->first;
    range.l_len = blocker->last == kEndOfAll ? 0 : blocker->last - blocker->first + 1;
    range.l_pid = blocker->kind == Lock::Owner::kProcess ? static_cast<int>(blocker->owner) : -1;
  }
  return argument.Store(range);
}

void ReleaseLocksOfProcess(const Inode& inode, int process) {
  Apply({inode.number, Lock::Owner::kProcess, static_cast<std::uint64_t>(process)});
}

void ReleaseLocksOfFile(const File& file) {
  std::erase_if(locks, [&](const Lock& lock) { return lock.kind != Lock::Owner::kProcess && lock.owner == file.id(); });
}

}  // namespace tine::kernel
