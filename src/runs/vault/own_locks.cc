#include "runs/vault/own_locks.h"

#include <fcntl.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdarg>
#include <map>
#include <mutex>

#include "base/check.h"

namespace tine {
namespace {

// SQLite counts on all its descriptors of a file having one set of locks. So the first of them to take a lock holds
// them all, until any is closed.
struct Holders {
  std::mutex mutex;  // Never held while waiting for a lock.
  std::map<std::pair<dev_t, ino_t>, int> by_file;
};

Holders& TheHolders() {
  static auto* const holders = new Holders();  // Never destroyed: a database may be in use at exit.
  return *holders;
}

// Or -1, with errno set.
int HolderFor(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return -1;
  const std::lock_guard lock(TheHolders().mutex);
  return TheHolders().by_file.try_emplace({status.st_dev, status.st_ino}, descriptor).first->second;
}

// NOLINTNEXTLINE(cert-dcl50-cpp): it stands in for fcntl.
int Control(int descriptor, int command, ...) {
  std::va_list rest;
  va_start(rest, command);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  if (command != F_GETLK && command != F_SETLK && command != F_SETLKW) return fcntl(descriptor, command, argument);
  const int holder = HolderFor(descriptor);
  if (holder < 0) return -1;
  static_cast<struct flock*>(argument)->l_pid = 0;
  return fcntl(holder, command == F_GETLK ? F_OFD_GETLK : command == F_SETLK ? F_OFD_SETLK : F_OFD_SETLKW, argument);
}

int Close(int descriptor) {
  if (struct stat status{}; fstat(descriptor, &status) == 0) {
    const std::lock_guard lock(TheHolders().mutex);
    // Closing is not enough while a new process has a copy of the descriptor.
    if (const auto holder = TheHolders().by_file.extract({status.st_dev, status.st_ino})) {
      struct flock all{.l_type = F_UNLCK};
      fcntl(holder.mapped(), F_OFD_SETLK, &all);
    }
  }
  return close(descriptor);
}

}  // namespace

void GiveSqliteItsOwnLocks() {
  static std::once_flag once;
  std::call_once(once, [] {
    sqlite3_vfs* const system = sqlite3_vfs_find("unix");
    CHECK(system->xSetSystemCall(system, "close", reinterpret_cast<sqlite3_syscall_ptr>(Close)) == SQLITE_OK);
    CHECK(system->xSetSystemCall(system, "fcntl", reinterpret_cast<sqlite3_syscall_ptr>(Control)) == SQLITE_OK);
  });
}

}  // namespace tine
